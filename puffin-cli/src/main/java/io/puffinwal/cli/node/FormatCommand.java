package io.puffinwal.cli.node;

import io.puffinwal.cli.zookeeper.ZooKeeperTimeoutOptions;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.OutputOptions;
import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.lifecycle.ClusterBootstrap;
import io.puffinwal.storage.disk.VolatileStorage;
import io.puffinwal.storage.engine.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "format",
    description = {
      "Prepare an empty data directory for a registered node.",
      "Use it for a new node and after a disk replacement. It never overwrites data,"
          + " and succeeds without a change on this node's own directory."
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
    Path directory = config.dataDirectory();
    if (DataDirectory.isFormatted(directory)) {
      String ownerId = DataDirectory.readNodeId(directory);
      if (!ownerId.equals(config.nodeId())) {
        throw new CommandException(
            "Data directory %s belongs to node %s, but nodeId is %s. Correct nodeId or storage.directory."
                .formatted(directory, ownerId, config.nodeId()));
      }
      outputOptions.printResult(
          Map.of("alreadyFormatted", directory.toString()),
          () ->
              "%s is already formatted for node %s; nothing was changed."
                  .formatted(directory, ownerId));
      return ExitCodes.SUCCESS;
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
