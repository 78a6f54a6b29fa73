package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.placement.LagMonitor;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * R5 and R17 for whole frames: the frames in flight on one route. A frame commits when it is the
 * oldest and a quorum has acknowledged it. The records of a log that is refused or closed are
 * <em>detached</em>: they move to its queue, where it commits or retransmits them by itself, so it
 * delays no other log. Only a lost frame detaches all logs. Not thread-safe.
 */
final class AppendStream {
  /** A stream has stalled when this many ticks in a row have seen no commit. */
  private static final int STALL_TICKS = 3;

  private final AppendContext context;
  private final ClusterView cluster;
  private final Route route;
  private final SlotTable slots = new SlotTable();
  private final DetachedFrames detachedFrames = new DetachedFrames(slots);
  private final List<VoterProgress> voters = new ArrayList<>();
  private final FrameBuilder builder;
  private final StreamSender sender;
  private final SendPolicy policy;
  private Membership membership;

  /** The zones whose bits in the frames are votes in {@link #membership}. */
  private int votingZones;

  private @Nullable Frame firstFrame;
  private @Nullable Frame lastFrame;
  private long frameMemoryBytes;
  private int stalledTicks;

  AppendStream(AppendContext context, Route route, long streamId) {
    this.context = context;
    this.route = route;
    cluster = context.cluster();
    membership = route.getMembership();
    membership.members().forEach(member -> voters.add(new VoterProgress(context.sendBudget())));
    builder =
        new FrameBuilder(
            cluster.getLoop(), context.trigger(), context.sendBudget(), cluster::allocateBuffer);
    sender = new StreamSender(cluster, context.sendBudget(), route, streamId, slots, voters);
    policy = new SendPolicy(cluster, route, voters, sender);
  }

  Route getRoute() {
    return route;
  }

  /** Returns the index of the zone whose voter {@code channel} leads to, or -1. */
  int findZoneIndex(NodeChannel channel) {
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      NodeChannel routeChannel = route.getChannel(zoneIndex);
      if (routeChannel != null && routeChannel.getNodeId().equals(channel.getNodeId())) {
        return zoneIndex;
      }
    }
    return -1;
  }

  SlotTable getSlots() {
    return slots;
  }

  FrameBuilder getBuilder() {
    return builder;
  }

  StreamSender getSender() {
    return sender;
  }

  /** Returns true if further records must wait in their logs until an acknowledgement arrives. */
  boolean isCongested() {
    return route.isCongested() || context.sendBudget().areFramesExhausted(frameMemoryBytes);
  }

  /** Sends the builder's frames, and the watermark if a reader waits for it. */
  void sendFrames() {
    int frameCount = 0;
    for (Frame frame = takeFrames(); frame != null; frame = frame.next) {
      context.trigger().recordSent(frame.getRecordCount());
      sender.addFrame(frame);
      frameCount++;
    }
    policy.sendDueFrames(firstFrame, frameCount);
    sender.sendWatermark(/* isForAllVoters= */ false);
  }

  void handleAck(int zoneIndex, FrameAck ack) {
    sender.checkAck(ack);
    VoterProgress voter = voters.get(zoneIndex);
    long previousEnd = voter.answeredEnd;
    voter.answeredEnd = Math.max(previousEnd, ack.endSequence());
    if (ack.hasSubscribers()) {
      voter.subscribedEnd = voter.answeredEnd;
    }
    IntSet refusedSlots =
        ack.refusals().isEmpty() ? IntSet.of() : detachRefusedLogs(zoneIndex, ack);
    if (ack.memberId() >= voter.memberId) {
      if (ack.memberId() != voter.memberId || ack.generation() > voter.generation) {
        setVoterIdentity(zoneIndex, ack.memberId(), ack.generation());
      }
      markFrames(zoneIndex, ack);
      commitFrames(zoneIndex, ack);
    }
    if (!ack.refusals().isEmpty()
        || detachedFrames.hasFramesFrom(Math.min(previousEnd, ack.endSequence() - 1))
        || isFirstFrameBelow(ack.startSequence())) {
      handleIrregularAck(zoneIndex, ack, previousEnd, refusedSlots);
    }
  }

  /** Moves the records in flight whose slots match {@code isDetachedSlot} to their logs' queues. */
  void detachLogs(IntPredicate isDetachedSlot) {
    if (firstFrame == null) {
      return;
    }
    long startSequence = firstFrame.sequence;
    boolean hasQuorum = false;
    for (Frame frame = firstFrame; frame != null; frame = frame.next) {
      detachedFrames.detachRecords(frame, isDetachedSlot, voters, cluster.getTick());
      hasQuorum |= hasQuorum(frame);
    }
    if (hasQuorum) {
      // A task, because the caller may be one of the segments.
      cluster.getLoop().execute(() -> detachedFrames.advanceCommits(startSequence, Long.MAX_VALUE));
    }
  }

  /**
   * Detaches all records for a client that has stopped: uses no connection and copies no payload.
   * If it throws, a further call continues.
   */
  void discardFrames() {
    builder.withdrawFrames();
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      voters.get(zoneIndex).deferredFrames.clearEntries();
    }
    takeFrames();
    for (Frame frame = firstFrame; frame != null; frame = firstFrame) {
      for (int index = 0; index < frame.getRecordCount(); index++) {
        if (frame.isPending(index)) {
          frame.detachRecord(index, /* keepsPayload= */ false);
        }
      }
      removeFirstFrame(frame);
    }
  }

  /** Returns true if the stream needs no tick or flush until it is used again. */
  boolean handleTick(LagMonitor lagMonitor) {
    boolean isIdle = builder.trimMemory() && firstFrame == null;
    if (firstFrame != null && ++stalledTicks >= STALL_TICKS) {
      handleStall(firstFrame);
    }
    policy.handleTick(firstFrame, isIdle);
    policy.sendDueFrames(firstFrame, 0);
    if (isIdle) {
      sender.sendBacklogs(route.getConnectedZones());
    }
    sender.sendWatermark(/* isForAllVoters= */ true);
    detachedFrames.removeExpiredFrames(cluster.getTick());
    if (!isIdle) {
      offerLagSamples(lagMonitor);
      return false;
    }
    // A record may have been added just before the builder's frames were withdrawn.
    sendFrames();
    return firstFrame == null
        && detachedFrames.isEmpty()
        && voters.stream().allMatch(voter -> voter.deferredFrames.isEmpty());
  }

  /**
   * R17: counts the acknowledgements that were ahead of the old state. Returns a mask of the zones
   * whose member has changed.
   */
  int handleStateChange() {
    Membership previous = membership;
    membership = route.getMembership();
    int changedZones = 0;
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      Member member = membership.members().get(zoneIndex);
      VoterProgress voter = voters.get(zoneIndex);
      boolean isChanged = !member.equals(previous.members().get(zoneIndex));
      changedZones |= isChanged ? 1 << zoneIndex : 0;
      if (isChanged && member.memberId() != voter.memberId) {
        setVoterIdentity(zoneIndex, member.memberId(), 0);
      } else {
        setVoterIdentity(zoneIndex, voter.memberId, voter.generation);
      }
    }
    commitFrames(0, null);
    return changedZones;
  }

  /** Resends the frames in flight to the voters in {@code zoneMask}, which may have none. */
  void resetVoters(int zoneMask) {
    for (int zones = zoneMask; zones != 0; zones &= zones - 1) {
      VoterProgress voter = voters.get(Integer.numberOfTrailingZeros(zones));
      voter.boundSlots.clear();
      voter.deferredFrames.clearEntries();
      if (firstFrame != null) {
        voter.answeredEnd = Math.min(voter.answeredEnd, firstFrame.sequence);
      }
      sender.switchChannel(Integer.numberOfTrailingZeros(zones), 0, firstFrame);
    }
  }

  /** Offers a sample for each voter that trails the others. */
  void offerLagSamples(LagMonitor monitor) {
    // Without a spare voter the quorum follows the slowest one, so compare with the fastest.
    boolean hasSpareVoter = Integer.bitCount(route.getResponsiveZones()) > route.getQuorumSize();
    long[] ends = voters.stream().mapToLong(voter -> voter.answeredEnd).sorted().toArray();
    long expectedEnd = ends[ends.length - (hasSpareVoter ? route.getQuorumSize() : 1)];
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      NodeChannel channel = route.getChannel(zoneIndex);
      VoterProgress voter = voters.get(zoneIndex);
      if (channel != null && voter.answeredEnd < expectedEnd && !policy.isDeferring(zoneIndex)) {
        monitor.offerSample(
            channel.getNodeId(),
            () -> voter.answeredEnd >= expectedEnd || route.findZoneIndex(channel) < 0);
      }
    }
  }

  /** Moves all records in flight to their logs' queues. */
  private void detachFrames() {
    sender.sendBacklogs(route.getConnectedZones());
    sender.restartWatermark(requireNonNull(lastFrame).sequence + 1);
    detachLogs(slot -> true);
    for (Frame frame = firstFrame; frame != null; frame = firstFrame) {
      context.trigger().recordSettled(frame.getRecordCount());
      removeFirstFrame(frame);
    }
  }

  /** Returns the refused slots. */
  private IntSet detachRefusedLogs(int zoneIndex, FrameAck ack) {
    IntSet refusedSlots = new IntOpenHashSet();
    ack.refusals().forEach(refusal -> refusedSlots.add(refusal.slot()));
    for (Frame frame = firstFrame; frame != null; frame = frame.next) {
      if (frame.sequence == ack.endSequence() - 1) {
        frame.refusingZones |= 1 << zoneIndex;
        detachLogs(refusedSlots::contains);
      }
    }
    return refusedSlots;
  }

  /**
   * Slow voters need nothing, so frames stay in flight. Repeating the last one reveals a lost frame
   * or acknowledgement. The logs take over after a loss, a permanent failure or two probes, and
   * when other streams need the memory.
   */
  private void handleStall(Frame oldestFrame) {
    int missingZones = ~(oldestFrame.acknowledgedZones & votingZones);
    boolean canWait =
        stalledTicks < 2 * Retransmitter.MAX_PROBE_TICKS
            && !context.sendBudget().areFramesExhausted(frameMemoryBytes);
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      NodeChannel channel = route.getChannel(zoneIndex);
      Failure failure = channel == null ? null : channel.getLastFailure();
      canWait &= failure == null || !ClusterView.isPermanent(failure);
      canWait &=
          (missingZones >> zoneIndex & 1) == 0
              || voters.get(zoneIndex).answeredEnd <= oldestFrame.sequence;
    }
    if (!canWait) {
      detachFrames();
    } else if (stalledTicks % Retransmitter.MAX_PROBE_TICKS == STALL_TICKS) {
      sender.repeatFrame(missingZones, requireNonNull(lastFrame));
    }
    cluster.suspectStaleState();
  }

  /** Announces the commit of a frame's pending records; a watermark would include refused ones. */
  private void announceRecords(Frame frame) {
    sender.restartWatermark(frame.sequence + 1);
    IntSet announcedSlots = new IntOpenHashSet();
    for (int index = frame.getRecordCount() - 1; index >= 0; index--) {
      if (frame.isPending(index) && announcedSlots.add(frame.getSlot(index))) {
        QuorumLogId id =
            requireNonNull(slots.findHandler(frame.getSlot(index))).createBinding().id();
        sender.sendCommit(new Commit(id, new Position(id.epoch(), frame.getEndIndex(index))));
      }
    }
  }

  private void setVoterIdentity(int zoneIndex, long memberId, long generation) {
    VoterProgress voter = voters.get(zoneIndex);
    int zoneBit = 1 << zoneIndex;
    if (memberId != voter.memberId) {
      for (Frame frame = firstFrame; frame != null; frame = frame.next) {
        frame.acknowledgedZones &= ~zoneBit;
      }
    }
    voter.memberId = memberId;
    voter.generation = generation;
    boolean isVote = membership.isVote(zoneIndex, memberId, generation);
    votingZones = isVote ? votingZones | zoneBit : votingZones & ~zoneBit;
  }

  private void markFrames(int zoneIndex, FrameAck ack) {
    long nowNanos = cluster.getLoop().getNanoTime();
    for (Frame frame = firstFrame;
        frame != null && frame.sequence < ack.endSequence();
        frame = frame.next) {
      frame.firstAckNanos = frame.acknowledgedZones == 0 ? nowNanos : frame.firstAckNanos;
      frame.acknowledgedZones |= frame.sequence >= ack.startSequence() ? 1 << zoneIndex : 0;
    }
  }

  private void commitFrames(int zoneIndex, @Nullable FrameAck ack) {
    long receivedNanos = cluster.getLoop().getNanoTime();
    for (Frame frame = firstFrame; frame != null && hasQuorum(frame); frame = firstFrame) {
      if (route.isQuorum(frame.acknowledgedZones & votingZones & ~frame.refusingZones)) {
        sender.advanceWatermark();
      } else {
        announceRecords(frame);
      }
      context.trigger().recordRoundTrip(receivedNanos - frame.sentNanos);
      policy.recordCommitLatency(receivedNanos - frame.sentNanos);
      if (route.getTrafficClass() == TrafficClass.APPEND) {
        cluster.getReadWindow().recordCommit(receivedNanos - frame.sentNanos, receivedNanos);
      }
      // First, so that an append from a callback finds the trigger open.
      context.trigger().recordSettled(frame.getRecordCount());
      frame.commitRecords();
      if (ack != null) {
        cluster
            .getCounters()
            .getAppendTimings()
            .recordFrame(
                frame.getRecordCount(),
                frame.acceptedNanos,
                frame.sentNanos,
                frame.writtenNanosByZone[zoneIndex],
                ack.queueMicros(),
                ack.diskMicros(),
                receivedNanos,
                cluster.getLoop().getNanoTime());
      }
      removeFirstFrame(frame);
      context.budget().notifyWaitingQueues();
    }
  }

  /** Handles a refusal, a missing frame or a detached frame. */
  private void handleIrregularAck(
      int zoneIndex, FrameAck ack, long previousEnd, IntSet refusedSlots) {
    for (Frame frame = firstFrame; frame != null; frame = frame.next) {
      if (hasQuorum(frame)) {
        detachFrames();
        break;
      }
    }
    long startSequence =
        Math.max(ack.startSequence(), Math.min(previousEnd, ack.endSequence() - 1));
    if (startSequence < ack.endSequence()) {
      detachedFrames.handleAck(zoneIndex, startSequence, ack, refusedSlots);
    }
    for (FrameAck.Refusal refusal : ack.refusals()) {
      if (refusal.response().result() == Result.GAP) {
        // Retransmissions use the route's channel, and later frames must not overtake them.
        voters.get(zoneIndex).channelIndex = 0;
      }
      if (refusal.response().promisedEpoch() == 0) {
        // A refusal that reports a promise has found the slot's replica.
        voters.get(zoneIndex).boundSlots.clear(refusal.slot());
      }
      SlotTable.Handler handler = slots.findHandler(refusal.slot());
      if (handler != null) {
        handler.handleRefusal(zoneIndex, refusal.response());
      }
    }
  }

  private boolean hasQuorum(Frame frame) {
    return route.isQuorum(frame.acknowledgedZones & votingZones);
  }

  private boolean isFirstFrameBelow(long sequence) {
    return firstFrame != null && firstFrame.sequence < sequence;
  }

  /** Appends the builder's frames to those in flight, and returns the first of them. */
  private @Nullable Frame takeFrames() {
    Frame first = builder.takeFrames();
    if (lastFrame == null) {
      firstFrame = first;
    } else {
      lastFrame.next = first;
    }
    for (Frame frame = first; frame != null; frame = frame.next) {
      frameMemoryBytes += frame.getCapacityBytes();
      lastFrame = frame;
    }
    return first;
  }

  private void removeFirstFrame(Frame frame) {
    firstFrame = frame.next;
    lastFrame = firstFrame == null ? null : lastFrame;
    frameMemoryBytes -= frame.getCapacityBytes();
    stalledTicks = 0;
    builder.recycleFrame(frame);
  }
}
