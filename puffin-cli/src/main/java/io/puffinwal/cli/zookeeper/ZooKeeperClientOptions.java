package io.puffinwal.cli.zookeeper;

import io.puffinwal.server.metadata.ZooKeeperSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The credentials of a command that connects to ZooKeeper. */
public final class ZooKeeperClientOptions {
  @Mixin private ZooKeeperTlsOptions tlsOptions;

  @Option(
      names = "--zookeeper-secret-file",
      paramLabel = "FILE",
      description = "The secret that protects the cluster's znodes. Required on a shared ensemble.")
  private @Nullable Path secretFile;

  public ZooKeeperSettings createSettings(String connectString) {
    return new ZooKeeperSettings(connectString, tlsOptions.getFiles(), secretFile);
  }
}
