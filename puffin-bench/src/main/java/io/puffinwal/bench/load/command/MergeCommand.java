package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.result.MergedResults;
import io.puffinwal.bench.load.result.Summary;
import io.puffinwal.bench.load.result.SummaryCalculator;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bench merge}. */
@Command(
    name = "merge",
    description =
        "Merges the result files of one run, and checks each takeover against the previous owner's acknowledgements.",
    footer = "%nExample:%n  puffin bench merge results/ --html report.html")
public final class MergeCommand implements Callable<Integer> {
  @Mixin private OutputOptions output;

  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description = "Result files, or directories to search for them.")
  private List<Path> paths;

  @Option(
      names = "--html",
      paramLabel = "FILE",
      description = "Writes a page that plots latency over time.")
  private @Nullable Path htmlFile;

  @Option(
      names = "--phase-start",
      split = ",",
      paramLabel = "SECOND",
      description = "Reports the intervals between these seconds separately.")
  private List<Integer> phaseStartSeconds = new ArrayList<>();

  @Option(names = "--seconds", description = "Reports every second, with its slowest stage.")
  private boolean includesSeconds;

  @Override
  public Integer call() {
    try {
      var results = new MergedResults();
      results.readNewLines(paths);
      if (results.isEmpty()) {
        throw new CommandException("No result file (process-N.jsonl) found in " + paths);
      }
      Summary summary =
          SummaryCalculator.calculateSummary(results, phaseStartSeconds, includesSeconds);
      SummaryPrinter.printSummary(summary, results, htmlFile, output);
      return summary.isVerified() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    } catch (IOException exception) {
      throw SummaryPrinter.convertException(exception);
    }
  }
}
