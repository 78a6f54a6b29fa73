package io.puffinwal.bench.history.command;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.HistoryReader;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.bench.history.check.CheckReport;
import io.puffinwal.bench.history.check.HistoryChecker;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.ReadOnlyCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code verify check} subcommand. */
@Command(
    name = "check",
    description = {
      "Check a history against the guarantees. Needs no cluster.",
      "Fails on any violation, and on a history that lacks some kind of outcome."
    },
    footer = {"%nExample:", "  puffin verify check --history history --clock-error 100ms"})
public final class CheckCommand implements Callable<Integer>, ReadOnlyCommand {
  @Mixin private OutputOptions outputOptions;

  @Option(
      names = "--history",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Holds all .jsonl or .jsonl.gz files of one run, at any depth.")
  private Path historyDirectory;

  @Option(
      names = "--clock-error",
      defaultValue = "100ms",
      paramLabel = "DURATION",
      description = "Greatest difference between two recorders' clocks. Default: ${DEFAULT-VALUE}.")
  private Duration clockError;

  @Option(
      names = "--quorum-lost",
      paramLabel = "START/END",
      description = "An interval without a reachable majority: nothing may succeed. Repeatable.")
  private List<String> quorumLostIntervals = new ArrayList<>();

  @Option(
      names = "--stable",
      paramLabel = "START/END",
      description = "An interval without faults: no write may time out. Repeatable.")
  private List<String> stableIntervals = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    List<HistoryEntry> entries = new ArrayList<>();
    quorumLostIntervals.forEach(text -> entries.add(parseInterval(text, new Event.QuorumLost())));
    stableIntervals.forEach(text -> entries.add(parseInterval(text, new Event.ClusterStable())));
    entries.addAll(HistoryReader.readDirectory(historyDirectory));
    CheckReport report = HistoryChecker.checkHistory(entries, clockError);
    outputOptions.printResult(report, () -> report);
    return report.passed() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private static HistoryEntry parseInterval(String text, Event event) {
    String[] bounds = text.split("/", -1);
    try {
      long startMicros = HistoryWriter.convertToMicros(Instant.parse(bounds[0]));
      long endMicros = HistoryWriter.convertToMicros(Instant.parse(bounds[bounds.length - 1]));
      if (bounds.length == 2 && startMicros < endMicros) {
        return new HistoryEntry(
            "operator", HistoryEntry.NO_LOG, startMicros, endMicros - startMicros, event);
      }
    } catch (DateTimeParseException exception) {
      throw createIntervalError(text);
    }
    throw createIntervalError(text);
  }

  private static CommandException createIntervalError(String text) {
    return new CommandException(
        ExitCodes.USAGE,
        "Invalid interval '%s'. Expected two increasing times, such as %s."
            .formatted(text, "2027-01-06T08:00:00Z/2027-01-06T08:00:20.5Z"));
  }
}
