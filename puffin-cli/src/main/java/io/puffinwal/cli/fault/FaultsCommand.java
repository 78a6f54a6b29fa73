package io.puffinwal.cli.fault;

import io.puffinwal.bench.history.check.CheckReport;
import io.puffinwal.cli.local.LocalClusterSpec;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.console.UnitConverters;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code verify faults} subcommand. */
@Command(
    name = "faults",
    description = {
      "Start a cluster on this machine, inject random faults under load, and check the history.",
      "The directory keeps the history, the logs and the data afterwards."
    },
    showDefaultValues = true,
    footer = {"%nExample:", "  puffin verify faults --directory fault-run --duration 10m"})
final class FaultsCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private OutputOptions outputOptions;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "A directory that does not exist yet.")
  private Path directory;

  @Option(names = "--seed", paramLabel = "NUMBER", description = "Selects the sequence of faults.")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--duration",
      defaultValue = "2m",
      paramLabel = "DURATION",
      description = "How long to inject faults.")
  private Duration duration;

  @Option(
      names = "--stable-duration",
      defaultValue = "45s",
      paramLabel = "DURATION",
      description = "Time without faults at the end, in which no write may time out.")
  private Duration stableDuration;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      showDefaultValue = Visibility.NEVER,
      description = "Default: all of ${COMPLETION-CANDIDATES}. RENEW_CERTIFICATES needs --tls.")
  private List<FaultKind> kinds = List.of();

  @Option(names = "--zones", paramLabel = "COUNT", description = "Number of zones.")
  private int zoneCount = 3;

  @Option(names = "--nodes-per-zone", paramLabel = "COUNT", description = "Nodes in each zone.")
  private int nodesPerZone = 2;

  @Option(
      names = "--node-capacity",
      defaultValue = "1GiB",
      converter = UnitConverters.ByteSize.class,
      paramLabel = "SIZE",
      description = "Disk space of each node.")
  private long nodeCapacityBytes;

  @Option(names = "--base-port", paramLabel = "PORT", description = "0 selects free ports.")
  private int basePort;

  @Option(
      names = "--zone-rtt",
      defaultValue = "2ms",
      paramLabel = "DURATION",
      description = "Round-trip time between zones.")
  private Duration zoneRoundTrip;

  @Option(names = "--tls", description = "Use mutual TLS on all connections.")
  private boolean tls;

  @Option(names = "--logs", paramLabel = "COUNT", description = "Number of logs.")
  private int logCount = 256;

  @Option(names = "--rate", paramLabel = "COUNT", description = "Most appends per second in all.")
  private int recordsPerSecond = 30_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.exists(directory)) {
      throw new CommandException(
          ExitCodes.USAGE, "--directory " + directory + " exists. Delete it, or name another one.");
    }
    if (logCount < 1 || recordsPerSecond < 1) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--logs and --rate must be at least 1: logs=%d rate=%d"
              .formatted(logCount, recordsPerSecond));
    }
    if (!kinds.stream().allMatch(this::isApplicable)) {
      throw new CommandException(ExitCodes.USAGE, "--faults RENEW_CERTIFICATES needs --tls.");
    }
    if (kinds.isEmpty()) {
      kinds = Stream.of(FaultKind.values()).filter(this::isApplicable).toList();
    }
    LocalClusterSpec spec =
        LocalClusterSpec.createDefault()
            .withZoneCount(zoneCount)
            .withNodesPerZone(nodesPerZone)
            .withNodeCapacityBytes(nodeCapacityBytes)
            .withBasePort(basePort)
            .withTls(tls);
    // After Ctrl-C a paused process would stay forever.
    Runtime.getRuntime().addShutdownHook(new Thread(FaultsCommand::killChildProcesses));
    printProgress("seed=" + seed);
    CheckReport report =
        FaultRun.runFaults(
            new FaultRun.Settings(
                directory.toAbsolutePath(),
                spec,
                zoneRoundTrip,
                seed,
                duration,
                Integer.MAX_VALUE,
                stableDuration,
                logCount,
                recordsPerSecond,
                kinds),
            this::printProgress);
    outputOptions.printResult(report, () -> report);
    return report.passed() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private boolean isApplicable(FaultKind kind) {
    return tls || kind != FaultKind.RENEW_CERTIFICATES;
  }

  private static void killChildProcesses() {
    ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
  }

  private void printProgress(String message) {
    PrintWriter stderr = command.commandLine().getErr();
    stderr.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
    stderr.flush();
  }
}
