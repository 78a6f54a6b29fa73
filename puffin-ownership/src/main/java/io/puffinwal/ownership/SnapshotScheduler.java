package io.puffinwal.ownership;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.ownership.GroupFailure.Operation;
import io.puffinwal.ownership.internal.io.TaskLimiter;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes an owner's snapshots, and truncates its log after the store has kept each. Confined to the
 * log's serial executor, unless a method says otherwise.
 */
final class SnapshotScheduler<S extends LogState> {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotScheduler.class);

  /** Lets the standby pass the snapshot's end, so that it need not load the snapshot. */
  private static final long TRUNCATION_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  /** Each attempt can make the allocations of other threads fail too. */
  private static final long OUT_OF_MEMORY_RETRY_DELAY_NANOS = Duration.ofMinutes(5).toNanos();

  /** After a timeout of {@code writeSnapshot}, the log serves for this many callback timeouts. */
  private static final int TIMEOUT_RETRY_FACTOR = 10;

  private static final int MAX_SMALL_STATE_BYTES = 32 << 10;

  private final LogHost<S> host;
  private final TaskScope scope;
  private final LogWriter writer;
  private final LogReplica<S> replica;
  private final SnapshotTrigger trigger;

  /** The replica's applied bytes at the end of the latest durable snapshot. */
  private long savedBytes;

  /** The last snapshot's size less the bytes applied before it. Unknown sizes count as large. */
  private long stateOffsetBytes;

  /** True if the last snapshot and the records after it are small together. */
  private volatile boolean isStateSmall;

  private volatile boolean isWriting;

  /** Set from the request of a snapshot until its save has ended. Guarded by this. */
  private @Nullable CompletableFuture<Boolean> task;

  /** {@code phase}, from 0 to 1, keeps logs with equal traffic from taking snapshots together. */
  SnapshotScheduler(
      LogHost<S> host, TaskScope scope, LogWriter writer, LogReplica<S> replica, double phase) {
    this.host = host;
    this.scope = scope;
    this.writer = writer;
    this.replica = replica;
    trigger =
        new SnapshotTrigger(
            writer, (long) (host.settings.snapshotIntervalBytes() * (1 - phase / 4)));
    long savedEndSequence = Math.max(writer.getStartSequence(), replica.getSnapshotEndSequence());
    trigger.setSavedEndSequence(savedEndSequence);
    trigger.setSnapshotBytes(replica.getSnapshotBytes());
    savedBytes = replica.getAppliedBytes() - replica.computeMaxBytesSince(savedEndSequence);
    stateOffsetBytes =
        replica.getSnapshotEndSequence() > 0 ? replica.getSnapshotBytes() : Integer.MAX_VALUE;
  }

  void start() {
    // The previous owner may have stopped between its snapshot and its truncation.
    scheduleTruncation(trigger.getSavedEndSequence(), TRUNCATION_DELAY_NANOS);
    if (host.timedOutSnapshotLogs.contains(writer.getName())) {
      // An attempt at once would discard this state too, before it has served.
      synchronized (this) {
        task = CompletableFuture.completedFuture(true);
      }
      scope.schedule(
          TIMEOUT_RETRY_FACTOR * host.settings.callbackTimeout().toNanos(),
          this::allowNextSnapshot);
    }
    checkThreshold();
    host.snapshotMonitor.addScheduler(this);
  }

  /** Reports that the running callback of the log has exceeded its timeout. Thread-safe. */
  void handleCallbackTimeout(Throwable timeout) {
    if (isWriting) {
      LOG.error(
          "writeSnapshot has written nothing for the callback timeout, so the log is not truncated: log={} callbackTimeout={}",
          writer.getName(),
          host.settings.callbackTimeout());
      host.failures.recordFailure(Operation.SNAPSHOT, writer.getName(), timeout);
      host.timedOutSnapshotLogs.add(writer.getName());
    }
  }

  /** Releases the permit of the current snapshot, if any. Thread-safe. */
  synchronized void stop() {
    if (task != null) {
      task.complete(true);
    }
  }

  /** Returns true if the ownership has ended. Thread-safe. */
  boolean stopIfClosed() {
    boolean isClosed = scope.isClosed();
    if (isClosed) {
      stop();
    }
    return isClosed;
  }

  /** Thread-safe. */
  SnapshotTrigger getTrigger() {
    return trigger;
  }

  /** Thread-safe. */
  synchronized boolean isIdle() {
    return task == null;
  }

  /**
   * Does nothing while a snapshot is requested, being saved or about to be retried. Thread-safe.
   */
  synchronized void requestSnapshot() {
    if (task == null && !scope.isClosed()) {
      TaskLimiter limiter = isStateSmall ? host.smallSnapshotLimiter : host.snapshotLimiter;
      task = limiter.submitTask(() -> scope.execute(this::saveSnapshot));
    }
  }

  /** Counts the records that were applied, and requests a snapshot at the interval. */
  void checkThreshold() {
    isStateSmall = stateOffsetBytes + replica.getAppliedBytes() <= MAX_SMALL_STATE_BYTES;
    trigger.setUnsavedBytes(replica.getAppliedBytes() - savedBytes);
    if (trigger.hasReachedInterval()) {
      requestSnapshot();
    }
  }

  private void saveSnapshot() {
    Snapshot snapshot;
    isWriting = true;
    try {
      snapshot = replica.createSnapshot(writer);
    } catch (Throwable thrown) {
      if (scope.isClosed()) {
        throw thrown;
      }
      // Writing leaves the state intact, and every other member would fail in the same way.
      reportSnapshotFailure(thrown);
      scheduleRetry(
          thrown instanceof OutOfMemoryError ? OUT_OF_MEMORY_RETRY_DELAY_NANOS : RETRY_DELAY_NANOS);
      return;
    } finally {
      isWriting = false;
    }
    host.timedOutSnapshotLogs.remove(writer.getName());
    trigger.setSnapshotBytes(snapshot.state().length);
    long endSequence = snapshot.endSequence();
    long appliedBytes = replica.getAppliedBytes();
    stateOffsetBytes = snapshot.state().length - appliedBytes;
    scope.handleResult(
        host.saveSnapshot(writer.getName(), snapshot),
        isStored -> finishSave(endSequence, appliedBytes, isStored),
        this::handleSaveFailure);
  }

  private void finishSave(long endSequence, long appliedBytes, boolean isStored) {
    if (!isStored) {
      handleSaveFailure(
          new IllegalStateException(
              "The store has kept another snapshot, of a successor or of records that the log has lost: endSequence="
                  + endSequence));
      return;
    }
    host.snapshotCount.increment();
    savedBytes = appliedBytes;
    trigger.setSavedEndSequence(endSequence);
    trigger.setUnsavedBytes(replica.getAppliedBytes() - savedBytes);
    scheduleTruncation(endSequence, TRUNCATION_DELAY_NANOS);
    stop();
    allowNextSnapshot();
  }

  private void handleSaveFailure(Throwable cause) {
    reportUnlessFenced(() -> reportSnapshotFailure(cause));
    scheduleRetry(RETRY_DELAY_NANOS);
  }

  /**
   * The calls of a paused process time out when it resumes, or meet its successor's snapshots. The
   * successor then truncates the log, so nothing has failed.
   */
  private void reportUnlessFenced(Runnable report) {
    scope.handleResult(
        writer.verifyOwnership(),
        verified -> report.run(),
        failure -> {
          if (!isOwnershipEnd(failure)) {
            report.run();
          }
        });
  }

  /** The worker handles these failures. */
  private static boolean isOwnershipEnd(Throwable cause) {
    return cause instanceof FencedException || cause instanceof ClosedException;
  }

  private void reportSnapshotFailure(Throwable cause) {
    LOG.error(
        "Cannot save a snapshot, so the log is not truncated: log={}", writer.getName(), cause);
    host.failures.recordFailure(Operation.SNAPSHOT, writer.getName(), cause);
  }

  private void scheduleRetry(long retryDelayNanos) {
    stop();
    scope.schedule(retryDelayNanos, this::allowNextSnapshot);
  }

  private void allowNextSnapshot() {
    synchronized (this) {
      task = null;
    }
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
    if (isOwnershipEnd(cause)) {
      return;
    }
    reportUnlessFenced(
        () -> {
          LOG.error(
              "Cannot truncate a log after its snapshot: log={} startSequence={}",
              writer.getName(),
              startSequence,
              cause);
          host.failures.recordFailure(Operation.TRUNCATION, writer.getName(), cause);
        });
    if (startSequence == trigger.getSavedEndSequence()) {
      scheduleTruncation(startSequence, RETRY_DELAY_NANOS);
    }
  }
}
