package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.driver.LogDriver;
import io.puffinwal.bench.load.driver.PuffinDriver;
import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.console.ClientOptions;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bench run}. */
@Command(
    name = "run",
    description =
        "Appends at a fixed rate to new logs, reports latency from scheduled time, verifies the logs and deletes them.",
    footer = {
      "%nExamples:",
      "  puffin bench run --logs 40000 --rate 200000 --duration 20s",
      "  puffin bench run --workload workloads/takeovers.yaml --processes 4 --html run.html"
    })
final class RunCommand implements Callable<Integer>, BenchmarkRunner.DriverFactory {
  @Spec private CommandSpec command;
  @Mixin private ClientOptions client;
  @Mixin private RunOptions options;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "Zone of this machine, whose replicas readers prefer. Default: $$PUFFIN_ZONE.")
  private @Nullable String zone;

  @Option(
      names = "--io-threads",
      paramLabel = "COUNT",
      description = "I/O threads of each client. Default: the client's.")
  private @Nullable Integer ioThreadCount;

  @Option(
      names = "--placement",
      paramLabel = "POLICY",
      description = "Segment placement: ${COMPLETION-CANDIDATES}. Default: the client's.")
  private @Nullable PlacementPolicy placementPolicy;

  @Override
  public Integer call() throws InterruptedException {
    return new BenchmarkRunner(command, options, "puffin", this).runBenchmark(client);
  }

  @Override
  public LogDriver connectDriver() {
    return new PuffinDriver(createClientBuilder().build());
  }

  @Override
  public PuffinClient connectMember(String memberZone) {
    return createClientBuilder().setZone(zone == null ? memberZone : zone).build();
  }

  private PuffinClientBuilder createClientBuilder() {
    PuffinClientBuilder builder = client.createClientBuilder();
    if (zone != null) {
      builder.setZone(zone);
    }
    if (ioThreadCount != null) {
      builder.setIoThreadCount(ioThreadCount);
    }
    if (placementPolicy != null) {
      builder.setPlacementPolicy(placementPolicy);
    }
    return builder;
  }
}
