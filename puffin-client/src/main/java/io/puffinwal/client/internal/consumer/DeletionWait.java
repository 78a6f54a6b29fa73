package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.List;

/**
 * R26: waits until no consumer needs a record of a log, because its deletion releases all of them
 * at once. Not thread-safe.
 */
public final class DeletionWait {
  private final ClusterView cluster;
  private final CursorReader reader;
  private final Scope operation;
  private final LogName log;
  private final long endSequence;
  private final Runnable onPassed;

  public DeletionWait(
      ClusterView cluster,
      ReadService reads,
      Scope operation,
      LogName log,
      long endSequence,
      Runnable onPassed) {
    this.cluster = cluster;
    this.operation = operation;
    this.log = log;
    this.endSequence = endSequence;
    this.onPassed = onPassed;
    reader = new CursorReader(cluster, reads);
  }

  public void start() {
    int partition = cluster.getState().getMetadataLogId(log).partition();
    CursorCall.refreshRegistry(cluster, operation, partition, this::checkCursors);
  }

  private void checkCursors() {
    List<ConsumerRegistration> consumers = cluster.getState().consumers().listByLog(log);
    if (operation.isEnded()) {
      return;
    } else if (consumers.isEmpty()) {
      onPassed.run();
      return;
    }
    reader.listLogCursors(
        operation,
        log,
        consumers,
        cursors -> {
          // If a later owner has deleted the log, this owner's entry will be fenced.
          ConsumerCursor lagging =
              cursors == null
                  ? null
                  : cursors.stream()
                      .filter(cursor -> cursor.sequence() < endSequence)
                      .findFirst()
                      .orElse(null);
          if (lagging == null) {
            onPassed.run();
            return;
          }
          operation.recordProblem(
              "a consumer has not committed all records: consumer=%s cursor=%d endSequence=%d. Let it catch up, or drop it."
                  .formatted(lagging.consumerName(), lagging.sequence(), endSequence));
          cluster.getLoop().schedule(NodeChannel.TICK.toNanos(), this::checkCursors);
        });
  }
}
