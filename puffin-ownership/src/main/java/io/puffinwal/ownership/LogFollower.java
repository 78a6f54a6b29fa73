package io.puffinwal.ownership;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.internal.io.PageSubscriber;
import io.puffinwal.ownership.internal.io.SerialExecutor;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds the replica of a log from its snapshot and its records: by a tail while another process
 * owns the log, and then by a replay up to the settled end. Confined to the log's serial executor.
 */
final class LogFollower<S extends LogState> {
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(10);

  private final LogHost<S> host;
  private final String logName;
  private final SerialExecutor serial;
  private final TaskScope scope;
  private final Consumer<Throwable> onFailure;
  private @Nullable LogReplica<S> replica;

  /** True from the call of the store until the creation of the replica. */
  private boolean isLoading;

  /** True while the default store reads the snapshot from the cluster. */
  private boolean isReadingSnapshot;

  private volatile @Nullable CompletableFuture<Boolean> loadTask;

  /** Identifies the latest {@link #watchReads}, which replaces the earlier ones. */
  private long watchCount;

  /** The truncation point that made the snapshot be loaded again, or 0. */
  private long requiredSequence;

  private volatile @Nullable PageSubscriber stream;
  private boolean needsTail = true;
  private boolean isSuccessor;
  private @Nullable LogWriter writer;
  private @Nullable Consumer<LogReplica<S>> onReplayed;
  private @Nullable Runnable onCaughtUp;
  private long catchUpSequence;
  private long readBytes;

  LogFollower(
      LogHost<S> host,
      String logName,
      SerialExecutor serial,
      TaskScope parent,
      Consumer<Throwable> onFailure) {
    this.host = host;
    this.logName = logName;
    this.serial = serial;
    this.onFailure = onFailure;
    scope = parent.createChild();
  }

  /** Runs {@code callback} once every record that is committed now has been applied. */
  void catchUp(Runnable callback) {
    advance();
    Consumer<Long> onEnd =
        endSequence -> {
          Runnable previous = onCaughtUp;
          onCaughtUp =
              previous == null
                  ? callback
                  : () -> {
                    previous.run();
                    callback.run();
                  };
          catchUpSequence = endSequence;
          advance();
        };
    scope.handleResult(
        host.client.openReader(logName).getRange(),
        range -> onEnd.accept(range.endSequenceExclusive()),
        failure -> {
          if (failure instanceof LogNotFoundException) {
            onEnd.accept(0L);
          } else {
            retryIfUnavailable(failure, () -> catchUp(callback));
          }
        });
  }

  /**
   * Only a successor's tail receives each record at once, so that its handover need not read the
   * last ones. A failover starts later than a coalesced push.
   */
  void setSuccessor(boolean newIsSuccessor) {
    boolean needsRestart = isSuccessor != newIsSuccessor && stream != null && needsTail;
    isSuccessor = newIsSuccessor;
    if (needsRestart) {
      cancelStream();
      advance();
    }
  }

  /** Loads the snapshot, unless that has started, while the caller opens the log. */
  void prepareReplay() {
    needsTail = false;
    advance();
  }

  /** Passes the replica to {@code callback} when it has reached the settled end of the writer. */
  void finishReplay(LogWriter openedWriter, Consumer<LogReplica<S>> callback) {
    cancelStream();
    writer = openedWriter;
    onReplayed = callback;
    watchReads();
    advance();
  }

  /** Keeps the replica, and reads no records until the next {@link #catchUp} or replay. */
  void suspendTail() {
    cancelStream();
    readBytes = 0;
  }

  /** Returns the size of the snapshots and records that were read since {@link #suspendTail}. */
  long getReadBytes() {
    return readBytes;
  }

  /** Stops reading. Thread-safe. */
  void stop() {
    scope.close();
    cancelStream();
    finishLoadTask();
  }

  void closeReplica() {
    LogReplica<S> closed = replica;
    replica = null;
    if (closed != null) {
      serial.invokeCallback(closed.getState()::close);
    }
  }

  private void advance() {
    if (replica == null) {
      loadSnapshot();
      return;
    }
    long nextSequence = replica.getNextSequence();
    if (onCaughtUp != null && nextSequence >= catchUpSequence) {
      onCaughtUp.run();
      onCaughtUp = null;
    }
    if (writer != null && !replica.isSettledBy(writer)) {
      explainUnsettledRecords(writer, nextSequence);
    } else if (writer != null && nextSequence == writer.getSettledEndSequence()) {
      stop();
      requireNonNull(onReplayed).accept(replica);
    } else if (stream == null && (writer != null || needsTail)) {
      PageSubscriber subscriber =
          new PageSubscriber(scope, this::applyPage, this::handleStreamFailure);
      stream = subscriber;
      (writer == null ? tailRecords(nextSequence) : writer.replayRecords(nextSequence))
          .subscribe(subscriber);
      if (scope.isClosed()) {
        subscriber.cancel();
      }
      watchReads();
    }
  }

  private Flow.Publisher<List<LogRecord>> tailRecords(long startSequence) {
    LogReader reader = host.client.openReader(logName);
    return isSuccessor
        ? reader.tailRecords(startSequence)
        : reader.tailCoalescedRecords(startSequence);
  }

  /**
   * The client's timeout starts only in a read's turn, so a process that can read nothing would
   * spend one timeout on each of its logs. Each read restarts this timeout, so that it includes
   * neither a custom store nor the application's load.
   */
  private void watchReads() {
    if (writer == null) {
      return;
    }
    long watchId = ++watchCount;
    long pageCount = host.countReadPages();
    scope.schedule(
        REPLAY_TIMEOUT.toNanos(),
        () -> {
          if (watchId != watchCount || (stream == null && !isReadingSnapshot)) {
            return;
          }
          if (host.countReadPages() > pageCount) {
            watchReads();
          } else {
            onFailure.accept(
                new UnavailableException(
                    "No takeover of this member has received a record: log=%s timeout=%s"
                        .formatted(logName, REPLAY_TIMEOUT)));
          }
        });
  }

  /** Only a later owner, or another history of the log, has records that are not settled. */
  private void explainUnsettledRecords(LogWriter openedWriter, long nextSequence) {
    scope.handleResult(
        openedWriter.verifyOwnership(),
        verified ->
            onFailure.accept(
                new IllegalStateException(
                    ("Snapshot or standby is ahead of its log, or has records that the log has lost:"
                            + " log=%s stateEndSequence=%d logEndSequence=%d. If the error repeats,"
                            + " restore the log and its snapshot from the same time.")
                        .formatted(logName, nextSequence, openedWriter.getSettledEndSequence()))),
        failure -> retryIfUnavailable(failure, this::advance));
  }

  private void loadSnapshot() {
    if (isLoading) {
      return;
    }
    host.blockedCallbacks.checkLog(logName);
    isLoading = true;
    isReadingSnapshot = host.settings.snapshotStore() instanceof LogSnapshotStore;
    watchReads();
    scope.handleResult(
        host.loadSnapshot(logName),
        this::submitLoadTask,
        failure -> {
          isLoading = false;
          isReadingSnapshot = false;
          retryIfUnavailable(failure, this::advance);
        });
  }

  private void submitLoadTask(Optional<Snapshot> snapshot) {
    isReadingSnapshot = false;
    loadTask = host.loadLimiter.submitTask(() -> scope.execute(() -> createReplica(snapshot)));
    if (scope.isClosed()) {
      finishLoadTask();
    }
  }

  private void finishLoadTask() {
    CompletableFuture<Boolean> task = loadTask;
    if (task != null) {
      task.complete(true);
    }
  }

  private void createReplica(Optional<Snapshot> snapshot) {
    isLoading = false;
    long endSequence = snapshot.map(Snapshot::endSequence).orElse(0L);
    if (endSequence < requiredSequence) {
      throw new IllegalStateException(
          ("Log is truncated beyond its snapshot: log=%s startSequence=%d snapshotEndSequence=%d."
                  + " Restore the snapshot, or save one with SnapshotStore.saveSnapshot.")
              .formatted(logName, requiredSequence, endSequence));
    }
    // A state that the factory returns after the worker's end is closed too.
    serial.invokeCallback(
        () ->
            replica =
                new LogReplica<>(
                    requireNonNull(
                        host.settings.stateFactory().apply(logName), "stateFactory returned null"),
                    serial));
    LogReplica<S> created = requireNonNull(replica);
    snapshot.ifPresent(created::loadSnapshot);
    finishLoadTask();
    readBytes += created.getSnapshotBytes();
    advance();
  }

  private void applyPage(List<LogRecord> page) {
    if (writer != null) {
      host.replayedPageCount.increment();
    }
    LogReplica<S> current = requireNonNull(replica);
    long appliedBytes = current.getAppliedBytes();
    current.applyPage(page);
    readBytes += current.getAppliedBytes() - appliedBytes;
    advance();
  }

  private void handleStreamFailure(Throwable failure) {
    cancelStream();
    if (failure instanceof TruncatedException truncated) {
      // An owner truncates only after its snapshot is durable.
      requiredSequence = truncated.getStartSequence();
      closeReplica();
      advance();
    } else if (failure instanceof LogNotFoundException && writer == null) {
      scope.schedule(RETRY_DELAY_NANOS, this::advance);
    } else {
      retryIfUnavailable(failure, this::advance);
    }
  }

  /** A takeover fails instead, because the cause may be this process's own network. */
  private void retryIfUnavailable(Throwable failure, Runnable retry) {
    if (failure instanceof UnavailableException && needsTail) {
      scope.schedule(RETRY_DELAY_NANOS, retry);
    } else {
      onFailure.accept(failure);
    }
  }

  private void cancelStream() {
    PageSubscriber cancelled = stream;
    stream = null;
    if (cancelled != null) {
      cancelled.cancel();
    }
  }
}
