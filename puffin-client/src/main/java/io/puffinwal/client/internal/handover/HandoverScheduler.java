package io.puffinwal.client.internal.handover;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/** Paces one call of {@code handOverLogs}. Thread-safe. */
public final class HandoverScheduler {
  /** More move the logs sooner, but each one pauses longer. See journal/planned-handover.md. */
  static final int CONCURRENT_HANDOVER_COUNT = 16;

  private final Function<String, ? extends CompletionStage<?>> releaseLog;

  /** Completes when a release has failed or timed out, which starts all remaining turns. */
  private final CompletableFuture<Boolean> ownerLoss = new CompletableFuture<>();

  public HandoverScheduler(Function<String, ? extends CompletionStage<?>> releaseLog) {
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
              .thenCompose(LogStandby::waitForCatchUp)
              .thenCompose(caughtUp -> releaseAndTakeOver(standby))
              .whenComplete((writer, failure) -> standby.close()));
    }
    return handovers.stream().map(WriterFutures::forwardWriter).toList();
  }

  private CompletableFuture<LogWriter> releaseAndTakeOver(LogStandby standby) {
    // An exception from releaseLog fails this future.
    CompletableFuture<?> release =
        CompletableFuture.completedFuture(standby.getName())
            .thenCompose(name -> releaseLog.apply(name).thenApply(released -> true));
    return standby
        .takeOverLog(release)
        .whenComplete(
            (writer, failure) -> {
              if (failure == null && (!release.isDone() || release.isCompletedExceptionally())) {
                ownerLoss.complete(true);
              }
            });
  }
}
