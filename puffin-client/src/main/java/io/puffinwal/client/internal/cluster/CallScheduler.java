package io.puffinwal.client.internal.cluster;

import static java.util.Objects.requireNonNull;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.rpc.CallChannel;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Resumes the quorum calls of one event loop when what they wait for has happened: a tick, a change
 * of their route, or a channel that can take a request again. A waiting call costs nothing, so the
 * work of an outage does not grow with the number of logs. Not thread-safe.
 */
public final class CallScheduler implements Watcher {
  /** A request to the voters of one route. */
  public abstract static class Call {
    private long ordinal;

    /** The ordinal of the first call of the same operation. */
    private long operationOrdinal;

    /**
     * Repeats what has failed, or waits for the channels for which {@link #canSend} is false.
     *
     * @param isTick whether the call has asked for this tick
     */
    protected abstract void resumeCall(boolean isTick);
  }

  /**
   * Further calls wait here, where they cost nothing, their requests cannot become outdated, and
   * the later steps of an operation precede the first steps of younger ones.
   */
  private static final int MAX_PENDING_REQUEST_COUNT = 2048;

  /** The oldest operation is the next to time out. */
  private static final Comparator<Call> OLDEST_OPERATION_FIRST =
      Comparator.<Call>comparingLong(call -> call.operationOrdinal)
          .thenComparingLong(call -> call.ordinal);

  private final ClusterView cluster;
  private final Map<VoterRoute<?>, Set<Call>> callsByRoute = new LinkedHashMap<>();
  private final Map<CallChannel, SortedSet<Call>> waitingCallsByChannel = new LinkedHashMap<>();

  /** In the order of their ticks. */
  private final Map<Call, Long> dueTickByCall = new LinkedHashMap<>();

  private final Set<Call> reroutedCalls = new LinkedHashSet<>();
  private final Set<Call> unconfirmedCalls = new LinkedHashSet<>();
  private long callCount;
  private boolean isTaskQueued;

  CallScheduler(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Returns true if the channel can take a request, and no call with precedence waits for it. */
  public boolean canSend(CallChannel channel, Call call) {
    SortedSet<Call> calls = waitingCallsByChannel.get(channel);
    return hasCapacity(channel)
        && (calls == null
            || calls.isEmpty()
            || OLDEST_OPERATION_FIRST.compare(call, calls.first()) <= 0);
  }

  /** Returns true if a request gets a prompt answer: from the node, or the channel's refusal. */
  private static boolean hasCapacity(CallChannel channel) {
    NodeChannel path = channel.selectPath();
    Failure failure = path.getLastFailure();
    return failure != null
        ? ClusterView.isPermanent(failure)
        : path.isResponsive()
            && path.getQueuedBytes() <= path.getQueueLimitBytes()
            && channel.countPendingRequests() < MAX_PENDING_REQUEST_COUNT;
  }

  public void addCall(VoterRoute<?> route, Scope scope, Call call) {
    resetPrecedence(call);
    call.operationOrdinal = scope.getRoot().getOperationOrdinal(call.ordinal);
    callsByRoute.computeIfAbsent(route, key -> new LinkedHashSet<>()).add(call);
  }

  /**
   * Puts a call that a node has refused behind all others, one of which may have to complete first.
   * It must not be waiting for a channel.
   */
  public void resetPrecedence(Call call) {
    call.ordinal = ++callCount;
    call.operationOrdinal = call.ordinal;
  }

  /** Reports that a request on {@code channel} has ended. */
  public void handleResponse(CallChannel channel) {
    if (waitingCallsByChannel.containsKey(channel)) {
      scheduleTask();
    }
  }

  /** The caller also ends its waits for channels. */
  public void removeCall(VoterRoute<?> route, Call call) {
    Set<Call> calls = callsByRoute.get(route);
    if (calls != null) {
      calls.remove(call);
    }
    dueTickByCall.remove(call);
    reroutedCalls.remove(call);
    unconfirmedCalls.remove(call);
  }

  /** R29: resumes {@code call} when a connection is confirmed, or at the next tick. */
  public void waitForConfirmation(Call call) {
    unconfirmedCalls.add(call);
    waitForTick(call);
  }

  @Override
  public void handleConfirmedConnection(NodeChannel channel) {
    reroutedCalls.addAll(unconfirmedCalls);
    unconfirmedCalls.clear();
    scheduleTask();
  }

  public void waitForTick(Call call) {
    dueTickByCall.putIfAbsent(call, cluster.getTick() + 1);
  }

  /** Returns the queue that the call has entered. Removing it from there ends the wait. */
  public Set<Call> waitForChannel(CallChannel channel, Call call) {
    Set<Call> calls =
        waitingCallsByChannel.computeIfAbsent(
            channel, key -> new TreeSet<>(OLDEST_OPERATION_FIRST));
    calls.add(call);
    return calls;
  }

  /** Must precede any other use of a route in a new state, which would consume its change. */
  void updateRoutes() {
    for (Map.Entry<VoterRoute<?>, Set<Call>> entry : callsByRoute.entrySet()) {
      if (entry.getKey().update()) {
        reroutedCalls.addAll(entry.getValue());
        scheduleTask();
      }
    }
  }

  @Override
  public void handleTick() {
    callsByRoute.values().removeIf(Set::isEmpty);
    waitingCallsByChannel.values().removeIf(Set::isEmpty);
    if (callsByRoute.keySet().stream().anyMatch(route -> !route.hasResponsiveQuorum())) {
      cluster.suspectStaleState();
    }
    scheduleTask();
  }

  private void scheduleTask() {
    if (!isTaskQueued && !callsByRoute.isEmpty()) {
      isTaskQueued = true;
      cluster.getLoop().executeInGroup(SchedulingGroup.RECOVERY, this::resumeCalls);
    }
  }

  private void resumeCalls() {
    isTaskQueued = false;
    while (resumeNextCalls()) {
      if (cluster.getLoop().shouldYield()) {
        scheduleTask();
        return;
      }
    }
  }

  /** Resumes the first call of each queue. Returns false if none was ready. */
  private boolean resumeNextCalls() {
    boolean hasResumed = resumeFirstCall(reroutedCalls, /* isTick= */ false);
    if (!dueTickByCall.isEmpty() && dueTickByCall.values().iterator().next() <= cluster.getTick()) {
      hasResumed |= resumeFirstCall(dueTickByCall.keySet(), /* isTick= */ true);
    }
    for (CallChannel channel : List.copyOf(waitingCallsByChannel.keySet())) {
      hasResumed |=
          hasCapacity(channel)
              && resumeFirstCall(
                  requireNonNull(waitingCallsByChannel.get(channel)), /* isTick= */ false);
    }
    return hasResumed;
  }

  private static boolean resumeFirstCall(Set<Call> calls, boolean isTick) {
    if (calls.isEmpty()) {
      return false;
    }
    Call call = calls.iterator().next();
    calls.remove(call);
    call.resumeCall(isTick);
    return true;
  }
}
