package io.puffinwal.client.internal.cluster;

import io.puffinwal.client.PuffinException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The pending operations of one event loop and their timeouts. A timeout counts ticks instead of
 * elapsed time, so a pause of this process does not expire it. Not thread-safe.
 */
public final class OperationTable {
  private record Operation(String action, Object subject, long deadlineTick) {}

  private final Duration timeout;

  /** In the order of their deadlines, because all operations have the same timeout. */
  private final Map<Scope, Operation> operations = new LinkedHashMap<>();

  private long tick;

  OperationTable(Duration timeout) {
    this.timeout = timeout;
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
    tick++;
    while (!operations.isEmpty()) {
      Map.Entry<Scope, Operation> oldest = operations.entrySet().iterator().next();
      if (oldest.getValue().deadlineTick > tick) {
        return;
      }
      oldest.getKey().fail(createTimeout(oldest.getValue(), oldest.getKey().getLastProblem()));
    }
  }

  void failAll(PuffinException cause) {
    List.copyOf(operations.keySet()).forEach(scope -> scope.fail(cause));
  }

  private void addOperation(Scope scope, String action, Object subject) {
    long deadlineTick = tick + 1 + timeout.toNanos() / NodeChannel.TICK.toNanos();
    operations.put(scope, new Operation(action, subject, deadlineTick));
  }

  private UnavailableException createTimeout(Operation operation, String problem) {
    return new UnavailableException(
        "%s timed out: log=%s timeout=%s. %s"
            .formatted(
                operation.action,
                operation.subject,
                Units.formatDuration(timeout),
                problem.isEmpty()
                    ? "Check that a majority of zones is reachable."
                    : "Last problem: " + problem));
  }
}
