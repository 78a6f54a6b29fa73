package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Sends one stream's frames, slot bindings and commit watermark to its voters. Not thread-safe. */
final class StreamSender {
  private final EventLoop loop;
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
      EventLoop loop, Route route, long streamId, SlotTable slots, List<VoterProgress> voters) {
    this.loop = loop;
    this.route = route;
    this.streamId = streamId;
    this.slots = slots;
    this.voters = voters;
  }

  /** Numbers and encodes {@code frame}, and gives the same buffer to every connection. */
  void sendFrame(Frame frame) {
    frame.sequence = nextSequence;
    frame.sentNanos = loop.getNanoTime();
    ByteBuf encoded = frame.encodeFrame(createHeader(frame.getTombstoneGeneration()));
    nextSequence++;
    // A disconnected voter gets the uncommitted records when it reconnects.
    for (int zones = route.getConnectedZones(); zones != 0; zones &= zones - 1) {
      sendToVoter(Integer.numberOfTrailingZeros(zones), frame, encoded);
    }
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

  /** Excludes all frames in flight from the watermark; their logs announce their own commits. */
  void restartWatermark() {
    sendWatermark(/* isForAllVoters= */ true);
    committedStart = nextSequence;
    committedEnd = nextSequence;
    voters.forEach(voter -> voter.announcedEnd = nextSequence);
  }

  /** Treats every voter as having a subscriber for the committed frames. */
  void expediteWatermark() {
    voters.forEach(voter -> voter.subscribedEnd = Math.max(voter.subscribedEnd, committedEnd));
  }

  /** Returns true if a reader may be waiting for a watermark that has not been sent. */
  boolean isWatermarkAwaited() {
    return findUnannouncedZones(/* isForAllVoters= */ false) != 0;
  }

  /** R5: sends the watermark by itself to the voters that lack it, or only where it is awaited. */
  void sendWatermark(boolean isForAllVoters) {
    for (int zones = findUnannouncedZones(isForAllVoters); zones != 0; zones &= zones - 1) {
      int zoneIndex = Integer.numberOfTrailingZeros(zones);
      voters.get(zoneIndex).announcedEnd = committedEnd;
      watermarkFrame.writerIndex(AppendFrame.HEADER_BYTES);
      AppendFrame.finishFrame(watermarkFrame, 0, 0, createHeader(0));
      requireNonNull(route.getChannel(zoneIndex)).sendNotice(watermarkFrame);
    }
  }

  private int findUnannouncedZones(boolean isForAllVoters) {
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      VoterProgress voter = voters.get(zoneIndex);
      long requiredEnd =
          isForAllVoters ? committedEnd : Math.min(committedEnd, voter.subscribedEnd);
      zoneMask |= voter.announcedEnd < requiredEnd ? 1 << zoneIndex : 0;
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

  private void sendToVoter(int zoneIndex, Frame frame, ByteBuf encoded) {
    NodeChannel channel = requireNonNull(route.getChannel(zoneIndex));
    VoterProgress voter = voters.get(zoneIndex);
    if (!areSlotsBound(voter.boundSlots, frame)) {
      bindSlots(channel, voter.boundSlots, frame);
    }
    long sequence = frame.sequence;
    frame.writtenNanosByZone[zoneIndex] = frame.sentNanos;
    Runnable onWritten =
        () -> {
          if (frame.sequence == sequence) {
            frame.writtenNanosByZone[zoneIndex] = loop.getNanoTime();
          }
        };
    if (channel.sendSharedFrames(encoded, onWritten)) {
      voter.announcedEnd = committedEnd;
    }
  }

  private static boolean areSlotsBound(BitSet boundSlots, Frame frame) {
    boolean areBound = true;
    for (int index = 0; index < frame.getRecordCount(); index++) {
      areBound &= boundSlots.get(frame.getSlot(index));
    }
    return areBound;
  }

  /** Binds on first use, so that an idle log costs nothing, also after a reconnect. */
  private void bindSlots(NodeChannel channel, BitSet boundSlots, Frame frame) {
    List<BindSlots.Binding> bindings = new ArrayList<>();
    for (int index = 0; index < frame.getRecordCount(); index++) {
      int slot = frame.getSlot(index);
      if (!boundSlots.get(slot)) {
        boundSlots.set(slot);
        bindings.add(requireNonNull(slots.findHandler(slot)).createBinding());
      }
    }
    if (!channel.send(0, new BindSlots(streamId, route.getPartition(), bindings))) {
      bindings.forEach(binding -> boundSlots.clear(binding.slot()));
    }
  }
}
