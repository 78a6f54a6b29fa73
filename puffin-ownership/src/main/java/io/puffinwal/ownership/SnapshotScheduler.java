package io.puffinwal.ownership;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes an owner's snapshots, and truncates its log after each is durable. Confined to the log's
 * serial executor.
 */
final class SnapshotScheduler<S extends LogState> {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotScheduler.class);

  /** Lets the standby pass the snapshot's end, so that it need not load the snapshot. */
  private static final long TRUNCATION_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  /** Each attempt can make the allocations of other threads fail too. */
  private static final long OUT_OF_MEMORY_RETRY_DELAY_NANOS = Duration.ofMinutes(5).toNanos();

  private final LogHost<S> host;
  private final TaskScope scope;
  private final LogWriter writer;
  private final LogReplica<S> replica;
  private final long intervalBytes;

  /** A lower bound of the end of the latest durable snapshot. */
  private long savedEndSequence;

  /** Set from the request of a snapshot until its save has ended. */
  private @Nullable CompletableFuture<Boolean> task;

  /** {@code phase}, from 0 to 1, keeps logs with equal traffic from taking snapshots together. */
  SnapshotScheduler(
      LogHost<S> host, TaskScope scope, LogWriter writer, LogReplica<S> replica, double phase) {
    this.host = host;
    this.scope = scope;
    this.writer = writer;
    this.replica = replica;
    intervalBytes = (long) (host.settings.snapshotIntervalBytes() * (1 - phase / 4));
    savedEndSequence = Math.max(writer.getStartSequence(), replica.getSnapshotEndSequence());
  }

  void start() {
    // The previous owner may have stopped between its snapshot and its truncation.
    scheduleTruncation(savedEndSequence, TRUNCATION_DELAY_NANOS);
    checkThreshold();
  }

  void stop() {
    if (task != null) {
      task.complete(true);
    }
  }

  /** A large state raises the threshold, so snapshots at most double the bytes written. */
  void checkThreshold() {
    long thresholdBytes = Math.max(Math.max(1, intervalBytes), replica.getSnapshotBytes());
    if (task == null && replica.estimateBytesSince(savedEndSequence) >= thresholdBytes) {
      task = host.snapshotLimiter.submitTask(() -> scope.execute(this::saveSnapshot));
    }
  }

  private void saveSnapshot() {
    Snapshot snapshot;
    try {
      snapshot = replica.createSnapshot(writer.getLastTimestampMillis());
    } catch (IOException | RuntimeException e) {
      handleFailure(e, RETRY_DELAY_NANOS);
      return;
    } catch (OutOfMemoryError e) {
      // Writing leaves the state intact, and every other member would fail in the same way.
      handleFailure(e, OUT_OF_MEMORY_RETRY_DELAY_NANOS);
      return;
    }
    long endSequence = snapshot.endSequence();
    scope.handleResult(
        host.callStore(
            () -> host.settings.snapshotStore().saveSnapshot(writer.getName(), snapshot)),
        saved -> {
          host.snapshotCount.increment();
          savedEndSequence = endSequence;
          scheduleTruncation(endSequence, TRUNCATION_DELAY_NANOS);
          stop();
          allowNextSnapshot();
        },
        failure -> handleFailure(failure, RETRY_DELAY_NANOS));
  }

  private void handleFailure(Throwable cause, long retryDelayNanos) {
    LOG.error(
        "Cannot save a snapshot, so the log is not truncated: log={}", writer.getName(), cause);
    host.snapshotFailureCount.increment();
    stop();
    scope.schedule(retryDelayNanos, this::allowNextSnapshot);
  }

  private void allowNextSnapshot() {
    task = null;
    checkThreshold();
  }

  private void scheduleTruncation(long startSequence, long delayNanos) {
    if (startSequence > writer.getStartSequence()) {
      scope.schedule(
          delayNanos,
          () ->
              scope.handleResult(
                  writer.truncateLog(startSequence),
                  truncated -> {},
                  failure -> handleTruncationFailure(startSequence, failure)));
    }
  }

  private void handleTruncationFailure(long startSequence, Throwable cause) {
    // The worker handles the end of the ownership.
    if (cause instanceof FencedException || cause instanceof ClosedException) {
      return;
    }
    LOG.error(
        "Cannot truncate a log after its snapshot: log={} startSequence={}",
        writer.getName(),
        startSequence,
        cause);
    host.snapshotFailureCount.increment();
    if (startSequence == savedEndSequence) {
      scheduleTruncation(startSequence, RETRY_DELAY_NANOS);
    }
  }
}
