package io.puffinwal.client.internal.cluster;

import io.puffinwal.client.PuffinException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The pending operations of one event loop. Each fails at the first tick after its timeout has
 * elapsed, with a message that lists the observed causes. Not thread-safe.
 */
public final class OperationTable {
  /** A delay inside the client counts as a cause if it exceeds this fraction of the timeout. */
  private static final int SIGNIFICANT_DELAY_DIVISOR = 4;

  private record Operation(
      String action, Object subject, long startNanos, long startLoopDelayNanos) {}

  private final EventLoop loop;
  private final Duration timeout;
  private final Supplier<List<String>> unresponsiveNodeIds;

  /** In the order of their deadlines, because all operations have the same timeout. */
  private final Map<Scope, Operation> operations = new LinkedHashMap<>();

  private long lastTickNanos;

  /** The total lateness of all ticks so far. */
  private long loopDelayNanos;

  OperationTable(EventLoop loop, Duration timeout, Supplier<List<String>> unresponsiveNodeIds) {
    this.loop = loop;
    this.timeout = timeout;
    this.unresponsiveNodeIds = unresponsiveNodeIds;
    lastTickNanos = loop.getNanoTime();
  }

  /**
   * Starts an operation that fails with {@link UnavailableException} unless its scope ends within
   * the operation timeout. {@code action} and the log name {@code subject} go into that message.
   */
  public Scope startOperation(String action, Object subject, Consumer<PuffinException> onFailure) {
    Scope scope = new Scope(onFailure);
    addOperation(scope, action, subject);
    scope.addEndListener(() -> operations.remove(scope));
    return scope;
  }

  /**
   * Restarts the timeout of the operation that {@code scope} belongs to, which has made progress.
   */
  public void restartTimeout(Scope scope) {
    Scope root = scope.getRoot();
    Operation operation = operations.remove(root);
    if (operation != null) {
      addOperation(root, operation.action, operation.subject);
    }
  }

  void advanceTick() {
    long nowNanos = loop.getNanoTime();
    loopDelayNanos = getLoopDelayNanos(nowNanos);
    lastTickNanos = nowNanos;
    List<String> nodeIds = null;
    while (!operations.isEmpty()) {
      Map.Entry<Scope, Operation> oldest = operations.entrySet().iterator().next();
      if (nowNanos - oldest.getValue().startNanos < timeout.toNanos()) {
        return;
      }
      nodeIds = nodeIds == null ? unresponsiveNodeIds.get() : nodeIds;
      oldest.getKey().fail(createTimeout(oldest.getKey(), oldest.getValue(), nodeIds));
    }
  }

  void failAll(PuffinException cause) {
    List.copyOf(operations.keySet()).forEach(scope -> scope.fail(cause));
  }

  private void addOperation(Scope scope, String action, Object subject) {
    long nowNanos = loop.getNanoTime();
    operations.put(scope, new Operation(action, subject, nowNanos, getLoopDelayNanos(nowNanos)));
  }

  private long getLoopDelayNanos(long nowNanos) {
    return loopDelayNanos + Math.max(0, nowNanos - lastTickNanos - NodeChannel.TICK.toNanos());
  }

  private UnavailableException createTimeout(
      Scope scope, Operation operation, List<String> nodeIds) {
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
    } else if (!nodeIds.isEmpty()) {
      causes.add("Check that a majority of zones is reachable: unresponsiveNodes=" + nodeIds);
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
