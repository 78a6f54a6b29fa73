package io.puffinwal.client.internal.quorum;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.CallList;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends an idempotent request to every voter of a partition, and repeats it after failures and
 * membership changes until the subclass calls {@link #finish} or the scope ends. Not thread-safe.
 *
 * @param <R> the expected response
 */
public abstract class QuorumCall<R extends Message> extends CallList.Call {
  static final Duration INITIAL_TIMEOUT = Duration.ofMillis(400);
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  /** A voter that answers pings but fails this many requests has a fault, such as a hung disk. */
  private static final int BLOCKED_FAILURE_COUNT = 2;

  /** The request to one zone. */
  private final class Slot {
    @Nullable Vote<R> vote;

    /** The member that a request is in flight to, or -1. */
    long pendingMemberId = -1;

    boolean isOutdated;
    int failureCount;
  }

  protected final ClusterView cluster;
  protected final Scope scope;
  protected final Route route;
  private final Class<R> responseClass;
  private final List<Slot> slots;
  private long maxVoteGeneration;
  private int refusingZones;
  private int failingZones;
  private boolean isFinished;
  private Duration timeout = INITIAL_TIMEOUT;

  protected QuorumCall(ClusterView cluster, Scope scope, int partition, Class<R> responseClass) {
    this.cluster = cluster;
    this.scope = scope;
    this.responseClass = responseClass;
    route = cluster.getControlRoute(partition);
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

  /** Called at each tick while the call is active, before it repeats requests. */
  protected void handleDelay() {}

  /** Returns false if {@code response} is damaged and must be requested again. */
  protected boolean isIntact(R response) {
    return true;
  }

  /** Sends the requests. While a quorum is responsive, the others get theirs once they are too. */
  public final void start() {
    cluster.getCalls().addCall(this);
    int responsiveZones = route.getResponsiveZones();
    if (route.isQuorum(responsiveZones)) {
      sendRequests(responsiveZones);
    } else {
      scope.reportBlocked();
      sendRequests(-1);
    }
  }

  /** Replaces the timeout of the first request to each voter. */
  protected final void setTimeout(Duration newTimeout) {
    timeout = newTimeout;
  }

  /** Stops the call. */
  public final void finish() {
    isFinished = true;
    cluster.getCalls().removeCall(this);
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

  @Override
  public final void handleTick() {
    if (!isActive()) {
      return;
    }
    checkGeneration();
    if (!route.isQuorum(route.getResponsiveZones())) {
      scope.reportBlocked();
      cluster.suspectStaleState();
      int voterCount = route.getMembership().countVoters();
      if (voterCount < route.getQuorumSize()) {
        scope.recordProblem(
            "too few voters: partition=%d voterCount=%d quorumSize=%d"
                .formatted(route.getPartition(), voterCount, route.getQuorumSize()));
      }
    }
    handleDelay();
    sendRequests(selectZones());
  }

  @Override
  public final void handleStateChange() {
    evaluateCurrentVotes();
    sendRequests(selectZones());
  }

  /**
   * A channel probes a silent node by itself, so that node gets no request while a quorum is
   * responsive.
   */
  private int selectZones() {
    int responsiveZones = route.getResponsiveZones();
    return route.isQuorum(responsiveZones) ? responsiveZones : -1;
  }

  private void sendRequests(int zoneMask) {
    for (int zoneIndex = 0; zoneIndex < slots.size() && isActive(); zoneIndex++) {
      NodeChannel channel = route.getChannel(zoneIndex);
      if (channel != null && (zoneMask & (1 << zoneIndex)) != 0) {
        sendRequest(zoneIndex, channel);
      }
    }
  }

  private void sendRequest(int zoneIndex, NodeChannel channel) {
    Slot slot = slots.get(zoneIndex);
    Member member = route.getMembership().members().get(zoneIndex);
    boolean isAnswered =
        slot.vote != null && slot.vote.memberId() >= member.memberId() && !slot.isOutdated;
    if (isAnswered || member.memberId() == slot.pendingMemberId) {
      return;
    }
    if (channel.getQueuedBytes() > channel.getQueueLimitBytes()) {
      // Backpressure is not a failure: that would release this operation's permit, and the
      // operations that it admits would keep the queue full. The next tick retries.
      scope.recordProblem(member.nodeId() + ": send queue is full");
      return;
    }
    slot.pendingMemberId = member.memberId();
    slot.isOutdated = false;
    channel.request(
        createRequest(zoneIndex),
        slot.failureCount == 0
            ? timeout
            : timeout.multipliedBy(1L << Math.min(slot.failureCount, MAX_TIMEOUT_DOUBLINGS)),
        response -> handleResponse(zoneIndex, member, response));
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
    if (vote.result() == Result.NOT_VOTER || vote.result() == Result.EXPIRED_ERA) {
      cluster.suspectStaleState();
      recordProblem(slot, member.nodeId() + " answered " + vote.result());
      if (vote.result() == Result.EXPIRED_ERA) {
        handleExpiredTombstoneGeneration();
      }
    } else if (vote.result() == Result.FULL) {
      recordProblem(slot, member.nodeId() + " has no space for the recovered tail");
    } else if (slot.vote == null || vote.memberId() >= slot.vote.memberId()) {
      slot.vote = vote;
      maxVoteGeneration = Math.max(maxVoteGeneration, vote.generation());
      checkGeneration();
      evaluateCurrentVotes();
    }
  }

  /**
   * A vote of a later generation counts only with that state, and is not requested again. One
   * version check may reach a node that is down or has not confirmed the state, so every tick
   * repeats it.
   */
  private void checkGeneration() {
    if (maxVoteGeneration > route.getMembership().getResponseGeneration()) {
      cluster.suspectStaleState();
    }
  }

  private void recordProblem(Slot slot, String problem) {
    slot.isOutdated = true;
    scope.recordProblem(problem);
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
