package io.puffinwal.server.config;

import io.puffinwal.runtime.transport.TlsContexts;
import io.puffinwal.runtime.transport.TlsSettings;

/** Validates the files that a configuration names. Failures are IllegalArgumentExceptions. */
public final class ConfigFiles {
  private ConfigFiles() {}

  /** Makes the checks of a start that need neither the network nor a formatted data directory. */
  public static void checkFiles(NodeConfig config) {
    TruncationGuard.open(config);
    TlsSettings tls = config.tls();
    if (tls != null) {
      SecurityRules.enforceRules(config, new TlsContexts(tls).getFiles());
    }
    config.zooKeeper().checkFiles();
  }
}
