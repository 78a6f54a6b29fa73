package io.puffinwal.simulation;

import io.puffinwal.simulation.fault.Fault;
import io.puffinwal.simulation.runtime.Violation;
import java.io.PrintWriter;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of bin/simulate. */
@Command(
    name = "simulate",
    description = "Runs deterministic simulations. Exits with 1 if an invariant is violated.",
    showDefaultValues = true,
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  bin/simulate --seeds 100000",
      "  bin/simulate --trace 4711 > trace.txt",
      "  bin/simulate --scale 300 1000"
    })
public final class SimulateCommand implements Callable<Integer> {
  @Spec private CommandLine.Model.CommandSpec spec;

  @Option(names = "--first-seed", paramLabel = "SEED", description = "The first seed to run.")
  private long firstSeed;

  @Option(
      names = "--seeds",
      paramLabel = "COUNT",
      description = "How many consecutive seeds to run.")
  private long seedCount = 1000;

  @Option(names = "--threads", paramLabel = "COUNT", description = "How many seeds to run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "COUNT",
      description = "Stop after this many failed seeds.")
  private int maxFailureCount = 20;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "Inject these faults often in every seed. --coverage lists the names.")
  private Set<Fault> forcedFaults = EnumSet.noneOf(Fault.class);

  @Option(
      names = "--false-statements",
      description = "Lose records through trust-disks, and check only that no reader skips one.")
  private boolean makesFalseStatements;

  @Option(
      names = "--coverage",
      description = "List how many seeds reached each fault and rare path.")
  private boolean printsCoverage;

  @Option(
      names = "--trace",
      paramLabel = "SEED",
      description = "Run one seed and print its events.")
  private @Nullable Long traceSeed;

  @Option(
      names = "--scale",
      arity = "2",
      paramLabel = "COUNT",
      description = "Measure the traffic of a cluster with these numbers of nodes and of writers.")
  private int @Nullable [] scaleCounts;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean isHelpRequested;

  public static void main(String[] args) {
    System.exit(new CommandLine(new SimulateCommand()).execute(args));
  }

  @Override
  public Integer call() {
    PrintWriter out = spec.commandLine().getOut();
    if (traceSeed != null) {
      return traceSeed(traceSeed, out);
    }
    if (scaleCounts != null) {
      runScale(scaleCounts[0], scaleCounts[1], out);
      return 0;
    }
    if (seedCount < 1 || threadCount < 1 || maxFailureCount < 1) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "--seeds, --threads and --max-failures must be at least 1: values=%d, %d, %d"
              .formatted(seedCount, threadCount, maxFailureCount));
    }
    long startNanos = System.nanoTime();
    SeedSummary summary =
        SeedRunner.runSeeds(
            firstSeed,
            seedCount,
            seed -> runSeed(seed, null),
            threadCount,
            maxFailureCount,
            report -> {
              Violation violation = report.violation();
              if (violation != null) {
                out.println("seed=" + report.seed() + " " + violation.getMessage());
              }
            });
    if (printsCoverage) {
      summary.printCoverage(out);
    }
    out.printf(
        "%s elapsedSeconds=%.1f%n",
        makesFalseStatements ? summary.formatTotals() : summary,
        (System.nanoTime() - startNanos) / 1e9);
    return summary.getFailureCount() == 0 ? 0 : 1;
  }

  private Simulation.Report runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return makesFalseStatements
        ? Simulation.runFalseStatements(seed, traceOutput)
        : Simulation.runSeed(seed, forcedFaults, traceOutput);
  }

  private void runScale(int nodeCount, int writerCount, PrintWriter out) {
    if (nodeCount < 6 || nodeCount % 3 != 0 || writerCount < 3) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "--scale needs a multiple of 3 of at least 6 nodes, and at least 3 writers: values=%d, %d"
              .formatted(nodeCount, writerCount));
    }
    new ScaleRun(firstSeed, nodeCount / 3, out, spec.commandLine().getErr()).runPhases(writerCount);
  }

  private int traceSeed(long seed, PrintWriter out) {
    Simulation.Report report = runSeed(seed, line -> out.print(line + "\n"));
    Violation violation = report.violation();
    if (violation != null) {
      Throwable cause = violation.getCause();
      if (cause != null) {
        cause.printStackTrace(out);
      }
      out.println(violation.getMessage());
    }
    out.printf("seed=%d eventCount=%d digest=%016x%n", seed, report.eventCount(), report.digest());
    return violation == null ? 0 : 1;
  }
}
