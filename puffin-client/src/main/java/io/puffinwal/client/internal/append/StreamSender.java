package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one stream's frames, slot bindings and commit watermark to its voters. Not thread-safe. */
final class StreamSender {
  /** A retransmission or probe without an answer is repeated after this long. */
  static final int RESEND_TIMEOUT_TICKS = 20;

  private static final int SILENT_QUEUE_LIMIT_BYTES = 256 << 10;

  private final ClusterView cluster;
  private final Route route;
  private final long streamId;
  private final SlotTable slots;
  private final FrameWindow window;
  private final List<Voter> voters;
  private final List<BindSlots.Binding> newBindings = new ArrayList<>(0);
  private final ByteBuf watermarkFrame = Unpooled.buffer(AppendFrame.HEADER_BYTES);

  // Every record of the frames [committedStart, committedEnd) is committed.
  private long committedStart;
  private long committedEnd;

  StreamSender(
      ClusterView cluster,
      Route route,
      long streamId,
      SlotTable slots,
      FrameWindow window,
      List<Voter> voters) {
    this.cluster = cluster;
    this.route = route;
    this.streamId = streamId;
    this.slots = slots;
    this.window = window;
    this.voters = voters;
  }

  /** Encodes the builder's frames, and sends each voter what it lacks and its queue can take. */
  void sendFrames() {
    long newStart = window.getEndSequence();
    window.takeFrames();
    for (long sequence = newStart; sequence < window.getEndSequence(); sequence++) {
      Frame frame = requireNonNull(window.findFrame(sequence));
      frame.sentNanos = cluster.getLoop().getNanoTime();
      // Also for a disconnected zone, which may complete the quorum after it reconnects.
      Arrays.fill(frame.writtenNanosByZone, frame.sentNanos);
      frame.encodeFrame(createHeader(sequence, frame.getTombstoneGeneration()));
    }
    sendMissingFrames(newStart);
  }

  /** Like {@link #sendFrames}, without those of the builder. */
  void sendMissingFrames() {
    sendMissingFrames(window.getEndSequence());
  }

  private void sendMissingFrames(long newStart) {
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      Voter voter = voters.get(zoneIndex);
      NodeChannel channel = route.getChannel(zoneIndex);
      if (channel == null
          || channel.getLastFailure() != null
          || (!channel.isConnected() && window.findFirstFrame() == null)
          || !cluster.getContinuity().requestConfirmation(channel)) {
        voter.state = Voter.State.SKIP;
        voter.nextSequence = 0;
        voter.boundSlots.clear();
      } else if (voter.state == Voter.State.PROBE) {
        if (voter.resendTick < cluster.getTick()) {
          voter.resendTick = cluster.getTick() + RESEND_TIMEOUT_TICKS;
          probeVoter(zoneIndex);
        }
      } else if (voter.state == Voter.State.REPLICATE || Route.hasQueueSpace(channel)) {
        replicateFrames(zoneIndex, channel, newStart);
      }
    }
  }

  private void replicateFrames(int zoneIndex, NodeChannel channel, long newStart) {
    Voter voter = voters.get(zoneIndex);
    voter.state = Voter.State.REPLICATE;
    voter.nextSequence = Math.max(voter.nextSequence, window.getStartSequence());
    for (; voter.nextSequence < window.getEndSequence(); voter.nextSequence++) {
      Frame frame = window.findFrame(voter.nextSequence);
      if (frame != null
          && (frame.acknowledgedZones >> zoneIndex & 1) == 0
          && !trySendFrame(zoneIndex, channel, frame, frame.sequence >= newStart)) {
        voter.state = Voter.State.SKIP;
        return;
      }
    }
  }

  /**
   * Repeats the last frame, whose acknowledgement reveals any earlier loss. Resending everything on
   * a timeout would multiply the load on a connection that is merely slow (journal/overload.md).
   */
  void probeVoter(int zoneIndex) {
    NodeChannel channel = route.getChannel(zoneIndex);
    Frame frame = window.findLastFrame();
    if (frame == null) {
      voters.get(zoneIndex).resendTick = -1;
    } else if (channel != null
        && channel.isResponsive()
        && Route.hasQueueSpace(channel)
        && cluster.getContinuity().requestConfirmation(channel)) {
      trySendFrame(zoneIndex, channel, frame, /* isNew= */ false);
    }
  }

  /** Makes the next send start over with the frames in flight that the voter has not accepted. */
  void rewindVoter(int zoneIndex) {
    Voter voter = voters.get(zoneIndex);
    if (window.getStartSequence() < voter.nextSequence) {
      cluster.getCounters().add(Counters.Name.RETRANSMISSIONS, 1);
    }
    voter.state = Voter.State.REPLICATE;
    voter.hasGap = false;
    voter.nextSequence = 0;
    voter.answeredEnd = Math.min(voter.answeredEnd, window.getStartSequence());
    voter.resendTick = cluster.getTick();
    voter.resendEnd = window.getEndSequence();
    window.forEach(frame -> frame.refusingZones &= ~(1 << zoneIndex));
  }

  /** Starts over for a new connection or voter, which knows nothing of the stream. */
  void restartVoter(int zoneIndex) {
    sendWatermark(/* isForAllVoters= */ true);
    voters.get(zoneIndex).boundSlots.clear();
    rewindVoter(zoneIndex);
    sendMissingFrames();
  }

  /**
   * R5: announces the records of {@code frame} that have just committed. The watermark covers only
   * whole frames, so it restarts after any other, whose logs are announced one by one.
   *
   * @return true if the watermark covers the frame
   */
  boolean announceCommits(Frame frame, boolean areAllEntriesCommitted) {
    if (!areAllEntriesCommitted || frame.sequence < committedEnd) {
      frame.announceCommits(this::sendCommit);
      return false;
    }
    if (frame.sequence > committedEnd) {
      sendWatermark(/* isForAllVoters= */ true);
      committedStart = frame.sequence;
    }
    committedEnd = frame.sequence + 1;
    return true;
  }

  /** Treats every voter as having a subscriber for the frames so far. */
  void expediteWatermark() {
    voters.forEach(voter -> voter.subscribedEnd = window.getEndSequence());
  }

  /** Sends the watermark by itself to the voters that lack it, or only where it is awaited. */
  void sendWatermark(boolean isForAllVoters) {
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      Voter voter = voters.get(zoneIndex);
      long requiredEnd =
          isForAllVoters ? committedEnd : Math.min(committedEnd, voter.subscribedEnd);
      NodeChannel channel = voter.announcedEnd < requiredEnd ? findCurrentChannel(zoneIndex) : null;
      if (channel != null) {
        voter.announcedEnd = committedEnd;
        watermarkFrame.writerIndex(AppendFrame.HEADER_BYTES);
        AppendFrame.finishFrame(watermarkFrame, 0, 0, createHeader(window.getEndSequence(), 0));
        channel.sendNotice(watermarkFrame);
      }
    }
  }

  private void sendCommit(int slot, long endIndex) {
    SlotTable.Handler handler = slots.findHandler(slot);
    for (int zoneIndex = 0; handler != null && zoneIndex < voters.size(); zoneIndex++) {
      NodeChannel channel = findCurrentChannel(zoneIndex);
      if (channel != null) {
        QuorumLogId id = handler.createBinding().id();
        channel.send(0, new Commit(id, new Position(id.epoch(), endIndex)));
      }
    }
  }

  /**
   * Returns the voter's channel if a message on it follows all frames. A commit position that
   * overtook them would make the voter skip their records (R6).
   */
  private @Nullable NodeChannel findCurrentChannel(int zoneIndex) {
    Voter voter = voters.get(zoneIndex);
    return voter.state == Voter.State.REPLICATE && voter.nextSequence == window.getEndSequence()
        ? route.getChannel(zoneIndex)
        : null;
  }

  /** All voters share the buffer of a new frame. Returns false if the send queue is full. */
  private boolean trySendFrame(int zoneIndex, NodeChannel channel, Frame frame, boolean isNew) {
    Voter voter = voters.get(zoneIndex);
    if (channel.getQueuedBytes() > getQueueLimitBytes(channel)) {
      return false;
    }
    bindSlots(channel, voter.boundSlots, frame);
    boolean isSent;
    if (isNew) {
      isSent = channel.sendSharedFrames(frame.getEncoded(), startWriteTiming(zoneIndex, frame));
    } else {
      ByteBuf copy = cluster.allocateBuffer(frame.getSizeBytes());
      frame.encodeCopy(copy, createHeader(frame.sequence, frame.getTombstoneGeneration()));
      isSent = channel.sendSharedFrames(copy, startWriteTiming(zoneIndex, frame));
      copy.release();
    }
    voter.announcedEnd = isSent ? committedEnd : voter.announcedEnd;
    return isSent;
  }

  /**
   * Commits do not need a silent voter beside a responsive quorum. Its growing queue would make the
   * buffer pool allocate and zero memory on the loop (journal/zone-loss-first-second.md).
   */
  private long getQueueLimitBytes(NodeChannel channel) {
    return channel.isResponsive() || !route.hasResponsiveQuorum()
        ? channel.getQueueLimitBytes()
        : Math.min(channel.getQueueLimitBytes(), SILENT_QUEUE_LIMIT_BYTES);
  }

  private AppendFrame.Header createHeader(long sequence, long tombstoneGeneration) {
    return new AppendFrame.Header(
        route.getPartition(),
        streamId,
        sequence,
        committedStart,
        committedEnd,
        tombstoneGeneration);
  }

  private Runnable startWriteTiming(int zoneIndex, Frame frame) {
    long sequence = frame.sequence;
    return () -> {
      if (frame.sequence == sequence) {
        frame.writtenNanosByZone[zoneIndex] = cluster.getLoop().getNanoTime();
      }
    };
  }

  /** Binds on first use, so that an idle log costs nothing, also after a reconnect. */
  private void bindSlots(NodeChannel channel, BitSet boundSlots, Frame frame) {
    for (int index = 0; index < frame.getRecordCount(); index++) {
      addBinding(boundSlots, frame.getSlot(index));
    }
    for (var truncation : frame.getTruncations()) {
      addBinding(boundSlots, truncation.slot());
    }
    if (!newBindings.isEmpty()) {
      channel.send(0, new BindSlots(streamId, route.getPartition(), List.copyOf(newBindings)));
      newBindings.clear();
    }
  }

  private void addBinding(BitSet boundSlots, int slot) {
    // A repeated frame may have entries of a segment that has closed.
    SlotTable.Handler handler = boundSlots.get(slot) ? null : slots.findHandler(slot);
    if (handler != null) {
      boundSlots.set(slot);
      newBindings.add(handler.createBinding());
    }
  }
}
