package io.puffinwal.bench.history.record;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs the writers, readers and consumers of one recorder process. Recorders need no coordination.
 */
public final class HistoryRecorder {
  /**
   * The load of one recorder.
   *
   * @param recordsPerSecond an upper bound: a writer that waits does not catch up afterwards
   */
  public record Workload(
      int writerCount, int readerCount, int recordsPerSecond, Duration duration, long seed) {}

  private interface Step {
    void runStep() throws InterruptedException;
  }

  private HistoryRecorder() {}

  /**
   * Runs {@code workload} on {@code logs}.
   *
   * @throws ExecutionException if a worker fails, for example because the history's disk is full
   */
  public static void recordHistory(LogSet logs, Workload workload)
      throws InterruptedException, ExecutionException {
    var random = new SplittableRandom(workload.seed());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        CompletionService<Void> workers = new ExecutorCompletionService<>(executor);
        var consumerWorker = new ConsumerWorker(logs, new SplittableRandom(~workload.seed()));
        if (!logs.getConsumers().isEmpty()) {
          startWorker(workers, consumerWorker::runInstance);
        }
        var callbackCount = new AtomicLong();
        double writerRate = (double) workload.recordsPerSecond() / workload.writerCount();
        for (int index = 0; index < workload.writerCount(); index++) {
          startWorker(
              workers,
              new WriterWorker(
                      logs,
                      writerRate,
                      random.split(),
                      callbackCount,
                      consumerWorker::areConsumersRegistered)
                  ::runOwnership);
        }
        for (int index = 0; index < workload.readerCount(); index++) {
          startWorker(workers, new ReaderWorker(logs, random.split())::runRead);
        }
        Future<Void> failedWorker =
            workers.poll(workload.duration().toMillis(), TimeUnit.MILLISECONDS);
        if (failedWorker != null) {
          failedWorker.get();
        }
      } finally {
        executor.shutdownNow();
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The completion service returns the future.
  private static void startWorker(CompletionService<Void> workers, Step step) {
    workers.submit(
        () -> {
          while (!Thread.interrupted()) {
            step.runStep();
          }
          return null;
        });
  }
}
