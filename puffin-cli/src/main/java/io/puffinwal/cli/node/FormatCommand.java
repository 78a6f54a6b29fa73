package io.puffinwal.cli.node;

import io.puffinwal.cli.zookeeper.ZooKeeperTimeoutOptions;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.lifecycle.ClusterBootstrap;
import io.puffinwal.storage.disk.VolatileStorage;
import io.puffinwal.storage.engine.DataDirectory;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "format",
    description = {
      "Prepare an empty data directory for a registered node.",
      "Use it for a new node and after a disk replacement. It never overwrites data."
    },
    footer = {"%nExample:", "  puffin node format --config /etc/puffin/node.yaml"})
final class FormatCommand implements Callable<Integer> {
  @Mixin private ConfigOptions configOptions;
  @Mixin private ZooKeeperTimeoutOptions timeoutOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = configOptions.loadConfig();
    if (!config.isVolatileStorageAllowed()) {
      VolatileStorage.requireDurable(config.dataDirectory());
    }
    try (ClusterBootstrap bootstrap =
        ClusterBootstrap.open(config.zooKeeper(), timeoutOptions.getTimeout())) {
      DataDirectory.format(
          config.dataDirectory(),
          bootstrap.readClusterId(config.nodeId()),
          config.nodeId(),
          config.store());
    }
    outputOptions.printResult(
        Map.of("formatted", config.dataDirectory().toString()),
        () -> "Formatted %s for node %s.".formatted(config.dataDirectory(), config.nodeId()));
    return ExitCodes.SUCCESS;
  }
}
