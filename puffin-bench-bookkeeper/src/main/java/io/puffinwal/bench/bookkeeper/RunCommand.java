package io.puffinwal.bench.bookkeeper;

import io.puffinwal.bench.load.command.AddressConverter;
import io.puffinwal.bench.load.command.BenchmarkRunner;
import io.puffinwal.bench.load.command.RunOptions;
import io.puffinwal.console.OutputOptions;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bookkeeper run}. */
@Command(name = "run", description = "Runs a workload, like 'puffin bench run'.")
final class RunCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private RunOptions options;
  @Mixin private OutputOptions output;

  @Option(
      names = "--zookeeper",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Address of ZooKeeper.")
  private InetSocketAddress zooKeeper;

  @Option(
      names = "--property",
      paramLabel = "KEY=VALUE",
      description = "Overrides a client setting. Repeatable.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "Zone of this machine, whose bookies readers prefer.")
  private @Nullable String zone;

  @Override
  public Integer call() throws InterruptedException {
    if (zone != null) {
      overrides.put(OnePerZonePolicy.CLIENT_ZONE_PROPERTY, zone);
      overrides.putIfAbsent("reorderReadSequenceEnabled", "true");
    }
    return new BenchmarkRunner(
            command, options, "bookkeeper", () -> new BookKeeperDriver(zooKeeper, overrides))
        .runBenchmark(output);
  }
}
