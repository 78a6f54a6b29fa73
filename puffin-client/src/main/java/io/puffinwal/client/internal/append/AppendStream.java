package io.puffinwal.client.internal.append;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.placement.DelayEstimator;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * R5 and R17 for the frames of one route. A record commits when a quorum has acknowledged it and it
 * is the oldest of its log, so a log that is refused delays no other. If refusals leave a record
 * without a quorum, its log takes back all its records in flight, and sends them in new frames.
 *
 * <p>Every {@code int} named after zones is a mask with one bit per zone. Not thread-safe.
 */
final class AppendStream {
  /** A stream has stalled when the same frame has been the oldest for this many ticks. */
  private static final int STALL_TICKS = 3;

  /** The time in which a substitute stores the backlog of a stall. */
  private static final int BACKLOG_TICKS = 20;

  /** A quorum is slow if a commit takes longer than the entries of a thousand concurrent rolls. */
  private static final long SLOW_COMMIT_NANOS = 50_000_000;

  private final AppendContext context;
  private final ClusterView cluster;
  private final Route route;
  private final SlotTable slots = new SlotTable();
  private final List<Voter> voters = new ArrayList<>();
  private final FrameBuilder builder;
  private final FrameWindow window;
  private final StreamSender sender;
  private final CatchUpLimiter catchUpLimiter;
  private Membership membership;

  /** The zones whose bits in the frames are votes in {@link #membership}. */
  private int votingZones;

  /** The zones whose bits count together while {@link #membership} is outdated. */
  private int agreeingZones;

  /** The frame whose callbacks are running, which must not be recycled meanwhile. */
  private @Nullable Frame settlingFrame;

  private long stalledSequence = -1;
  private int stalledTicks;
  private long endSequenceAtTick;
  private long moveStartTick;
  private long lastRoundTripNanos;
  private MoveCause moveCause = MoveCause.PLACEMENT;

  /** Null unless the stream has stalled. */
  private @Nullable QuorumProbe quorumProbe;

  AppendStream(AppendContext context, Route route, long streamId) {
    this.context = context;
    this.route = route;
    cluster = context.cluster();
    membership = route.getMembership();
    membership.members().forEach(member -> voters.add(new Voter()));
    builder =
        new FrameBuilder(
            cluster.getLoop(), context.trigger(), context.sendBudget(), cluster::allocateBuffer);
    window = new FrameWindow(context, builder);
    sender = new StreamSender(cluster, route, streamId, slots, window, voters);
    catchUpLimiter = new CatchUpLimiter(context.catchUpWindow());
  }

  Route getRoute() {
    return route;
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

  /**
   * Returns true if further records must wait in their logs until an acknowledgement or a tick.
   * While a stream is stalled, each flush would add a small frame that cannot commit yet and that
   * every reconnect sends again, so it flushes once per tick (journal/overload-recovery.md). If a
   * minority acknowledges, it does not flush at all, because a substitute would have to copy those
   * records before it votes, and then compare their duplicates (journal/second-loss.md).
   */
  boolean isCongested() {
    Frame stalledFrame = findStalledFrame();
    return route.isCongested()
        || window.isMemoryExhausted()
        || (stalledFrame != null
            && (stalledFrame.acknowledgedZones != 0
                || window.getEndSequence() > endSequenceAtTick));
  }

  /** Returns true if the logs that catch up must wait for an acknowledgement. */
  boolean isCatchUpLimited() {
    return catchUpLimiter.isExhausted(window.getStartSequence(), cluster.getLoop().getNanoTime());
  }

  /** Records that a log that catches up has just added {@code byteCount} bytes to frames. */
  void recordCatchUp(int byteCount) {
    catchUpLimiter.recordSend(builder.getEndSequence(), byteCount);
  }

  /**
   * Returns true if a roll would delay the log's records. Its drain needs a quorum, and its entry
   * would queue behind the backlog that follows a substitute's join.
   */
  boolean defersMove(boolean hasRecordsInFlight) {
    return (hasRecordsInFlight && findStalledFrame() != null) || cluster.getTick() < moveStartTick;
  }

  /** Returns the cause of a move that this stream offers now. */
  MoveCause getMoveCause() {
    return moveCause;
  }

  /** Precedes each flush, so that no log sends to a slow quorum after the placement has left it. */
  void updateMoveCause() {
    MoveCause previous = moveCause;
    moveCause = computeMoveCause();
    if (moveCause != previous && moveCause != MoveCause.PLACEMENT) {
      slots.requestPendingMoves();
    }
  }

  private MoveCause computeMoveCause() {
    if (quorumProbe != null && quorumProbe.isReachableOnlyByCalls() && findStalledFrame() != null) {
      return MoveCause.UNREACHABLE_QUORUM;
    }
    return isLeaving() && isQuorumSlow() ? MoveCause.SLOW_QUORUM : MoveCause.PLACEMENT;
  }

  private boolean isQuorumSlow() {
    Frame frame = window.findFirstFrame();
    long waitNanos = frame == null ? 0 : cluster.getLoop().getNanoTime() - frame.sentNanos;
    return Math.max(lastRoundTripNanos, waitNanos) >= SLOW_COMMIT_NANOS
        || !route.hasResponsiveQuorum();
  }

  /** Returns the oldest frame if the stream has stalled because no quorum has answered that. */
  private @Nullable Frame findStalledFrame() {
    Frame frame = stalledTicks < STALL_TICKS ? null : window.findFrame(stalledSequence);
    return frame == null || isQuorumOfVotes(frame.acknowledgedZones | frame.refusingZones)
        ? null
        : frame;
  }

  /** R17: returns true if answers from {@code zones} form a quorum. */
  private boolean isQuorumOfVotes(int zones) {
    return route.isQuorum(zones & votingZones) || route.isQuorum(zones & agreeingZones);
  }

  /** Sends the builder's frames, and the watermark if a reader waits for it. */
  void sendFrames() {
    sender.sendFrames();
    sender.sendWatermark(/* isForAllVoters= */ false);
  }

  /**
   * Moves the records in flight of {@code queue}, which is paused, back to its backlog. Takes time
   * in proportion to their number. If it throws, a further call continues.
   *
   * @param keepsPayloads false if the records are never sent again
   */
  void returnRecords(AppendQueue queue, boolean keepsPayloads) {
    for (long location = queue.findLastLocation();
        location >= 0;
        location = queue.findLastLocation()) {
      Frame frame = requireNonNull(window.findFrame(Frame.getSequence(location)));
      frame.returnRecord(Frame.getRecordIndex(location), queue, keepsPayloads);
      if (!frame.hasPendingRecords() && !frame.equals(settlingFrame)) {
        window.removeFrame(frame, /* isCommitted= */ false);
      }
    }
  }

  /** Prepares {@link #returnRecords} for a client that has stopped, without using a connection. */
  void stopFrames() {
    builder.withdrawFrames();
    window.takeFrames();
  }

  /** Releases all buffers, after every segment has closed. */
  void close() {
    stopFrames();
    for (Frame frame = window.findFirstFrame(); frame != null; frame = window.findFirstFrame()) {
      window.removeFrame(frame, /* isCommitted= */ false);
    }
  }

  void handleAck(NodeChannel channel, FrameAck ack) {
    int zoneIndex = route.findZoneIndex(channel);
    if (ack.endSequence() > window.getEndSequence()) {
      // Stops the client: nothing that such a node says can be trusted.
      throw new IllegalStateException(
          "Acknowledgement exceeds the sent frames: endSequence=%d ack=%s"
              .formatted(window.getEndSequence(), ack));
    }
    if (zoneIndex < 0) {
      return;
    }
    Voter voter = voters.get(zoneIndex);
    boolean isVoting =
        ack.refusals().isEmpty() || ack.refusals().get(0).response().result() != Result.NOT_VOTER;
    if (!isVoting) {
      voter.state = Voter.State.PROBE;
      voter.resendTick = cluster.getTick();
      voter.boundSlots.clear();
      cluster.suspectStaleState();
    } else if (voter.state == Voter.State.PROBE) {
      sender.rewindVoter(zoneIndex);
    }
    long newStart = ack.endSequence() > voter.answeredEnd ? voter.answeredEnd : 0;
    long start = Math.max(Math.max(ack.startSequence(), newStart), window.getStartSequence());
    if (isVoting) {
      voter.answeredEnd = Math.max(voter.answeredEnd, ack.endSequence());
      voter.subscribedEnd = ack.hasSubscribers() ? voter.answeredEnd : voter.subscribedEnd;
    }
    if (ack.memberId() >= voter.memberId) {
      if (ack.memberId() != voter.memberId || ack.generation() > voter.generation) {
        setVoterIdentity(zoneIndex, ack.memberId(), ack.generation());
      }
      recordAnswers(zoneIndex, start, ack, isVoting);
    }
    settleOldestFrames();
    repairVoter(zoneIndex);
    sender.sendMissingFrames();
  }

  /** Returns true if the stream needs no tick or flush until it is used again. */
  boolean handleTick() {
    // A voter that has fallen silent is no longer awaited.
    settleOldestFrames();
    removeAbandonedFrames();
    if ((agreeingZones & ~votingZones) != 0) {
      cluster.suspectStaleState();
    }
    Frame firstFrame = window.findFirstFrame();
    boolean isIdle = builder.trimMemory() && firstFrame == null;
    stalledTicks = window.getStartSequence() == stalledSequence ? stalledTicks + 1 : 1;
    stalledSequence = firstFrame == null ? -1 : firstFrame.sequence;
    endSequenceAtTick = window.getEndSequence();
    if (firstFrame != null && stalledTicks >= STALL_TICKS) {
      handleStall(firstFrame);
    }
    probeStalledQuorum();
    moveCause = computeMoveCause();
    if (moveCause != MoveCause.PLACEMENT) {
      slots.requestPendingMoves();
    }
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      repairVoter(zoneIndex);
    }
    sender.sendMissingFrames();
    sender.sendWatermark(/* isForAllVoters= */ true);
    if (isLeaving()) {
      isIdle &= slots.requestNextMoves();
    } else {
      slots.restartMoves();
      recordLags();
    }
    if (!isIdle) {
      return false;
    }
    // A record may have been added just before the builder's frames were withdrawn.
    sendFrames();
    return window.findFirstFrame() == null;
  }

  /** A truncation whose log has moved would keep the stream stalled while it has no quorum. */
  private void removeAbandonedFrames() {
    if (findStalledFrame() == null) {
      return;
    }
    for (Frame frame = window.findFirstFrame();
        frame != null && isAbandoned(frame);
        frame = window.findFirstFrame()) {
      window.removeFrame(frame, /* isCommitted= */ false);
    }
  }

  private boolean isAbandoned(Frame frame) {
    return !frame.hasPendingRecords()
        && frame.getTruncations().stream().allMatch(each -> slots.findHandler(each.slot()) == null);
  }

  /** Below feature level 6, no call is forwarded. */
  private void probeStalledQuorum() {
    Frame stalledFrame = findStalledFrame();
    if (stalledFrame == null
        || cluster.getState().featureLevel() < Release.RELEASE_040_FEATURE_LEVEL) {
      quorumProbe = null;
    } else {
      quorumProbe = quorumProbe == null ? new QuorumProbe(context, route) : quorumProbe;
      quorumProbe.handleTick(stalledFrame);
    }
  }

  /** R17: counts the acknowledgements that were ahead of the old state, and starts new voters. */
  void handleStateChange() {
    Membership previous = membership;
    membership = route.getMembership();
    if (membership.countVoters() > previous.countVoters() && findStalledFrame() != null) {
      moveStartTick = cluster.getTick() + BACKLOG_TICKS;
    }
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      Member member = membership.members().get(zoneIndex);
      Voter voter = voters.get(zoneIndex);
      boolean isChanged = !member.equals(previous.members().get(zoneIndex));
      if (isChanged && member.memberId() != voter.memberId) {
        setVoterIdentity(zoneIndex, member.memberId(), 0);
        context.delays().resetDelay(member.nodeId());
      } else {
        setVoterIdentity(zoneIndex, voter.memberId, voter.generation);
      }
      if (isChanged) {
        sender.restartVoter(zoneIndex);
      }
    }
    settleOldestFrames();
  }

  /** Sends the frames in flight on the new connection, if it is one of the route's. */
  void handleReconnect(NodeChannel channel) {
    int zoneIndex = route.findZoneIndex(channel);
    if (zoneIndex >= 0) {
      sender.restartVoter(zoneIndex);
    }
  }

  /** Applies {@code ack} to its frames from {@code startSequence} on. */
  private void recordAnswers(int zoneIndex, long startSequence, FrameAck ack, boolean isVoting) {
    long lastSequence = ack.endSequence() - 1;
    for (long sequence = startSequence; sequence <= lastSequence; sequence++) {
      Frame frame = window.findFrame(sequence);
      if (frame != null && (sequence < lastSequence || ack.refusals().isEmpty())) {
        if (frame.acknowledgedZones == 0) {
          frame.firstAckNanos = cluster.getLoop().getNanoTime();
        }
        frame.acknowledgedZones |= 1 << zoneIndex;
        settleFrame(frame, zoneIndex, ack);
      }
    }
    if (ack.refusals().isEmpty()) {
      return;
    }
    if (isVoting) {
      ack.refusals().forEach(refusal -> handleRefusal(zoneIndex, lastSequence, refusal));
    }
    Frame refusedFrame = window.findFrame(lastSequence);
    if (refusedFrame != null) {
      refusedFrame.acceptEntries(zoneIndex, ack.refusals());
      refusedFrame.refusingZones |= isVoting ? 1 << zoneIndex : 0;
      settleFrame(refusedFrame, zoneIndex, ack);
    }
  }

  private void handleRefusal(int zoneIndex, long sequence, FrameAck.Refusal refusal) {
    Voter voter = voters.get(zoneIndex);
    SlotTable.Handler handler = slots.findHandler(refusal.slot());
    if (handler != null) {
      voter.hasGap |= refusal.response().result() == Result.GAP && sequence >= voter.resendEnd;
      // A refusal that reports a promise has found the slot's replica.
      if (refusal.response().promisedEpoch() == 0) {
        voter.boundSlots.clear(refusal.slot());
      }
      handler.handleRefusal(zoneIndex, refusal.response());
    }
  }

  /** A frame that commits or returns records may unblock the same logs' records in the next one. */
  private void settleOldestFrames() {
    for (Frame frame = window.findFirstFrame();
        frame != null && settleFrame(frame, 0, null);
        frame = window.findFirstFrame()) {}
  }

  /**
   * Commits or returns the records whose outcome the answers so far decide. Returns true if the
   * frame has left the window.
   */
  private boolean settleFrame(Frame frame, int zoneIndex, @Nullable FrameAck ack) {
    if (frame.refusingZones == 0 && !isQuorumOfVotes(frame.acknowledgedZones)) {
      return false;
    }
    long receivedNanos = cluster.getLoop().getNanoTime();
    boolean isSample = !frame.isMeasured && ack != null && frame.refusingZones == 0;
    boolean isLeaving = isLeaving();
    if (isSample) {
      lastRoundTripNanos = receivedNanos - frame.sentNanos;
      context.stallTimeout().recordCommit(frame.getSizeBytes(), lastRoundTripNanos);
    }
    if (isSample && route.getTrafficClass() == TrafficClass.APPEND) {
      DelayEstimator delays = context.delays();
      delays.recordRoundTrip(lastRoundTripNanos, receivedNanos);
      context.catchUpWindow().recordCommit(lastRoundTripNanos, receivedNanos);
      // After a move, the few remaining frames would hide what caused it.
      if (!isLeaving) {
        long firstAckNanos = frame.firstAckNanos - frame.sentNanos;
        delays.recordQuorumWait(
            route, zoneIndex, firstAckNanos, receivedNanos - frame.firstAckNanos);
      }
    }
    // First, so that an append from a callback finds the trigger open.
    window.finishRoundTrip(frame);
    int awaitedZones =
        frame.refusingZones == 0 ? -1 : findReplicatingZones() & ~frame.refusingZones;
    settlingFrame = frame;
    for (int start = 0, end; start < frame.getRecordCount(); start = end) {
      end = frame.findRunEnd(start);
      int acceptingZones = frame.getAcceptingZones(start);
      if (!frame.isPending(start)) {
        continue;
      }
      if (isQuorumOfVotes(acceptingZones)) {
        if (isLeaving) {
          requireNonNull(slots.findHandler(frame.getSlot(start))).requestMove();
        }
        frame.commitRun(start, end);
      } else if ((frame.refusingZones & ~acceptingZones) != 0
          && !route.isQuorum((acceptingZones & votingZones) | awaitedZones)) {
        requireNonNull(slots.findHandler(frame.getSlot(start))).retryRecords();
      }
    }
    settlingFrame = null;
    boolean isCommitted =
        sender.announceCommits(
            frame,
            frame.areAllRecordsCommitted()
                && (frame.getTruncations().isEmpty() || isQuorumOfVotes(frame.acknowledgedZones)));
    frame.reportLatencies(
        cluster.getCounters().getAppendTimings(),
        zoneIndex,
        ack,
        receivedNanos,
        cluster.getLoop().getNanoTime());
    boolean isSettled = !frame.hasPendingRecords();
    if (isSettled) {
      window.removeFrame(frame, isCommitted);
    }
    context.budget().notifyWaitingQueues();
    return isSettled;
  }

  private boolean isLeaving() {
    return context.placement().chooseDestination(route.getPartition()) != route.getPartition();
  }

  /** Returns the zones whose answer to every frame can be expected soon. */
  private int findReplicatingZones() {
    int zones = route.getResponsiveZones();
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      zones &= voters.get(zoneIndex).state == Voter.State.REPLICATE ? -1 : ~(1 << zoneIndex);
    }
    return zones;
  }

  /**
   * Starts over for a voter that has a gap, or has answered a later frame but not the oldest. It
   * first has to work through the previous retransmission, so that these never accumulate.
   */
  private void repairVoter(int zoneIndex) {
    Voter voter = voters.get(zoneIndex);
    Frame first = window.findFirstFrame();
    boolean hasLostFrame =
        first != null
            && first.sequence < voter.answeredEnd
            && ((first.acknowledgedZones | first.refusingZones) >> zoneIndex & 1) == 0;
    long elapsedTicks = cluster.getTick() - voter.resendTick;
    if ((voter.hasGap || hasLostFrame)
        && voter.state == Voter.State.REPLICATE
        && elapsedTicks
            > (voter.answeredEnd > voter.resendEnd ? 0 : StreamSender.RESEND_TIMEOUT_TICKS)) {
      sender.rewindVoter(zoneIndex);
    }
  }

  /** Slow voters need nothing, so the frames stay in flight, but not in other streams' memory. */
  private void handleStall(Frame oldestFrame) {
    cluster.suspectStaleState();
    if (route.getTrafficClass() == TrafficClass.APPEND) {
      context.placement().recordStall(route.getPartition());
    }
    if (window.isMemoryExhausted()) {
      window.compactFrames();
    }
    int failedZones = 0;
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      NodeChannel channel = route.getChannel(zoneIndex);
      Failure failure = channel == null ? null : channel.getLastFailure();
      if (failure != null && ClusterView.isPermanent(failure)) {
        failedZones |= 1 << zoneIndex;
        if (route.intersectsEveryQuorum(failedZones)) {
          failWriters(failure.description());
          return;
        }
      } else if (stalledTicks % StreamSender.RESEND_TIMEOUT_TICKS == STALL_TICKS
          && voters.get(zoneIndex).state == Voter.State.REPLICATE
          // On a slow link, a large frame is still being sent, and its copy would only queue.
          && (channel == null || channel.getQueuedBytes() == 0)
          && ((oldestFrame.acknowledgedZones & votingZones) >> zoneIndex & 1) == 0) {
        sender.probeVoter(zoneIndex);
      }
    }
  }

  /** Fails the writers that have records in flight. Each one takes its records back. */
  private void failWriters(String problem) {
    Set<SlotTable.Handler> handlers = new LinkedHashSet<>();
    for (Frame frame : window) {
      for (int index = 0; index < frame.getRecordCount(); index++) {
        if (frame.isPending(index)) {
          handlers.add(requireNonNull(slots.findHandler(frame.getSlot(index))));
        }
      }
    }
    handlers.forEach(handler -> handler.failWriter(problem));
    for (Frame frame = window.findFirstFrame();
        frame != null && !frame.hasPendingRecords();
        frame = window.findFirstFrame()) {
      window.removeFrame(frame, /* isCommitted= */ false);
    }
  }

  /** Follows one frame per voter from tick to tick, which adds nothing to the append path. */
  private void recordLags() {
    // Without a spare voter the quorum follows the slowest one, so compare with the fastest.
    boolean hasSpareVoter = Integer.bitCount(route.getResponsiveZones()) > route.getQuorumSize();
    long[] ends = voters.stream().mapToLong(voter -> voter.answeredEnd).sorted().toArray();
    long expectedEnd = ends[ends.length - (hasSpareVoter ? route.getQuorumSize() : 1)];
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      Voter voter = voters.get(zoneIndex);
      if (voter.answeredEnd >= voter.expectedEnd) {
        voter.expectedEnd = expectedEnd;
        voter.expectedTick = cluster.getTick();
      }
      String nodeId = membership.members().get(zoneIndex).nodeId();
      context.delays().recordLag(nodeId, cluster.getTick() - voter.expectedTick);
    }
  }

  private void setVoterIdentity(int zoneIndex, long memberId, long generation) {
    Voter voter = voters.get(zoneIndex);
    if (memberId != voter.memberId) {
      window.forEach(frame -> frame.clearAnswers(zoneIndex));
      voter.expectedEnd = 0;
    }
    voter.memberId = memberId;
    voter.generation = generation;
    int zoneBit = 1 << zoneIndex;
    boolean isVote = membership.isVote(zoneIndex, memberId, generation);
    votingZones = isVote ? votingZones | zoneBit : votingZones & ~zoneBit;
    agreeingZones =
        membership.selectAgreeingZones(
            index -> voters.get(index).memberId, index -> voters.get(index).generation);
  }
}
