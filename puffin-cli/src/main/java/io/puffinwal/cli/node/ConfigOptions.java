package io.puffinwal.cli.node;

import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.config.NodeConfigLoader;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} flag. */
final class ConfigOptions {
  @Option(
      names = {"-c", "--config"},
      required = true,
      paramLabel = "FILE",
      description = "The node's configuration; see conf/node.yaml.")
  private Path configFile;

  NodeConfig loadConfig() {
    return NodeConfigLoader.loadConfig(configFile, System.getenv());
  }
}
