package io.puffinwal.cli.local;

import io.puffinwal.cli.proxy.ZoneProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Groups the {@code local} subcommands. */
@Command(
    name = "local",
    description = "Run a whole cluster on this machine, for development and tests.",
    subcommands = LocalStartCommand.class)
public final class LocalCommand {
  @Command(
      name = "stop",
      description = "Stop the cluster's processes. The data stays.",
      footer = {"%nExample:", "  puffin local stop --directory /tmp/puffin"})
  void stopCluster(
      @Option(
              names = "--directory",
              required = true,
              paramLabel = "PATH",
              description = "The cluster's directory.")
          Path directory)
      throws IOException {
    LocalCluster.open(directory).stop();
  }

  /** The process that {@code local start --zone-rtt} runs. */
  @Command(name = "proxy", hidden = true)
  void runProxy(@Option(names = "--directory", required = true) Path directory)
      throws IOException, InterruptedException {
    LocalLayout layout = LocalCluster.open(directory).getLayout();
    LocalClusterSpec spec = layout.getSpec();
    Duration roundTrip = Duration.of(spec.zoneRoundTripMicros(), ChronoUnit.MICROS);
    try (var _ = ZoneProxy.start(layout.getRoutes(), spec.zoneCount(), roundTrip)) {
      Thread.currentThread().join();
    }
  }
}
