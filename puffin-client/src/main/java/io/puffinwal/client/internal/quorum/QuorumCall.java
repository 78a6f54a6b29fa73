package io.puffinwal.client.internal.quorum;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.CallScheduler;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.VoterRoute;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.EncodedRequest;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.rpc.CallChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends an idempotent request to every voter of a partition, and repeats it after failures and
 * membership changes until the subclass calls {@link #finish} or the scope ends. Not thread-safe.
 *
 * @param <R> the expected response
 */
public abstract class QuorumCall<R extends Message> extends CallScheduler.Call {
  static final Duration INITIAL_TIMEOUT = Duration.ofMillis(400);
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  /** A voter that answers pings but fails this many requests has a fault, such as a hung disk. */
  private static final int BLOCKED_FAILURE_COUNT = 2;

  /** How long a call that a minority has refused waits for the remaining responsive voters. */
  private static final Duration MINORITY_REFUSAL_TIMEOUT = Duration.ofSeconds(1);

  /** The request to one zone. */
  private final class Slot {
    @Nullable Vote<R> vote;

    /** The member that a request is in flight to, or -1. */
    long pendingMemberId = -1;

    /** The queue of the channel that the call waits for. */
    @Nullable Set<CallScheduler.Call> waitQueue;

    boolean isOutdated;
    int failureCount;

    void stopWaiting() {
      if (waitQueue != null) {
        waitQueue.remove(QuorumCall.this);
        waitQueue = null;
      }
    }
  }

  protected final ClusterView cluster;
  protected final Scope scope;
  protected final VoterRoute<CallChannel> route;
  private final Class<R> responseClass;
  private final List<Slot> slots;
  private @Nullable RequestScope registration;
  private long evaluatedStateVersion;
  private long maxVoteGeneration;
  private int refusingZones;
  private int failingZones;
  private boolean isFinished;
  private EventLoop.@Nullable Timer refusalTimer;
  private boolean hasRefusalTimedOut;
  private Duration timeout = INITIAL_TIMEOUT;

  protected QuorumCall(ClusterView cluster, Scope scope, int partition, Class<R> responseClass) {
    this.cluster = cluster;
    this.scope = scope;
    this.responseClass = responseClass;
    route = cluster.getCallRoute(partition);
    slots = new ArrayList<>(route.getZoneCount());
    for (int zoneIndex = 0; zoneIndex < route.getZoneCount(); zoneIndex++) {
      slots.add(new Slot());
    }
  }

  /** Returns the request for the zone's voter. Called for every transmission. */
  protected abstract Message createRequest(int zoneIndex);

  /** Called whenever the votes may have changed, with each current voter's latest response. */
  protected abstract void evaluateVotes(List<Vote<R>> votes);

  /**
   * Called when a voter refuses the request's confirmed tombstone generation. The call keeps
   * retrying.
   */
  protected void handleExpiredTombstoneGeneration() {}

  /**
   * Called at the call's first tick, before it repeats requests. Returns true to be called at every
   * further tick, except while the call waits for a quorum to become responsive.
   */
  protected boolean handleDelay() {
    return false;
  }

  /** Returns false if {@code response} is damaged and must be requested again. */
  protected boolean isIntact(R response) {
    return true;
  }

  /** Sends one voter's request. A subclass may combine it with those of other calls. */
  protected void transmitRequest(
      CallChannel channel, Message request, Duration requestTimeout, Consumer<Message> callback) {
    channel.requestInOrder(request, requestTimeout, callback);
  }

  /** Sends the requests. A voter that is not responsive gets its own once it is. */
  public final void start() {
    if (isActive()) {
      registration = scope.addResource(this::finish);
      evaluatedStateVersion = cluster.getState().version();
      cluster.getCalls().addCall(route, scope, this);
      cluster.getCalls().waitForTick(this);
      sendRequests(-1);
    }
  }

  /** Replaces the timeout of the first request to each voter. */
  protected final void setTimeout(Duration newTimeout) {
    timeout = newTimeout;
  }

  /** Stops the call. */
  public final void finish() {
    if (isFinished) {
      return;
    }
    isFinished = true;
    cluster.getCalls().removeCall(route, this);
    slots.forEach(Slot::stopWaiting);
    if (refusalTimer != null) {
      refusalTimer.cancel();
    }
    if (registration != null) {
      registration.close();
    }
  }

  /** Asks the zones in {@code zoneMask} again. Their earlier votes remain until they answer. */
  protected final void repeatRequests(int zoneMask) {
    for (int zoneIndex = 0; zoneIndex < slots.size(); zoneIndex++) {
      slots.get(zoneIndex).isOutdated |= (zoneMask & (1 << zoneIndex)) != 0;
    }
    sendRequests(zoneMask);
  }

  protected final boolean isActive() {
    if (!isFinished && scope.isEnded()) {
      finish();
    }
    return !isFinished;
  }

  protected final boolean isQuorum(List<Vote<R>> votes, Predicate<Vote<R>> condition) {
    int zoneMask = 0;
    for (int index = 0; index < votes.size(); index++) {
      Vote<R> vote = votes.get(index);
      zoneMask |= condition.test(vote) ? 1 << vote.zoneIndex() : 0;
    }
    return route.isQuorum(zoneMask);
  }

  /**
   * R12: returns true if the votes that match {@code isRefusal} fence the caller. Those of a
   * minority may stem from a failed open, and do so only if the other voters do not answer.
   */
  protected final boolean isFenced(List<Vote<R>> votes, Predicate<Vote<R>> isRefusal) {
    if (votes.stream().noneMatch(isRefusal)) {
      return false;
    }
    int candidateZones = route.getResponsiveZones();
    for (Vote<R> vote : votes) {
      int zoneBit = 1 << vote.zoneIndex();
      candidateZones = isRefusal.test(vote) ? candidateZones & ~zoneBit : candidateZones | zoneBit;
    }
    if (refusalTimer == null) {
      refusalTimer =
          cluster
              .getLoop()
              .schedule(
                  MINORITY_REFUSAL_TIMEOUT.toNanos(),
                  () -> {
                    hasRefusalTimedOut = true;
                    evaluateCurrentVotes();
                  });
    }
    return hasRefusalTimedOut || !route.isQuorum(candidateZones);
  }

  @Override
  protected final void resumeCall(boolean isTick) {
    if (evaluatedStateVersion != cluster.getState().version()) {
      evaluatedStateVersion = cluster.getState().version();
      evaluateCurrentVotes();
    }
    if (!isActive()) {
      return;
    }
    boolean needsTick = !isTick || handleDelay();
    sendRequests(-1);
    boolean isSuspended =
        !route.hasResponsiveQuorum() && slots.stream().anyMatch(slot -> slot.waitQueue != null);
    if (isActive() && (checkGeneration() || (needsTick && !isSuspended))) {
      cluster.getCalls().waitForTick(this);
    }
  }

  private void sendRequests(int zoneMask) {
    for (int zoneIndex = 0; zoneIndex < slots.size() && isActive(); zoneIndex++) {
      if ((zoneMask & (1 << zoneIndex)) != 0) {
        sendRequest(zoneIndex);
      }
    }
    if (isActive() && !route.hasResponsiveQuorum()) {
      reportLostQuorum();
    }
  }

  private void sendRequest(int zoneIndex) {
    Slot slot = slots.get(zoneIndex);
    CallChannel channel = route.getChannel(zoneIndex);
    Member member = route.getMembership().members().get(zoneIndex);
    boolean isAnswered =
        slot.vote != null && slot.vote.memberId() >= member.memberId() && !slot.isOutdated;
    if (channel == null || isAnswered || member.memberId() == slot.pendingMemberId) {
      slot.stopWaiting();
    } else if (cluster.getCalls().canSend(channel, this)) {
      slot.stopWaiting();
      if (scope.requiresConfirmedConnections()
          && !cluster.getContinuity().requestConfirmation(channel.selectPath())) {
        waitForConfirmation(zoneIndex, member, channel.getLastFailure());
        return;
      }
      slot.pendingMemberId = member.memberId();
      slot.isOutdated = false;
      Message request = createRequest(zoneIndex);
      if (scope.requiresConfirmedConnections() && !EncodedRequest.isForwardable(request)) {
        throw new IllegalStateException(
            "Request would bypass the confirmed connection: type=" + request.getType());
      }
      transmitRequest(
          channel,
          request,
          timeout.multipliedBy(1L << Math.min(slot.failureCount, MAX_TIMEOUT_DOUBLINGS)),
          response -> {
            cluster.getCalls().handleResponse(channel);
            // One socket read holds the responses of many opens, which must not stall the appends.
            cluster
                .getLoop()
                .executeInGroup(
                    SchedulingGroup.RECOVERY, () -> handleResponse(zoneIndex, member, response));
          });
    } else {
      // Backpressure is not a failure: that would release this operation's permit, and the
      // operations that it admits would keep the queue full.
      slot.stopWaiting();
      slot.waitQueue = cluster.getCalls().waitForChannel(channel, this);
    }
  }

  /** R29. A channel's permanent {@code failure} counts as the response. */
  private void waitForConfirmation(int zoneIndex, Member member, @Nullable Failure failure) {
    if (failure == null) {
      cluster.getCalls().waitForConfirmation(this);
    } else {
      slots.get(zoneIndex).pendingMemberId = member.memberId();
      cluster.getLoop().execute(() -> handleResponse(zoneIndex, member, failure));
    }
  }

  private void reportLostQuorum() {
    scope.reportBlocked();
    int voterCount = route.getMembership().countVoters();
    if (voterCount < route.getQuorumSize()) {
      scope.recordProblem(
          "too few voters: partition=%d voterCount=%d quorumSize=%d"
              .formatted(route.getPartition(), voterCount, route.getQuorumSize()));
      return;
    }
    for (int zoneIndex = 0; zoneIndex < slots.size(); zoneIndex++) {
      CallChannel channel = route.getChannel(zoneIndex);
      Failure failure = channel == null ? null : channel.getLastFailure();
      if (failure != null) {
        scope.recordProblem(failure.description());
      }
    }
  }

  private void handleResponse(int zoneIndex, Member member, Message response) {
    if (!isActive()) {
      return;
    }
    Slot slot = slots.get(zoneIndex);
    if (member.memberId() == slot.pendingMemberId) {
      slot.pendingMemberId = -1;
    }
    refusingZones &= ~(1 << zoneIndex);
    if (response instanceof Failure failure) {
      handleFailure(zoneIndex, failure);
    } else if (!responseClass.isInstance(response) || !isIntact(responseClass.cast(response))) {
      recordProblem(slot, member.nodeId() + " sent an invalid " + response.getType());
    } else {
      handleVote(slot, member, Vote.of(zoneIndex, responseClass.cast(response)));
    }
  }

  private void handleFailure(int zoneIndex, Failure failure) {
    Slot slot = slots.get(zoneIndex);
    slot.failureCount++;
    recordProblem(slot, failure.description());
    failingZones |= slot.failureCount >= BLOCKED_FAILURE_COUNT ? 1 << zoneIndex : 0;
    if (!route.isQuorum(route.getResponsiveZones() & ~failingZones)) {
      scope.reportBlocked();
    }
    refusingZones |= ClusterView.isPermanent(failure) ? 1 << zoneIndex : 0;
    if (route.intersectsEveryQuorum(refusingZones)) {
      scope.fail(new RequestRefusedException(failure.description()));
    }
  }

  private void handleVote(Slot slot, Member member, Vote<R> vote) {
    if (vote.result() == Result.NOT_VOTER || vote.result() == Result.EXPIRED_GENERATION) {
      cluster.suspectStaleState();
      recordRefusal(slot, member.nodeId() + " answered " + vote.result());
      if (vote.result() == Result.EXPIRED_GENERATION) {
        handleExpiredTombstoneGeneration();
      }
    } else if (vote.result() == Result.FULL) {
      recordRefusal(slot, member.nodeId() + " has no space for the recovered tail");
    } else if (!vote.isCountable()) {
      recordRefusal(slot, member.nodeId() + " answered " + vote.result());
    } else if (slot.vote == null || vote.memberId() >= slot.vote.memberId()) {
      slot.vote = vote;
      maxVoteGeneration = Math.max(maxVoteGeneration, vote.generation());
      if (checkGeneration()) {
        cluster.getCalls().waitForTick(this);
      }
      evaluateCurrentVotes();
    }
  }

  /**
   * A vote of a later generation counts only with that state, and is not requested again. One
   * version check may reach a node that is down or has not confirmed the state, so every tick
   * repeats it. Returns true while such a vote exists.
   */
  private boolean checkGeneration() {
    boolean isBehind = maxVoteGeneration > route.getMembership().getResponseGeneration();
    if (isBehind) {
      cluster.suspectStaleState();
    }
    return isBehind;
  }

  private void recordRefusal(Slot slot, String problem) {
    slots.forEach(Slot::stopWaiting);
    cluster.getCalls().resetPrecedence(this);
    recordProblem(slot, problem);
  }

  private void recordProblem(Slot slot, String problem) {
    slot.isOutdated = true;
    scope.recordProblem(problem);
    cluster.getCalls().waitForTick(this);
  }

  /** Calls {@link #evaluateVotes} if the call is active. */
  protected final void evaluateCurrentVotes() {
    if (!isActive()) {
      return;
    }
    List<Vote<R>> votes = new ArrayList<>(slots.size());
    for (Slot slot : slots) {
      Vote<R> vote = slot.vote;
      if (vote != null
          && route.getMembership().isVote(vote.zoneIndex(), vote.memberId(), vote.generation())) {
        votes.add(vote);
      }
    }
    evaluateVotes(votes);
  }
}
