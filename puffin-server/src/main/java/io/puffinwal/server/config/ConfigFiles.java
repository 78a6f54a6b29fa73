package io.puffinwal.server.config;

import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.runtime.transport.TlsContexts;
import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.runtime.transport.TlsMaterial;
import io.puffinwal.runtime.transport.TlsSettings;

/** Validates the files that a configuration names. Failures are IllegalArgumentExceptions. */
public final class ConfigFiles {
  private ConfigFiles() {}

  /** Makes the checks of a start that need neither the network nor a formatted data directory. */
  public static void checkFiles(NodeConfig config) {
    TruncationGuard.open(config);
    TlsSettings tls = config.tls();
    if (tls != null) {
      requireNodeCertificate(config, new TlsContexts(tls).getFiles());
    }
    config.zooKeeper().checkFiles();
  }

  /** Makes {@code files} accept only a certificate of this node, now and at every reload. */
  public static void requireNodeCertificate(NodeConfig config, TlsFiles files) {
    TlsSettings settings = files.getSettings();
    String host = Addresses.parse(config.node().advertisedAddress()).getHostString();
    files.addValidator(
        material -> {
          String principal = TlsMaterial.getPrincipal(material.getCertificate());
          if (!settings.isNodePrincipal(principal)) {
            throw new IllegalArgumentException(
                "it is not a node's: its common name '%s' must start with tls.nodePrincipalPrefix '%s'"
                    .formatted(principal, settings.nodePrincipalPrefix()));
          }
          material.validateForServer(host);
        });
  }
}
