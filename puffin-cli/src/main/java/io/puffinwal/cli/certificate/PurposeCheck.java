package io.puffinwal.cli.certificate;

import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.runtime.transport.TlsMaterial;
import io.puffinwal.runtime.transport.TlsSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps one authority from issuing the certificates of both nodes and ZooKeeper. The valid
 * certificates in its directory show its purpose, so directories of earlier releases have one too.
 */
final class PurposeCheck {
  private enum Purpose {
    NODES("a node"),
    ZOOKEEPER("ZooKeeper"),

    /** An operator has a client certificate from each authority. */
    EITHER("a client");

    final String description;

    Purpose(String description) {
      this.description = description;
    }
  }

  private record Issued(Path file, String principal, boolean isServer) {}

  private static final String SUBJECT_ALTERNATIVE_NAME_OID = "2.5.29.17";

  private final String nodePrefix;
  private final List<Issued> issuedCertificates;

  PurposeCheck(Path directory, String nodePrefix) throws IOException {
    this.nodePrefix = nodePrefix;
    try (Stream<Path> files = Files.list(directory)) {
      issuedCertificates =
          files
              .filter(file -> file.toString().endsWith(".pem"))
              .sorted()
              .flatMap(file -> readIssued(file).stream())
              .toList();
    }
  }

  /** Throws CommandException if the directory has a certificate for the other purpose. */
  void requireSamePurpose(String principal, boolean isServer) {
    Purpose purpose = classifyCertificate(principal, isServer);
    for (Issued issued : issuedCertificates) {
      Purpose issuedPurpose = classifyCertificate(issued.principal, issued.isServer);
      if (purpose != issuedPurpose
          && purpose != Purpose.EITHER
          && issuedPurpose != Purpose.EITHER) {
        throw new CommandException(
            ExitCodes.USAGE,
            "principal=%s %s --host is a certificate for %s, but %s is one for %s. With one authority for both, applications can reach ZooKeeper. Use another --directory, or delete that file if it is out of use. For nodes with another prefix, pass --tls-node-prefix."
                .formatted(
                    principal,
                    isServer ? "with" : "without",
                    purpose.description,
                    issued.file,
                    issuedPurpose.description));
      }
    }
  }

  /** A node's certificate without a host can only be its client certificate for ZooKeeper. */
  private Purpose classifyCertificate(String principal, boolean isServer) {
    boolean hasNodePrefix =
        principal.startsWith(nodePrefix)
            || principal.startsWith(TlsSettings.DEFAULT_NODE_PRINCIPAL_PREFIX);
    if (!isServer) {
      return hasNodePrefix ? Purpose.ZOOKEEPER : Purpose.EITHER;
    }
    return hasNodePrefix || endsWithKnownNodeId(principal) ? Purpose.NODES : Purpose.ZOOKEEPER;
  }

  /** Returns true for the principal of a node that changes from the default prefix to another. */
  private boolean endsWithKnownNodeId(String principal) {
    String prefix = TlsSettings.DEFAULT_NODE_PRINCIPAL_PREFIX;
    return issuedCertificates.stream()
        .filter(issued -> issued.isServer && issued.principal.startsWith(prefix))
        .anyMatch(issued -> principal.endsWith(issued.principal.substring(prefix.length())));
  }

  /** Returns empty unless {@code file} holds a key and a valid certificate of the authority. */
  private static Optional<Issued> readIssued(Path file) {
    TlsMaterial material;
    try {
      material = TlsMaterial.load(new TlsSettings(file, file, file.resolveSibling("ca.crt")));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
    X509Certificate certificate = material.getCertificate();
    boolean hasHosts = certificate.getExtensionValue(SUBJECT_ALTERNATIVE_NAME_OID) != null;
    return Optional.of(new Issued(file, TlsMaterial.getPrincipal(certificate), hasHosts))
        .filter(_ -> material.isSelfTrusted());
  }
}
