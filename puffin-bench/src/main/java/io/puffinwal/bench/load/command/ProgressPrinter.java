package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.result.IntervalSummary;
import io.puffinwal.bench.load.result.MergedResults;
import io.puffinwal.bench.load.result.Percentiles;
import io.puffinwal.bench.load.result.SecondSummary;
import io.puffinwal.bench.load.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Prints a line per second from the growing result files. A line shows what had been acknowledged
 * shortly after its second ended; the summary also has the records that took longer.
 */
final class ProgressPrinter implements Runnable {
  /** From the start of a second until every process has written it. */
  private static final Duration PRINT_DELAY = Duration.ofMillis(1500);

  private final List<Path> resultFiles;
  private final Workload workload;
  private final Instant startTime;
  private final PrintWriter output;

  ProgressPrinter(
      List<Path> resultFiles, Workload workload, Instant startTime, PrintWriter output) {
    this.resultFiles = resultFiles;
    this.workload = workload;
    this.startTime = startTime;
    this.output = output;
  }

  @Override
  public void run() {
    var results = new MergedResults();
    try {
      for (int second = (int) -workload.warmUp.toSeconds();
          second < workload.duration.toSeconds();
          second++) {
        Thread.sleep(
            Duration.between(Instant.now(), startTime.plusSeconds(second).plus(PRINT_DELAY)));
        results.readNewLines(resultFiles);
        output.println(
            formatSecond(SecondSummary.summarizeSecond(results, second))
                + SummaryPrinter.formatStage(
                    IntervalSummary.summarizeInterval(results, second, second + 1)));
      }
    } catch (IOException exception) {
      output.println("Cannot show progress: " + exception.getMessage());
    } catch (InterruptedException runEnded) {
      Thread.currentThread().interrupt();
    }
  }

  private static String formatSecond(SecondSummary second) {
    return "%-8s %4d s %,10d acked/s"
            .formatted(
                second.second() < 0 ? "warm-up" : "measured", second.second(), second.ackedCount())
        + formatLatency("", second.unmoved())
        + formatLatency("moved ", second.moved())
        + formatLatency("delivery ", second.delivery())
        + (second.failedCount() > 0 ? "  failed %,d".formatted(second.failedCount()) : "")
        + (second.violationCount() > 0
            ? "  VIOLATIONS %,d".formatted(second.violationCount())
            : "");
  }

  private static String formatLatency(String label, Percentiles latency) {
    return latency.count() == 0
        ? ""
        : "  | %sp50 %6.2f  p99 %7.2f  max %7.1f ms"
            .formatted(label, latency.p50(), latency.p99(), latency.max());
  }
}
