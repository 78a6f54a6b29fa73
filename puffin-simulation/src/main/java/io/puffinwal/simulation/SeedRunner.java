package io.puffinwal.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Runs a range of seeds on several threads. */
public final class SeedRunner {
  private SeedRunner() {}

  /**
   * Runs the seeds in [firstSeed, firstSeed + seedCount) in ascending order of their start, and
   * starts no further one after {@code maxFailureCount} failures.
   */
  public static SeedSummary runSeeds(
      long firstSeed,
      long seedCount,
      LongFunction<Simulation.Report> runSeed,
      int threadCount,
      int maxFailureCount,
      Consumer<Simulation.Report> listener) {
    SeedSummary summary = new SeedSummary();
    AtomicLong nextIndex = new AtomicLong();
    Runnable worker =
        () -> {
          while (summary.getFailureCount() < maxFailureCount) {
            long index = nextIndex.getAndIncrement();
            if (index >= seedCount) {
              return;
            }
            Simulation.Report report = runSeed.apply(firstSeed + index);
            summary.addReport(report);
            listener.accept(report);
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      IntStream.range(0, threadCount)
          .mapToObj(index -> CompletableFuture.runAsync(worker, executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return summary;
  }
}
