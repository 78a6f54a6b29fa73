package io.puffinwal.cli.backup;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Prints a line to stderr every few seconds, until it is closed. */
final class ProgressPrinter implements AutoCloseable {
  private static final long PERIOD_SECONDS = 5;

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  /** {@code formatLine} returns an empty string while there is nothing to report. */
  ProgressPrinter(Supplier<String> formatLine) {
    var _ =
        executor.scheduleAtFixedRate(
            () -> formatLine.get().lines().forEach(System.err::println),
            PERIOD_SECONDS,
            PERIOD_SECONDS,
            TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    executor.close();
  }
}
