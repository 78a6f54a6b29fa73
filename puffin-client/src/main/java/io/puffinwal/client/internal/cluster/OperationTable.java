package io.puffinwal.client.internal.cluster;

import io.puffinwal.client.PuffinException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The pending operations of one event loop. An operation's timeout starts again whenever an older
 * one succeeds, so a backlog that drains only makes its callers wait. A timeout's message lists the
 * observed causes. Not thread-safe.
 */
public final class OperationTable {
  /** A delay inside the client counts as a cause if it exceeds this fraction of the timeout. */
  private static final int SIGNIFICANT_DELAY_DIVISOR = 4;

  /** An element of a list from old to new, whose deadlines therefore never decrease. */
  static final class Operation {
    final Scope scope;
    final String action;
    final Object subject;

    long startLoopDelayNanos;

    /** The start, or a later success of an older operation that its predecessors have passed on. */
    long progressNanos;

    @Nullable Operation previous;
    @Nullable Operation next;

    Operation(Scope scope, String action, Object subject) {
      this.scope = scope;
      this.action = action;
      this.subject = subject;
    }
  }

  private final EventLoop loop;
  private final Duration timeout;
  private final Supplier<String> connectivityProblem;

  private @Nullable Operation oldest;
  private @Nullable Operation newest;
  private boolean isExpiring;

  private long lastTickNanos;

  /** The total lateness of all ticks so far. */
  private long loopDelayNanos;

  OperationTable(EventLoop loop, Duration timeout, Supplier<String> connectivityProblem) {
    this.loop = loop;
    this.timeout = timeout;
    this.connectivityProblem = connectivityProblem;
    lastTickNanos = loop.getNanoTime();
  }

  /**
   * Starts an operation that fails with {@link UnavailableException} unless its scope ends within
   * the operation timeout. {@code action} and the log name {@code subject} go into that message.
   */
  public Scope startOperation(String action, Object subject, Consumer<PuffinException> onFailure) {
    Scope scope = new Scope(onFailure);

    Operation operation = new Operation(scope, action, subject);
    scope.operation = operation;
    linkOperation(operation);
    scope.addEndListener(
        () ->
            unlinkOperation(
                operation, scope.hasFailed() ? operation.progressNanos : loop.getNanoTime()));
    return scope;
  }

  /**
   * Restarts the timeout of the operation that {@code scope} belongs to, which has made progress.
   */
  public void restartTimeout(Scope scope) {
    Operation operation = scope.getRoot().operation;
    if (operation != null && !operation.scope.isEnded()) {
      unlinkOperation(operation, operation.progressNanos);
      linkOperation(operation);
    }
  }

  public boolean isEmpty() {
    return oldest == null;
  }

  void advanceTick() {
    long nowNanos = loop.getNanoTime();
    loopDelayNanos = getLoopDelayNanos(nowNanos);
    lastTickNanos = nowNanos;
    scheduleExpiry();
  }

  void failAll(PuffinException cause) {
    List<Scope> scopes = new ArrayList<>();
    for (Operation operation = oldest; operation != null; operation = operation.next) {
      scopes.add(operation.scope);
    }
    scopes.forEach(scope -> scope.fail(cause));
  }

  private void scheduleExpiry() {
    if (!isExpiring && findExpiredOperation() != null) {
      isExpiring = true;
      loop.executeInGroup(SchedulingGroup.RECOVERY, this::expireOperations);
    }
  }

  private void expireOperations() {
    isExpiring = false;
    String problem = connectivityProblem.get();
    for (Operation expired = findExpiredOperation();
        expired != null;
        expired = loop.shouldYield() ? null : findExpiredOperation()) {
      expired.scope.fail(createTimeout(expired, problem));
    }
    scheduleExpiry();
  }

  private @Nullable Operation findExpiredOperation() {
    return oldest != null && lastTickNanos - oldest.progressNanos >= timeout.toNanos()
        ? oldest
        : null;
  }

  private void linkOperation(Operation operation) {
    operation.progressNanos = loop.getNanoTime();
    operation.startLoopDelayNanos = getLoopDelayNanos(operation.progressNanos);
    operation.previous = newest;
    if (newest == null) {
      oldest = operation;
    } else {
      newest.next = operation;
    }
    newest = operation;
  }

  private void unlinkOperation(Operation operation, long progressNanos) {
    if (operation.previous == null) {
      oldest = operation.next;
    } else {
      operation.previous.next = operation.next;
    }
    if (operation.next == null) {
      newest = operation.previous;
    } else {
      operation.next.previous = operation.previous;
      operation.next.progressNanos = Math.max(operation.next.progressNanos, progressNanos);
    }
    operation.previous = null;
    operation.next = null;
  }

  private long getLoopDelayNanos(long nowNanos) {
    return loopDelayNanos + Math.max(0, nowNanos - lastTickNanos - NodeChannel.TICK.toNanos());
  }

  private UnavailableException createTimeout(Operation operation, String problem) {
    Scope scope = operation.scope;
    List<String> causes = new ArrayList<>();
    long significantNanos = timeout.toNanos() / SIGNIFICANT_DELAY_DIVISOR;
    long delayNanos = loopDelayNanos - operation.startLoopDelayNanos;
    if (delayNanos > significantNanos) {
      causes.add(
          "The client's I/O thread was delayed for %d ms, by a slow callback, a process pause or lack of CPU time."
              .formatted(TimeUnit.NANOSECONDS.toMillis(delayNanos)));
    }
    long queueWaitNanos = scope.getQueueWaitNanos(lastTickNanos);
    if (queueWaitNanos > significantNanos) {
      causes.add(
          "The operation was queued for %d ms behind others of this client."
              .formatted(TimeUnit.NANOSECONDS.toMillis(queueWaitNanos)));
    }
    if (!scope.getLastProblem().isEmpty()) {
      causes.add("Last problem: " + scope.getLastProblem());
    } else if (!problem.isEmpty()) {
      causes.add(problem);
    } else if (causes.isEmpty()) {
      causes.add("No node is known to be unreachable; the nodes may be overloaded.");
    }
    return new UnavailableException(
        "%s timed out: log=%s timeout=%s. %s"
            .formatted(
                operation.action,
                operation.subject,
                Units.formatDuration(timeout),
                String.join(" ", causes)));
  }
}
