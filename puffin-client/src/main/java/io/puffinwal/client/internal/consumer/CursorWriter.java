package io.puffinwal.client.internal.consumer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.StoreCursors;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Commits the cursors of one running consumer. Each partition has at most one batch in flight,
 * which retries until the consumer stops; the commits made meanwhile share the next one. Not
 * thread-safe.
 */
final class CursorWriter {
  /** A node writes a log's state for each cursor, so the delay between flushes grows with them. */
  private static final long DELAY_NANOS_PER_CURSOR = 100_000;

  private static final long MIN_DELAY_NANOS = 50_000_000;
  private static final long MAX_DELAY_NANOS = 1_000_000_000;

  private static final class Batch {
    final Map<LogName, Long> cursors = new LinkedHashMap<>();
    final Set<CommitGroup> groups = new LinkedHashSet<>();
  }

  /** The commits between two flushes. They finish together, so each costs nothing per partition. */
  private static final class CommitGroup {
    final Set<Batch> pendingBatches = new HashSet<>();
    final Map<Scope, Runnable> callbacksByOperation = new LinkedHashMap<>();
  }

  private final ClusterView cluster;
  private final Scope scope;
  private final ConsumerRegistration consumer;
  private final Map<Integer, Batch> batchesByPartition = new LinkedHashMap<>();
  private final Set<Integer> busyPartitions = new HashSet<>();
  private CommitGroup openGroup = new CommitGroup();
  private boolean isDelaying;

  CursorWriter(ClusterView cluster, Scope scope, ConsumerRegistration consumer) {
    this.cluster = cluster;
    this.scope = scope;
    this.consumer = consumer;
  }

  /** Raises a cursor with a later flush. */
  void queueCursor(LogName log, long sequence) {
    addCursor(log, sequence);
    flushBatches();
  }

  /** Raises the cursors, and runs {@code onCommit} unless {@code operation} ends first. */
  void commitCursors(List<StoreCursors.Cursor> cursors, Scope operation, Runnable onCommit) {
    if (cursors.isEmpty()) {
      onCommit.run();
      return;
    }
    CommitGroup group = openGroup;
    for (StoreCursors.Cursor cursor : cursors) {
      Batch batch = addCursor(cursor.log(), cursor.sequence());
      if (group.pendingBatches.add(batch)) {
        batch.groups.add(group);
      }
    }
    group.callbacksByOperation.put(operation, onCommit);
    operation.addEndListener(() -> removeCommit(group, operation));
    flushBatches();
  }

  private static void removeCommit(CommitGroup group, Scope operation) {
    group.callbacksByOperation.remove(operation);
    if (group.callbacksByOperation.isEmpty()) {
      group.pendingBatches.forEach(batch -> batch.groups.remove(group));
      group.pendingBatches.clear();
    }
  }

  private Batch addCursor(LogName log, long sequence) {
    int partition = cluster.getState().getMetadataLogId(log).partition();
    Batch batch = batchesByPartition.computeIfAbsent(partition, key -> new Batch());
    batch.cursors.merge(log, sequence, Math::max);
    return batch;
  }

  private void flushBatches() {
    if (isDelaying || scope.isEnded() || batchesByPartition.isEmpty()) {
      return;
    }
    isDelaying = true;
    openGroup = new CommitGroup();
    long delayNanos = MIN_DELAY_NANOS;
    for (int partition : List.copyOf(batchesByPartition.keySet())) {
      if (busyPartitions.add(partition)) {
        Batch batch = requireNonNull(batchesByPartition.remove(partition));
        delayNanos += DELAY_NANOS_PER_CURSOR * batch.cursors.size();
        sendBatch(partition, batch);
      }
    }
    cluster
        .getLoop()
        .schedule(
            Math.min(delayNanos, MAX_DELAY_NANOS),
            () -> {
              isDelaying = false;
              flushBatches();
            });
  }

  /** Sends the next request of {@code batch}, or completes it. */
  private void sendBatch(int partition, Batch batch) {
    List<StoreCursors.Cursor> cursors =
        batch.cursors.entrySet().stream()
            .limit(StoreCursors.MAX_CURSOR_COUNT)
            .map(cursor -> new StoreCursors.Cursor(cursor.getKey(), cursor.getValue()))
            .toList();
    if (cursors.isEmpty()) {
      busyPartitions.remove(partition);
      for (CommitGroup group : List.copyOf(batch.groups)) {
        if (group.pendingBatches.remove(batch) && group.pendingBatches.isEmpty()) {
          List.copyOf(group.callbacksByOperation.values()).forEach(Runnable::run);
        }
      }
    } else {
      cursors.forEach(cursor -> batch.cursors.remove(cursor.log()));
      new CursorCall(
              cluster, scope, partition, consumer, cursors, 0, () -> sendBatch(partition, batch))
          .start();
    }
  }
}
