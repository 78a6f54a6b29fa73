package io.puffinwal.console;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.runtime.transport.ClusterIds;
import io.puffinwal.runtime.transport.TlsSettings;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of every subcommand that connects to a cluster. */
public final class ClientOptions extends OutputOptions {
  @Option(
      names = {"-e", "--endpoints"},
      paramLabel = "HOST:PORT,...",
      required = true,
      defaultValue = "${env:PUFFIN_ENDPOINTS}",
      description = "Addresses of one or more storage nodes. Default: $$PUFFIN_ENDPOINTS.")
  private String endpoints;

  @Option(
      names = "--cluster-id",
      paramLabel = "UUID",
      defaultValue = "${env:PUFFIN_CLUSTER_ID}",
      description =
          "Use only this cluster. Required, except on loopback and for 'cluster status'. Default: $$PUFFIN_CLUSTER_ID.")
  private @Nullable String clusterId;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = UnitConverters.TimeSpan.class,
      defaultValue = "${env:PUFFIN_TIMEOUT:-10s}",
      description = "Timeout of each operation. Default: $$PUFFIN_TIMEOUT, else 10s.")
  private Duration timeout;

  @Mixin private TlsOptions tlsOptions;

  /**
   * Returns a client builder with the endpoints, cluster id, timeout and TLS files of these flags.
   */
  public PuffinClientBuilder createClientBuilder() {
    PuffinClientBuilder builder =
        PuffinClient.createBuilder(endpoints).setOperationTimeout(timeout);
    getClusterId().ifPresent(builder::setClusterId);
    getTlsFiles()
        .ifPresent(
            files ->
                builder
                    .setNodePrincipalPrefix(files.nodePrincipalPrefix())
                    .setTlsFiles(
                        files.certificateFile(),
                        files.privateKeyFile(),
                        files.trustedCertificatesFile()));
    return builder;
  }

  public Optional<TlsSettings> getTlsFiles() {
    return tlsOptions.getFiles();
  }

  /** Returns the comma-separated endpoints. */
  public String getEndpoints() {
    return endpoints;
  }

  public Optional<UUID> getClusterId() {
    return Optional.ofNullable(
        ClusterIds.parseClusterId("--cluster-id or PUFFIN_CLUSTER_ID", clusterId));
  }

  public Duration getTimeout() {
    return timeout;
  }
}
