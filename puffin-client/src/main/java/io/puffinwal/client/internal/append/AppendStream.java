package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.placement.LagMonitor;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R5 and R17 for whole frames: the frames in flight on one route. A frame commits when it is the
 * oldest and a quorum has acknowledged it without a refusal. Anything else <em>detaches</em> all
 * frames: their records move to their logs' queues, where each log commits or retransmits its own.
 * A stalled log therefore holds no frame and delays no other log. Not thread-safe.
 */
final class AppendStream {
  /** Frames are detached when this many ticks in a row have seen no commit. */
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
    if (ack.memberId() >= voter.memberId) {
      if (ack.memberId() != voter.memberId || ack.generation() > voter.generation) {
        setVoterIdentity(zoneIndex, ack.memberId(), ack.generation());
      }
      markFrames(zoneIndex, ack);
      commitFrames(zoneIndex, ack);
    }
    if (!ack.refusals().isEmpty()
        || !detachedFrames.isEmpty()
        || isFirstFrameBelow(ack.startSequence())) {
      handleIrregularAck(zoneIndex, ack, previousEnd);
    }
  }

  /** Sends the unsent frames, and moves all uncommitted records to their logs' queues. */
  void detachFrames() {
    sendFrames();
    sender.sendBacklogs(route.getConnectedZones());
    if (firstFrame == null) {
      return;
    }
    long startSequence = firstFrame.sequence;
    sender.restartWatermark();
    for (Frame frame = firstFrame; frame != null; frame = firstFrame) {
      frame.detachRecords(/* keepsPayloads= */ true);
      detachedFrames.addFrame(frame, voters, cluster.getTick());
      context.trigger().recordSettled(frame.getRecordCount());
      removeFirstFrame(frame);
    }
    // A task, because the caller may be one of the segments.
    cluster.getLoop().execute(() -> detachedFrames.advanceCommits(startSequence, Long.MAX_VALUE));
  }

  /**
   * Like {@link #detachFrames} for a client that has stopped: uses no connection and copies no
   * payload. If it throws, a further call continues.
   */
  void discardFrames() {
    builder.withdrawFrames();
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      voters.get(zoneIndex).deferredFrames.clearEntries();
    }
    takeFrames();
    for (Frame frame = firstFrame; frame != null; frame = firstFrame) {
      frame.detachRecords(/* keepsPayloads= */ false);
      removeFirstFrame(frame);
    }
  }

  /** Returns true if the stream needs no tick or flush until it is used again. */
  boolean handleTick(LagMonitor lagMonitor) {
    boolean isIdle = builder.trimMemory() && firstFrame == null;
    if (firstFrame != null && ++stalledTicks >= STALL_TICKS) {
      detachFrames();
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

  /** Prepares for voters in {@code zoneMask} that may have received nothing so far. */
  void resetVoters(int zoneMask) {
    for (int zones = zoneMask; zones != 0; zones &= zones - 1) {
      VoterProgress voter = voters.get(Integer.numberOfTrailingZeros(zones));
      voter.boundSlots.clear();
      voter.deferredFrames.clearEntries();
      voter.channelIndex = 0;
    }
    if ((zoneMask & route.getConnectedZones()) != 0) {
      detachFrames();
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
    long endSequence = ack.endSequence() - Math.min(1, ack.refusals().size());
    for (Frame frame = firstFrame;
        frame != null && frame.sequence < endSequence;
        frame = frame.next) {
      frame.firstAckNanos = frame.acknowledgedZones == 0 ? nowNanos : frame.firstAckNanos;
      frame.acknowledgedZones |= frame.sequence >= ack.startSequence() ? 1 << zoneIndex : 0;
    }
  }

  private void commitFrames(int zoneIndex, @Nullable FrameAck ack) {
    long receivedNanos = cluster.getLoop().getNanoTime();
    for (Frame frame = firstFrame; frame != null && hasQuorum(frame); frame = firstFrame) {
      sender.advanceWatermark();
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
  private void handleIrregularAck(int zoneIndex, FrameAck ack, long previousEnd) {
    for (Frame frame = firstFrame; frame != null; frame = frame.next) {
      if (hasQuorum(frame)
          || (frame.sequence == ack.endSequence() - 1 && !ack.refusals().isEmpty())) {
        detachFrames();
        break;
      }
    }
    long startSequence =
        Math.max(ack.startSequence(), Math.min(previousEnd, ack.endSequence() - 1));
    if (startSequence < ack.endSequence()) {
      detachedFrames.handleAck(zoneIndex, startSequence, ack);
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
