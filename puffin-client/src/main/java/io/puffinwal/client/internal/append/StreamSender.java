package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one stream's frames, slot bindings and commit watermark to its voters. Not thread-safe. */
final class StreamSender {
  /** After 500 ms, a voter's peers would make it skip the records (R6) and copy them. */
  private static final int MAX_DEFERRAL_TICKS = 7;

  private final ClusterView cluster;
  private final EventLoop loop;
  private final SendBudget budget;
  private final Route route;
  private final long streamId;
  private final SlotTable slots;
  private final List<VoterProgress> voters;
  private final ByteBuf watermarkFrame = Unpooled.buffer(AppendFrame.HEADER_BYTES);
  private long nextSequence;

  // Every record of the frames [committedStart, committedEnd) is committed.
  private long committedStart;
  private long committedEnd;

  StreamSender(
      ClusterView cluster,
      SendBudget budget,
      Route route,
      long streamId,
      SlotTable slots,
      List<VoterProgress> voters) {
    this.cluster = cluster;
    loop = cluster.getLoop();
    this.budget = budget;
    this.route = route;
    this.streamId = streamId;
    this.slots = slots;
    this.voters = voters;
  }

  /** Numbers and encodes {@code frame}, and queues the same buffer for every voter. */
  void addFrame(Frame frame) {
    frame.sequence = nextSequence;
    frame.sentNanos = loop.getNanoTime();
    // Also for a disconnected zone, which may complete the quorum after it reconnects.
    Arrays.fill(frame.writtenNanosByZone, frame.sentNanos);
    frame.encodeFrame(createHeader(frame.getTombstoneGeneration()));
    nextSequence++;
    // A disconnected voter gets the uncommitted records when it reconnects.
    for (int zones = route.getConnectedZones(); zones != 0; zones &= zones - 1) {
      int zoneIndex = Integer.numberOfTrailingZeros(zones);
      deferFrame(zoneIndex, frame, committedEnd, startWriteTiming(zoneIndex, frame));
    }
  }

  /**
   * Sends up to {@code frameCount} of the voter's oldest frames and all overdue ones, as far as its
   * send queue has space. While the memory for deferred frames is exhausted, it sends or drops
   * more; the voter then skips them (R6).
   */
  void sendDeferredFrames(int zoneIndex, int frameCount) {
    VoterProgress voter = voters.get(zoneIndex);
    NodeChannel channel = findChannel(zoneIndex);
    if (channel == null || channel.getLastFailure() != null) {
      voter.deferredFrames.clearEntries();
      voter.boundSlots.clear();
      return;
    }
    for (int count = 0; !voter.deferredFrames.isEmpty(); count++) {
      DeferredFrames.Entry entry = voter.deferredFrames.getFirstEntry();
      boolean isDue =
          count < frameCount
              || (cluster.getTick() - entry.tick() >= MAX_DEFERRAL_TICKS && channel.isResponsive());
      if ((!isDue || channel.getQueuedBytes() > channel.getQueueLimitBytes() / 2)
          && !budget.isDeferralExhausted()) {
        return;
      }
      if (trySendEntry(channel, entry)) {
        voter.announcedEnd = Math.max(voter.announcedEnd, entry.committedEnd());
        voter.deferredFrames.removeFirstEntry();
      } else {
        dropSettledFrames(voter);
        return;
      }
    }
  }

  /** Sends the deferred frames of the responsive voters in {@code zoneMask}. */
  void sendBacklogs(int zoneMask) {
    int readyZones = zoneMask & route.getWritableZones() & route.getResponsiveZones();
    for (int zones = readyZones; zones != 0; zones &= zones - 1) {
      sendDeferredFrames(Integer.numberOfTrailingZeros(zones), Integer.MAX_VALUE);
    }
  }

  /**
   * Sends {@code commit} to each voter after its deferred frames. If it overtook them, the voter
   * would skip their records (R6) and copy them from its peers.
   */
  void sendCommit(Commit commit) {
    ByteBuf encoded = Unpooled.wrappedBuffer(Wire.encode(out -> Frames.writeFrame(out, 0, commit)));
    for (int zones = route.getConnectedZones(); zones != 0; zones &= zones - 1) {
      int zoneIndex = Integer.numberOfTrailingZeros(zones);
      DeferredFrames deferredFrames = voters.get(zoneIndex).deferredFrames;
      if (deferredFrames.isEmpty()) {
        requireNonNull(findChannel(zoneIndex)).sendNotice(encoded);
      } else {
        deferredFrames.addEntry(
            new DeferredFrames.Entry(List.of(), encoded, -1, 0, cluster.getTick(), null));
      }
    }
  }

  /** Returns a mask of the zones that can be sent a message which follows all frames so far. */
  int findCurrentZones() {
    int zoneMask = route.getWritableZones() & route.getResponsiveZones();
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      zoneMask &= voters.get(zoneIndex).deferredFrames.isEmpty() ? -1 : ~(1 << zoneIndex);
    }
    return zoneMask;
  }

  /**
   * Continues on the voter's connection {@code channelIndex}. Later frames may overtake the
   * previous connection's, so the unanswered ones and their bindings are sent again.
   */
  void switchChannel(int zoneIndex, int channelIndex, @Nullable Frame firstFrame) {
    VoterProgress voter = voters.get(zoneIndex);
    sendDeferredFrames(zoneIndex, Integer.MAX_VALUE);
    voter.channelIndex = channelIndex;
    voter.announcedEnd = committedStart;
    voter.boundSlots.clear();
    for (Frame frame = firstFrame; frame != null; frame = frame.next) {
      if (frame.sequence >= voter.answeredEnd) {
        deferFrame(zoneIndex, frame, committedStart, () -> {});
      }
    }
    sendDeferredFrames(zoneIndex, Integer.MAX_VALUE);
  }

  /** Stops the client if a node claims frames that do not exist; nothing it says can be trusted. */
  void checkAck(FrameAck ack) {
    if (ack.endSequence() > nextSequence) {
      throw new IllegalStateException(
          "Acknowledgement exceeds the sent frames: nextSequence=%d ack=%s"
              .formatted(nextSequence, ack));
    }
  }

  /** Extends the watermark over the oldest frame in flight. */
  void advanceWatermark() {
    committedEnd++;
  }

  /**
   * Excludes the uncommitted frames below {@code startSequence}, whose logs announce their own
   * commits.
   */
  void restartWatermark(long startSequence) {
    sendWatermark(/* isForAllVoters= */ true);
    committedStart = startSequence;
    committedEnd = startSequence;
    voters.forEach(voter -> voter.announcedEnd = startSequence);
  }

  /** Sends {@code frame} again to those voters in {@code zoneMask} that have no backlog. */
  void repeatFrame(int zoneMask, Frame frame) {
    for (int zones = zoneMask & findCurrentZones(); zones != 0; zones &= zones - 1) {
      int zoneIndex = Integer.numberOfTrailingZeros(zones);
      deferFrame(zoneIndex, frame, committedStart, () -> {});
      sendDeferredFrames(zoneIndex, 1);
    }
  }

  /** Treats every voter as having a subscriber for the committed frames. */
  void expediteWatermark() {
    voters.forEach(voter -> voter.subscribedEnd = Math.max(voter.subscribedEnd, committedEnd));
  }

  /** R5: sends the watermark by itself to the voters that lack it, or only where it is awaited. */
  void sendWatermark(boolean isForAllVoters) {
    for (int zones = findUnannouncedZones(isForAllVoters); zones != 0; zones &= zones - 1) {
      int zoneIndex = Integer.numberOfTrailingZeros(zones);
      voters.get(zoneIndex).announcedEnd = committedEnd;
      watermarkFrame.writerIndex(AppendFrame.HEADER_BYTES);
      AppendFrame.finishFrame(watermarkFrame, 0, 0, createHeader(0));
      requireNonNull(findChannel(zoneIndex)).sendNotice(watermarkFrame);
    }
  }

  private boolean trySendEntry(NodeChannel channel, DeferredFrames.Entry entry) {
    Runnable onWritten = entry.onWritten();
    if (onWritten == null) {
      channel.sendNotice(entry.encoded());
      return true;
    }
    return (entry.bindings().isEmpty()
            || channel.send(0, new BindSlots(streamId, route.getPartition(), entry.bindings())))
        && channel.sendSharedFrames(entry.encoded(), onWritten);
  }

  /**
   * Drops all committed or detached frames at once, because a voter's cost is per log and gap,
   * whatever the gap's length. Dropping a frame in flight would free no memory.
   */
  private void dropSettledFrames(VoterProgress voter) {
    while (!voter.deferredFrames.isEmpty()
        && voter.deferredFrames.getFirstEntry().sequence() < committedEnd) {
      DeferredFrames.Entry entry = voter.deferredFrames.getFirstEntry();
      entry.bindings().forEach(binding -> voter.boundSlots.clear(binding.slot()));
      voter.deferredFrames.removeFirstEntry();
    }
  }

  private int findUnannouncedZones(boolean isForAllVoters) {
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      VoterProgress voter = voters.get(zoneIndex);
      long requiredEnd =
          isForAllVoters ? committedEnd : Math.min(committedEnd, voter.subscribedEnd);
      // A watermark has no effect on the frames that it overtakes.
      zoneMask |=
          voter.announcedEnd < requiredEnd && voter.deferredFrames.isEmpty() ? 1 << zoneIndex : 0;
    }
    return zoneMask & route.getConnectedZones();
  }

  private AppendFrame.Header createHeader(long tombstoneGeneration) {
    return new AppendFrame.Header(
        route.getPartition(),
        streamId,
        nextSequence,
        committedStart,
        committedEnd,
        tombstoneGeneration);
  }

  /** Returns the channel that carries the voter's frames, or null if the zone is vacant. */
  @Nullable NodeChannel findChannel(int zoneIndex) {
    NodeChannel channel = route.getChannel(zoneIndex);
    int channelIndex = voters.get(zoneIndex).channelIndex;
    return channel == null || channelIndex == 0
        ? channel
        : cluster.getHedgeChannel(channel.getNodeId(), channelIndex);
  }

  private void deferFrame(int zoneIndex, Frame frame, long announcedEnd, Runnable onWritten) {
    VoterProgress voter = voters.get(zoneIndex);
    List<BindSlots.Binding> bindings =
        areSlotsBound(voter.boundSlots, frame) ? List.of() : bindSlots(voter.boundSlots, frame);
    voter.deferredFrames.addEntry(
        new DeferredFrames.Entry(
            bindings,
            frame.getEncoded(),
            frame.sequence,
            announcedEnd,
            cluster.getTick(),
            onWritten));
  }

  private Runnable startWriteTiming(int zoneIndex, Frame frame) {
    long sequence = frame.sequence;
    return () -> {
      if (frame.sequence == sequence) {
        frame.writtenNanosByZone[zoneIndex] = loop.getNanoTime();
      }
    };
  }

  private static boolean areSlotsBound(BitSet boundSlots, Frame frame) {
    boolean areBound = true;
    for (int index = 0; index < frame.getRecordCount(); index = frame.findRunEnd(index)) {
      areBound &= boundSlots.get(frame.getSlot(index));
    }
    return areBound;
  }

  /** Binds on first use, so that an idle log costs nothing, also after a reconnect. */
  private List<BindSlots.Binding> bindSlots(BitSet boundSlots, Frame frame) {
    List<BindSlots.Binding> bindings = new ArrayList<>();
    for (int index = 0; index < frame.getRecordCount(); index++) {
      int slot = frame.getSlot(index);
      // A repeated frame may have records of a segment that has closed.
      SlotTable.Handler handler = boundSlots.get(slot) ? null : slots.findHandler(slot);
      if (handler != null) {
        boundSlots.set(slot);
        bindings.add(handler.createBinding());
      }
    }
    return bindings;
  }
}
