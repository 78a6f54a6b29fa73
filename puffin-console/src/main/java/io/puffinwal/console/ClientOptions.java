package io.puffinwal.console;

import java.time.Duration;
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

  /** Returns the comma-separated endpoints. */
  public String getEndpoints() {
    return endpoints;
  }

  public Duration getTimeout() {
    return timeout;
  }
}
