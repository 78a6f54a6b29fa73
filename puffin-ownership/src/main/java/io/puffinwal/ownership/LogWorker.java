package io.puffinwal.ownership;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.ownership.GroupFailure.Operation;
import io.puffinwal.ownership.internal.group.Worker;
import io.puffinwal.ownership.internal.io.SerialExecutor;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one {@link LogState}: standby, takeover, serving and release. It runs on the
 * log's serial executor. Only {@link #end} also runs elsewhere, so that a blocked callback cannot
 * keep the log.
 */
final class LogWorker<S extends LogState> implements Worker {
  private static final Logger LOG = LoggerFactory.getLogger(LogWorker.class);

  /** How long a closed worker waits for the outcomes of its appends. */
  private static final long DRAIN_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final LogHost<S> host;
  private final String logName;
  private final Listener listener;
  private final SerialExecutor serial;
  private final TaskScope scope;
  private final LogFollower<S> follower;
  private final double snapshotPhase;
  private final AtomicBoolean hasEnded = new AtomicBoolean();
  private volatile @Nullable CompletableFuture<Boolean> standbyTask;
  private volatile @Nullable LogWriter writer;
  private volatile @Nullable ServedLog<S> servedLog;
  private volatile @Nullable SnapshotScheduler<S> snapshots;

  LogWorker(LogHost<S> host, String logName, Listener listener) {
    this.host = host;
    this.logName = logName;
    this.listener = listener;
    serial = new SerialExecutor(host.settings.executors().callbacks(), this::handleFailure);
    scope = new TaskScope(host.loop, serial);
    follower = new LogFollower<>(host, logName, serial, scope, this::handleWriterFailure);
    snapshotPhase = host.loop.getRandom().nextDouble();
  }

  @Override
  public void startStandby() {
    CompletableFuture<Boolean> previousTask = standbyTask;
    if (previousTask != null && !previousTask.isDone()) {
      return;
    }
    scope.execute(follower::suspendTail);
    standbyTask =
        host.standbyPacer.submitBuild(
            () -> scope.execute(() -> follower.catchUp(this::handleStandbyBuilt)));
  }

  @Override
  public void catchUp() {
    startCatchUp(readBytes -> listener.handleCaughtUp());
  }

  /** A member receives about four logs at a time, so the delay of the report limits its rate. */
  @Override
  public void catchUpAtLimitedRate() {
    startCatchUp(
        readBytes ->
            scope.schedule(StandbyPacer.computeHoldNanos(readBytes), listener::handleCaughtUp));
  }

  private void startCatchUp(LongConsumer onCaughtUp) {
    finishStandbyTask();
    scope.execute(
        () -> {
          follower.setSuccessor(true);
          long initialBytes = follower.getReadBytes();
          follower.catchUp(() -> onCaughtUp.accept(follower.getReadBytes() - initialBytes));
        });
  }

  @Override
  public void cancelCatchUp() {
    scope.execute(() -> follower.setSuccessor(false));
  }

  @Override
  public void acquire(long token) {
    finishStandbyTask();
    scope.execute(
        () -> {
          scope.handleOpen(
              host.client.openWriter(logName, token), this::handleOpen, this::handleWriterFailure);
          follower.prepareReplay();
        });
  }

  @Override
  public void release() {
    ServedLog<S> served = servedLog;
    if (served != null) {
      served.drain(
          () -> {
            stopServing(served);
            end(listener::handleReleased);
          });
    }
  }

  /** A fenced writer learns the outcomes of its appends, but only while it is open. */
  @Override
  public void close() {
    if (servedLog == null) {
      end(() -> {});
    } else if (!hasEnded.get()) {
      release();
      host.loop.schedule(DRAIN_TIMEOUT_NANOS, () -> end(() -> {}));
    }
  }

  /** Abandons the state if its tasks have made no progress during {@code maxCheckCount} calls. */
  void checkProgress(int maxCheckCount) {
    Executor executor = host.settings.executors().abandonedCalls();
    if (serial.countStalledChecks() == maxCheckCount) {
      abandonState(executor);
      return;
    }
    ServedLog<S> served = servedLog;
    if (served != null) {
      served.expireRequests(maxCheckCount, executor);
    }
  }

  private void abandonState(Executor executor) {
    var timeout =
        new TimeoutException(
            "A callback has blocked, or the callback executor has no thread: log=%s callbackTimeout=%s"
                .formatted(logName, host.settings.callbackTimeout()));
    SnapshotScheduler<S> scheduler = snapshots;
    if (scheduler != null) {
      scheduler.handleCallbackTimeout(timeout);
    }
    handleFailure(timeout);
    ServedLog<S> served = servedLog;
    if (served != null) {
      served.abandonCalls(executor);
    }
    if (serial.interruptTask()) {
      host.blockedCallbacks.addCall(logName);
      // This task follows the state's last callback.
      serial.execute(() -> host.blockedCallbacks.removeCall(logName));
    }
    host.removeWorker(this);
  }

  private void handleOpen(LogWriter openedWriter) {
    writer = openedWriter;
    if (hasEnded.get()) {
      openedWriter.close();
    }
    scope.handleResult(
        openedWriter.waitForTermination(), this::handleWriterFailure, this::handleWriterFailure);
    follower.finishReplay(openedWriter, replica -> startServing(openedWriter, replica));
  }

  private void startServing(LogWriter openedWriter, LogReplica<S> replica) {
    var scheduler = new SnapshotScheduler<>(host, scope, openedWriter, replica, snapshotPhase);
    snapshots = scheduler;
    ServedLog<S> served =
        new ServedLog<>(openedWriter, replica, serial, scope, scheduler::checkThreshold);
    synchronized (this) {
      // The entry may already be that of the log's next worker.
      if (hasEnded.get()) {
        return;
      }
      // Requests that startServing causes wait for this task, and must not be refused.
      host.servedLogByName.put(logName, served);
      servedLog = served;
    }
    served.startState();
    host.takeoverCount.increment();
    listener.handleServing();
    scheduler.start();
  }

  private void stopServing(ServedLog<S> served) {
    host.servedLogByName.remove(logName, served);
    served.stopState();
  }

  private void handleWriterFailure(Throwable cause) {
    if (cause instanceof FencedException fenced) {
      end(() -> listener.handleFenced(fenced.getFencingEpoch()));
    } else {
      handleFailure(cause);
    }
  }

  private void handleFailure(Throwable cause) {
    if (hasEnded.get()) {
      LOG.warn("A callback of a discarded state has failed: log={}", logName, cause);
    }
    end(
        () -> {
          host.failures.recordFailure(
              servedLog == null ? Operation.LOAD : Operation.SERVING, logName, cause);
          listener.handleFailure(cause);
        });
  }

  /** Stops everything but the last callbacks. Only the first call runs {@code report}. */
  private void end(Runnable report) {
    synchronized (this) {
      if (hasEnded.getAndSet(true)) {
        return;
      }
    }
    scope.close();
    serial.abortCallbacks();
    follower.stop();
    finishStandbyTask();
    ServedLog<S> blockedLog = servedLog;
    if (blockedLog != null) {
      host.servedLogByName.remove(logName, blockedLog);
    }
    LogWriter openedWriter = writer;
    if (openedWriter != null) {
      openedWriter.close();
    }
    serial.execute(
        () -> {
          SnapshotScheduler<S> scheduler = snapshots;
          if (scheduler != null) {
            scheduler.stop();
          }
          ServedLog<S> served = servedLog;
          if (served != null) {
            stopServing(served);
          }
        });
    serial.execute(follower::closeReplica);
    serial.execute(() -> host.removeWorker(this));
    report.run();
  }

  private void handleStandbyBuilt() {
    host.standbyPacer.finishBuild(requireNonNull(standbyTask), follower.getReadBytes());
  }

  private void finishStandbyTask() {
    CompletableFuture<Boolean> task = standbyTask;
    if (task != null) {
      task.complete(true);
    }
  }
}
