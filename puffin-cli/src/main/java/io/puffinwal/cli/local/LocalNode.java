package io.puffinwal.cli.local;

import java.nio.file.Path;

/**
 * A storage node of a local cluster. Its admin endpoint is on {@code port + 1}.
 *
 * @param address the advertised {@code host:port}
 */
public record LocalNode(
    String id,
    String zone,
    int zoneIndex,
    int port,
    String address,
    Path dataDirectory,
    Path configFile,
    BackgroundProcess process) {

  public String getAdminAddress() {
    return LocalLayout.LOOPBACK_HOST + ":" + (port + 1);
  }

  /** Returns the base URL of metrics and readiness, which a local cluster serves without TLS. */
  public String getAdminUrl() {
    return "http://" + getAdminAddress();
  }
}
