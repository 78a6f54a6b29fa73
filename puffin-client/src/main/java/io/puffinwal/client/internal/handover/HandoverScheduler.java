package io.puffinwal.client.internal.handover;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.internal.writer.PendingRelease;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Paces one call of {@code handOverLogs}. Thread-safe. */
public final class HandoverScheduler {
  /** More move the logs sooner, but each one pauses longer. See journal/planned-handover.md. */
  static final int CONCURRENT_HANDOVER_COUNT = 16;

  /** A dead owner fails all concurrent releases, and a live one rarely this many in a row. */
  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 3;

  private final Function<String, ? extends CompletionStage<?>> releaseLog;
  private final Executor executor;
  private final ReleaseQueue releases;

  /** Completes when a release has failed or timed out, which starts all remaining turns. */
  private final CompletableFuture<Boolean> firstFailure = new CompletableFuture<>();

  /** Completes when no takeover may wait for {@link #releases} any longer. */
  private final CompletableFuture<Boolean> ownerLoss = new CompletableFuture<>();

  /**
   * {@code executor} calls {@code releaseLog}, and starts the remaining turns after a release has
   * failed or timed out. If tasks may block, it must not serialize them.
   */
  public HandoverScheduler(
      Function<String, ? extends CompletionStage<?>> releaseLog, Executor executor) {
    this.executor = executor;
    releases = new ReleaseQueue(executor, CONCURRENT_HANDOVER_COUNT);
    this.releaseLog = requireNonNull(releaseLog);
  }

  /** Returns the future of each standby's writer. */
  public List<CompletableFuture<LogWriter>> scheduleHandovers(List<? extends LogStandby> standbys) {
    List<CompletableFuture<LogWriter>> handovers = new ArrayList<>();
    for (LogStandby standby : List.copyOf(standbys)) {
      int predecessorIndex = handovers.size() - CONCURRENT_HANDOVER_COUNT;
      CompletableFuture<Boolean> turn =
          predecessorIndex < 0
              ? CompletableFuture.completedFuture(true)
              : handovers.get(predecessorIndex).handle((writer, failure) -> true);
      handovers.add(
          turn.applyToEither(firstFailure, started -> standby)
              .thenCompose(HandoverScheduler::catchUpOrClose)
              .thenCompose(caughtUp -> releaseAndTakeOver(standby))
              .whenComplete((writer, failure) -> standby.close()));
    }
    return handovers.stream().map(WriterFutures::forwardWriter).toList();
  }

  /** Fails only after the last handler call, so that the standby's next sequence is final. */
  private static CompletableFuture<Void> catchUpOrClose(LogStandby standby) {
    return standby
        .waitForCatchUp()
        .exceptionallyCompose(
            failure -> {
              standby.close();
              return standby
                  .waitForCatchUp()
                  .handle((caughtUp, closeCause) -> true)
                  .thenCompose(stopped -> CompletableFuture.failedFuture(failure));
            });
  }

  /**
   * One task starts the takeover, whose timeout then covers a blocking release but not the wait for
   * the executor, and then requests the release. After {@link #ownerLoss} the takeover starts at
   * once, and a release that times out in its queue is never requested.
   */
  private CompletableFuture<LogWriter> releaseAndTakeOver(LogStandby standby) {
    boolean isLate = firstFailure.isDone();
    var releaseRequest = new CompletableFuture<String>();
    // An exception from releaseLog counts as a failed release.
    CompletableFuture<Boolean> response =
        releaseRequest.thenCompose(name -> releaseLog.apply(name).thenApply(released -> true));
    PendingRelease release = PendingRelease.wrapStage(response);
    var taskStart = new CompletableFuture<PendingRelease>();
    CompletableFuture<LogWriter> takeover = taskStart.thenCompose(standby::takeOverLog);
    var task =
        new ReleaseQueue.Task(
            () -> {
              taskStart.complete(release);
              if (takeover.isCompletedExceptionally() || release.isAborted()) {
                // No open fences now, and the owner must not be presumed dead.
                release.complete(true);
              } else if (!release.isDone()) {
                releaseRequest.complete(standby.getName());
              }
            },
            isLate);
    // A call that outlasts its release or its takeover may block the queue for ever.
    BooleanSupplier isCallPending = () -> releaseRequest.isDone() && !response.isDone();
    var unused =
        release.thenAccept(
            isReleased -> {
              if (releaseRequest.isDone()
                  && releases.recordResult(isReleased) >= MAX_CONSECUTIVE_FAILURE_COUNT) {
                signalEvent(ownerLoss);
              }
              if (!isReleased) {
                signalEvent(firstFailure);
                if (isCallPending.getAsBoolean() && (releases.markOverdue(task) || isLate)) {
                  signalEvent(ownerLoss);
                }
              }
            });
    unused = ownerLoss.thenRun(() -> taskStart.complete(release));
    var unusedResult =
        takeover.whenComplete(
            (writer, failure) -> {
              // A standby's own failure says nothing about the owner.
              if (failure != null && isCallPending.getAsBoolean()) {
                if (releases.markOverdue(task)) {
                  signalEvent(ownerLoss);
                }
                releases.exemptFromLateLimit(task);
              }
            });
    releases.addTask(task);
    return takeover;
  }

  private void signalEvent(CompletableFuture<Boolean> event) {
    if (!event.isDone()) {
      executor.execute(() -> event.complete(true));
    }
  }
}
