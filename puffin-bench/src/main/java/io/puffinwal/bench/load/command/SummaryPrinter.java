package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.result.Fairness;
import io.puffinwal.bench.load.result.HtmlReport;
import io.puffinwal.bench.load.result.IntervalSummary;
import io.puffinwal.bench.load.result.MergedResults;
import io.puffinwal.bench.load.result.Percentiles;
import io.puffinwal.bench.load.result.SecondSummary;
import io.puffinwal.bench.load.result.Summary;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.Table;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints the result of a run as a table or as JSON. */
final class SummaryPrinter {
  private SummaryPrinter() {}

  static void printSummary(
      Summary summary, MergedResults results, @Nullable Path htmlFile, OutputOptions output)
      throws IOException {
    output.printResult(
        summary, () -> createLatencyTable(summary) + "\n" + createFigureTable(summary));
    if (htmlFile != null) {
      HtmlReport.writeReport(htmlFile, summary, SecondSummary.summarizeSeconds(results));
    }
  }

  /** The message of a file system exception is only a path, so its type is shown too. */
  static CommandException convertException(IOException exception) {
    return new CommandException(
        exception instanceof FileSystemException
            ? exception.toString()
            : String.valueOf(exception.getMessage()));
  }

  static Table createPercentileTable() {
    return new Table("LATENCY (ms)", "P50", "P99", "P99.9", "MAX", "COUNT");
  }

  static void addPercentiles(Table table, String name, @Nullable Percentiles values) {
    if (values != null && values.count() > 0) {
      table.addRow(
          name,
          values.p50(),
          values.p99(),
          values.p999(),
          values.max(),
          "%,d".formatted(values.count()));
    }
  }

  private static Table createLatencyTable(Summary summary) {
    Table table = createPercentileTable();
    addPercentiles(table, "append", summary.latencyMs());
    if (summary.movedLatencyMs() != null) {
      addPercentiles(table, "  unmoved logs", summary.unmovedLatencyMs());
      addPercentiles(table, "  moved logs", summary.movedLatencyMs());
    }
    if (summary.phases().size() > 1) {
      summary.phases().forEach(phase -> addInterval(table, phase));
    }
    if (summary.seconds() != null) {
      summary.seconds().forEach(second -> addInterval(table, second));
    }
    addPercentiles(table, "bulk append", summary.bulkLatencyMs());
    addPercentiles(table, "append in warm-up", summary.warmUpLatencyMs());
    addPercentiles(table, "delivery to readers", summary.deliveryLatencyMs());
    addPercentiles(table, "takeover until writable", summary.takeoverMs());
    addPercentiles(table, "  through first append", summary.takeoverFirstAppendMs());
    for (Summary.MassTakeover takeover : summary.massTakeovers()) {
      addPercentiles(
          table, "mass takeover at %d s".formatted(takeover.second()), takeover.writableMs());
      addPercentiles(table, "  through first append", takeover.firstAppendMs());
    }
    Summary.Group group = summary.group();
    if (group != null) {
      for (Summary.Failover failover : group.failovers()) {
        addPercentiles(table, "failover at %d s".formatted(failover.second()), failover.readyMs());
      }
      addPercentiles(table, "pause of a moved log", group.movePauseMs());
    }
    addPercentiles(table, "replay", summary.replayMs());
    addPercentiles(table, "generator's own delay", summary.schedulerDelayMs());
    return table;
  }

  private static void addInterval(Table table, IntervalSummary interval) {
    addPercentiles(
        table,
        "  %d to %d s%s"
            .formatted(interval.startSecond(), interval.endSecond(), formatStage(interval)),
        interval.latencyMs());
  }

  static String formatStage(IntervalSummary interval) {
    return interval.slowestStage() == null ? "" : " (" + interval.slowestStage() + ")";
  }

  private static Table createFigureTable(Summary summary) {
    var table = new Table();
    table.addRow(
        "Measured",
        "%d s, after an excluded warm-up of %d s"
            .formatted(summary.measuredSeconds(), summary.excludedWarmUpSeconds()));
    table.addRow(
        "Acknowledged",
        "%,d records/s, %s MB/s"
            .formatted(summary.ackedRecordsPerSecond(), summary.ackedMegabytesPerSecond()));
    table.addRow(
        "  in single seconds",
        "%,d to %,d records"
            .formatted(summary.minAckedRecordsPerSecond(), summary.maxAckedRecordsPerSecond()));
    Fairness fairness = summary.fairness();
    if (fairness != null) {
      table.addRow(
          "Fairness among logs",
          "Jain's index %s; share of the fair allocation: minimum %s, median %s"
              .formatted(fairness.jainIndex(), fairness.minShare(), fairness.p50Share()));
    }
    table.addRow(
        "Worst 10 s p99",
        "%s ms, from second %d"
            .formatted(summary.worstWindowP99Ms(), summary.worstWindowStartSecond()));
    IntervalSummary slowest = summary.slowestSeconds().getFirst();
    table.addRow(
        "Worst 1 s p99",
        "%s ms, in second %d%s"
            .formatted(slowest.latencyMs().p99(), slowest.startSecond(), formatStage(slowest)));
    addFigure(
        table,
        "Client CPU",
        summary.clientCpuMicrosPerRecord(),
        "us per record, generator included");
    addFigure(
        table, "  without the generator", summary.libraryCpuMicrosPerRecord(), "us per record");
    addFigure(table, "Node CPU", summary.nodeCpuMicrosPerRecord(), "us per record, all nodes");
    addFigure(
        table,
        "Node disk writes",
        summary.nodeDiskBytesPerPayloadByte(),
        "bytes per payload byte, all nodes");
    table.addRow("Opening the logs", summary.initialOpenSeconds() + " s");
    table.addRow(
        "Final check",
        "%,d records in %s s, %s MB/s"
            .formatted(
                summary.totals().get("checked_records"),
                summary.finalCheckSeconds(),
                summary.finalCheckMegabytesPerSecond()));
    table.addRow("Failed records", "%,d".formatted(summary.failedCount()));
    for (String cause : List.of("refused", "shed", "error", "timed_out")) {
      addNonzeroCount(
          table,
          "  " + cause.replace('_', ' '),
          summary.totals().getOrDefault(cause + "_records", 0L));
    }
    addNonzeroCount(table, "Fenced records", summary.fencedCount());
    addNonzeroCount(table, "Failed operations", summary.operationFailureCount());
    addNonzeroCount(table, "Unverified logs", summary.unverifiedLogCount());
    addNonzeroCount(table, "Processes without a full result", summary.unfinishedProcessCount());
    summary.failures().forEach(text -> table.addRow("", text));
    table.addRow("Violations", "%,d".formatted(summary.violationCount()));
    summary.violations().forEach(text -> table.addRow("", text));
    return table;
  }

  private static void addFigure(Table table, String name, @Nullable Double value, String unit) {
    if (value != null) {
      table.addRow(name, value + " " + unit);
    }
  }

  private static void addNonzeroCount(Table table, String name, long count) {
    if (count != 0) {
      table.addRow(name, "%,d".formatted(count));
    }
  }
}
