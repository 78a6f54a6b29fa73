package io.puffinwal.cli.node;

import io.puffinwal.server.config.NodeConfigLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The training run of the servers' class archive, which {@code bin/puffin} creates. It parses a
 * configuration, whose addresses and directory it never uses, and runs the warm-up.
 */
final class NodeStartupTraining {
  private static final String CONFIG =
      """
      nodeId: training
      zone: a
      listenAddress: 127.0.0.1:7400
      storage.directory: data
      storage.capacity: 1GiB
      zookeeper.connectString: 127.0.0.1:2181
      """;

  private NodeStartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    Path configFile = Files.writeString(Files.createTempFile("puffin-training", ".yaml"), CONFIG);
    Duration duration = NodeConfigLoader.loadConfig(configFile, Map.of()).warmUpDuration();
    Files.delete(configFile);
    WarmUp.exerciseRequestPaths(duration, new CompletableFuture<>());
    System.exit(0);
  }
}
