package io.puffinwal.console;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.runtime.transport.TlsSettings;
import java.time.Duration;
import java.util.Optional;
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
      names = "--timeout",
      paramLabel = "DURATION",
      converter = UnitConverters.TimeSpan.class,
      defaultValue = "${env:PUFFIN_TIMEOUT:-10s}",
      description = "Timeout of each operation. Default: $$PUFFIN_TIMEOUT, else 10s.")
  private Duration timeout;

  @Mixin private TlsOptions tlsOptions;

  /** Returns a client builder with the endpoints, timeout and TLS files of these flags. */
  public PuffinClientBuilder createClientBuilder() {
    PuffinClientBuilder builder =
        PuffinClient.createBuilder(endpoints).setOperationTimeout(timeout);
    getTlsFiles()
        .ifPresent(
            files ->
                builder.setTlsFiles(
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

  public Duration getTimeout() {
    return timeout;
  }
}
