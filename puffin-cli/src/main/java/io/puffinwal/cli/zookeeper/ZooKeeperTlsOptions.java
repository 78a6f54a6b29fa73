package io.puffinwal.cli.zookeeper;

import io.puffinwal.console.TlsOptions;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that enable mutual TLS for a ZooKeeper server or client. */
public final class ZooKeeperTlsOptions {
  @Option(
      names = "--zookeeper-key-store",
      paramLabel = "FILE",
      description = "PEM private key and certificate chain, for TLS.")
  private @Nullable Path keyStoreFile;

  @Option(
      names = "--zookeeper-trust-store",
      paramLabel = "FILE",
      description =
          "PEM certificate of ZooKeeper's own authority. Whoever it signs can change the metadata.")
  private @Nullable Path trustStoreFile;

  /** Returns the files, or null if neither flag was given. */
  public ZooKeeperSettings.@Nullable Tls getFiles() {
    if (keyStoreFile == null && trustStoreFile == null) {
      return null;
    }
    return new ZooKeeperSettings.Tls(
        TlsOptions.requireFile("--zookeeper-key-store", keyStoreFile),
        TlsOptions.requireFile("--zookeeper-trust-store", trustStoreFile));
  }
}
