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
import java.util.function.Function;
import java.util.function.Supplier;

/** Paces one call of {@code handOverLogs}. Thread-safe. */
public final class HandoverScheduler {
  /** More move the logs sooner, but each one pauses longer. See journal/planned-handover.md. */
  static final int CONCURRENT_HANDOVER_COUNT = 16;

  private final Function<String, ? extends CompletionStage<?>> releaseLog;
  private final Supplier<Executor> queueFactory;

  /** Requests the releases after {@link #ownerLoss}, so that they block at most one thread. */
  private final Executor lateReleaseQueue;

  /** Completes when a release has failed or timed out, which starts all remaining turns. */
  private final CompletableFuture<Boolean> ownerLoss = new CompletableFuture<>();

  /**
   * The executors of {@code queueFactory} call {@code releaseLog}, and start the remaining turns
   * after a release has failed or timed out. If tasks may block, each executor must run one at a
   * time, without waiting for the others.
   */
  public HandoverScheduler(
      Function<String, ? extends CompletionStage<?>> releaseLog, Supplier<Executor> queueFactory) {
    this.queueFactory = queueFactory;
    lateReleaseQueue = queueFactory.get();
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
          turn.applyToEither(ownerLoss, started -> standby)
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
   * the executor, and then requests the release. Once the owner is presumed dead, the takeover
   * starts at once, and a release that times out in its queue is never requested.
   */
  private CompletableFuture<LogWriter> releaseAndTakeOver(LogStandby standby) {
    var releaseRequest = new CompletableFuture<String>();
    // An exception from releaseLog counts as a failed release.
    PendingRelease release =
        PendingRelease.wrapStage(
            releaseRequest.thenCompose(name -> releaseLog.apply(name).thenApply(released -> true)));
    var unused =
        release.thenAccept(
            isReleased -> {
              if (!isReleased) {
                queueFactory.get().execute(() -> ownerLoss.complete(true));
              }
            });
    var taskStart = new CompletableFuture<PendingRelease>();
    CompletableFuture<LogWriter> takeover = taskStart.thenCompose(standby::takeOverLog);
    Executor queue = queueFactory.get();
    if (ownerLoss.isDone()) {
      taskStart.complete(release);
      queue = lateReleaseQueue;
    }
    queue.execute(
        () -> {
          taskStart.complete(release);
          if (takeover.isCompletedExceptionally() || release.isAborted()) {
            // No open fences now, and the owner must not be presumed dead.
            release.complete(true);
          } else if (!release.isDone()) {
            releaseRequest.complete(standby.getName());
          }
        });
    return takeover;
  }
}
