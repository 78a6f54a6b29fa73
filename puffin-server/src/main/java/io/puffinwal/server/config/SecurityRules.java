package io.puffinwal.server.config;

import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.runtime.transport.TlsMaterial;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;

/** What a node with TLS requires of its certificates and its ZooKeeper settings. */
public final class SecurityRules {
  private SecurityRules() {}

  /**
   * Checks every rule, and makes {@code files} accept only this node's certificate at each reload.
   *
   * @throws IllegalArgumentException with one line for each rule that is broken
   */
  public static void enforceRules(NodeConfig config, TlsFiles files) {
    List<String> errors = new ArrayList<>();
    try {
      files.addValidator(material -> requireOwnCertificate(config, files.getSettings(), material));
    } catch (IllegalArgumentException e) {
      errors.add(e.getMessage());
    }
    ZooKeeperSettings.Tls zooKeeperTls = config.zooKeeper().tls();
    if (zooKeeperTls != null) {
      findSharedAuthority(files.getMaterial(), zooKeeperTls.loadFiles().getMaterial())
          .ifPresent(errors::add);
    }
    if (!config.isPlaintextAllowed()) {
      findUnprotectedZooKeeper(config).ifPresent(errors::add);
    }
    if (!errors.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", errors));
    }
  }

  /** Makes a reload of either set of files refuse an authority of the other. */
  public static void keepAuthoritiesSeparate(TlsFiles files, TlsFiles zooKeeperFiles) {
    files.addValidator(material -> requireSeparate(material, zooKeeperFiles.getMaterial()));
    zooKeeperFiles.addValidator(material -> requireSeparate(files.getMaterial(), material));
  }

  /** Returns the cause and the fix if anyone who reaches ZooKeeper can bypass the node's TLS. */
  public static Optional<String> findUnprotectedZooKeeper(NodeConfig config) {
    ZooKeeperSettings zooKeeper = config.zooKeeper();
    return config.tls() == null || zooKeeper.tls() != null || zooKeeper.secretFile() != null
        ? Optional.empty()
        : Optional.of(
            "The node has TLS, but anyone who reaches ZooKeeper at %s can change the cluster state. Set zookeeper.tls, or set zookeeper.secretFile on every node to the same file from: openssl rand -hex 32"
                .formatted(zooKeeper.connectString()));
  }

  private static void requireOwnCertificate(
      NodeConfig config, TlsSettings settings, TlsMaterial material) {
    String principal = TlsMaterial.getPrincipal(material.getCertificate());
    String expectedPrincipal = settings.nodePrincipalPrefix() + config.nodeId();
    if (!principal.equals(expectedPrincipal)) {
      throw new IllegalArgumentException(
          "it is not this node's: its common name is '%s', but tls.nodePrincipalPrefix and nodeId require '%s'. Issue a certificate with that name"
              .formatted(principal, expectedPrincipal));
    }
    material.validateForServer(Addresses.parse(config.node().advertisedAddress()).getHostString());
  }

  private static void requireSeparate(TlsMaterial cluster, TlsMaterial zooKeeper) {
    findSharedAuthority(cluster, zooKeeper)
        .ifPresent(
            error -> {
              throw new IllegalArgumentException(error);
            });
  }

  /**
   * ZooKeeper trusts the issuer of this node's key store, whatever the node's trust store holds.
   */
  private static Optional<String> findSharedAuthority(TlsMaterial cluster, TlsMaterial zooKeeper) {
    List<PublicKey> clusterKeys =
        cluster.trustedCertificates().stream().map(X509Certificate::getPublicKey).toList();
    return zooKeeper.trustedCertificates().stream()
        .filter(authority -> clusterKeys.contains(authority.getPublicKey()))
        .map(X509Certificate::getSubjectX500Principal)
        .findFirst()
        .or(() -> findSigningAuthority(zooKeeper, cluster))
        .or(() -> findSigningAuthority(cluster, zooKeeper))
        .or(() -> findTrustedIssuer(zooKeeper, cluster))
        .or(() -> findTrustedIssuer(cluster, zooKeeper))
        .map(
            authority ->
                "The authority '%s' serves both tls and zookeeper.tls, so the certificates of applications can reach ZooKeeper. Issue the certificates for ZooKeeper from a separate authority, and remove each authority from the other's trusted file"
                    .formatted(authority));
  }

  /** A caller can present the signed authority as an intermediate of its chain. */
  private static Optional<X500Principal> findSigningAuthority(
      TlsMaterial signers, TlsMaterial other) {
    return signers.trustedCertificates().stream()
        .filter(
            signer ->
                other.trustedCertificates().stream().anyMatch(signed -> isSignedBy(signed, signer)))
        .map(X509Certificate::getSubjectX500Principal)
        .findFirst();
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate signer) {
    try {
      certificate.verify(signer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private static Optional<X500Principal> findTrustedIssuer(TlsMaterial holder, TlsMaterial other) {
    return Optional.of(holder.getCertificate().getIssuerX500Principal())
        .filter(_ -> holder.isTrustedBy(other));
  }
}
