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
    final Set<Countdown> waiters = new LinkedHashSet<>();
  }

  private final ClusterView cluster;
  private final Scope scope;
  private final ConsumerRegistration consumer;
  private final Map<Integer, Batch> batchesByPartition = new LinkedHashMap<>();
  private final Set<Integer> busyPartitions = new HashSet<>();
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
  void commitCursors(Map<LogName, Long> cursors, Scope operation, Runnable onCommit) {
    Set<Batch> batches = new LinkedHashSet<>();
    cursors.forEach((log, sequence) -> batches.add(addCursor(log, sequence)));
    var countdown = new Countdown(batches.size(), onCommit);
    batches.forEach(batch -> batch.waiters.add(countdown));
    operation.addEndListener(() -> batches.forEach(batch -> batch.waiters.remove(countdown)));
    flushBatches();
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
      List.copyOf(batch.waiters).forEach(Countdown::finishStep);
    } else {
      cursors.forEach(cursor -> batch.cursors.remove(cursor.log()));
      new CursorCall(
              cluster, scope, partition, consumer, cursors, 0, () -> sendBatch(partition, batch))
          .start();
    }
  }
}
