package io.puffinwal.runtime.transport;

import java.nio.file.Path;

/**
 * The PEM files of one end of a mutual TLS connection. Changed files are reloaded within seconds
 * and apply to new connections. A certificate's principal is its subject's common name.
 *
 * @param certificateFile the certificate and its intermediate certificates
 * @param privateKeyFile the certificate's unencrypted EC or RSA key: PKCS#8, PKCS#1 or SEC1
 * @param trustedCertificatesFile the certificate authorities that sign the other end's certificate
 * @param nodePrincipalPrefix the prefix of every node's principal and of no other. A connection is
 *     refused unless the server is a node and its certificate names the host that was dialed
 */
public record TlsSettings(
    Path certificateFile,
    Path privateKeyFile,
    Path trustedCertificatesFile,
    String nodePrincipalPrefix) {
  public static final String DEFAULT_NODE_PRINCIPAL_PREFIX = "puffin-node-";

  public TlsSettings {
    if (nodePrincipalPrefix.isEmpty()) {
      throw new IllegalArgumentException(
          "nodePrincipalPrefix must not be empty: every certificate would identify a node");
    }
  }

  public TlsSettings(Path certificateFile, Path privateKeyFile, Path trustedCertificatesFile) {
    this(certificateFile, privateKeyFile, trustedCertificatesFile, DEFAULT_NODE_PRINCIPAL_PREFIX);
  }

  public boolean isNodePrincipal(String principal) {
    return principal.startsWith(nodePrincipalPrefix);
  }
}
