package io.puffinwal.cli.local;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.CertificateAuthority;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads and writes the files that {@link LocalLayout} lists. */
final class LocalFiles {
  private static final String SPEC_FILE_NAME = "spec.json";
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * The content of {@code cluster.json}.
   *
   * @param environment the variables that point {@code puffin} at this cluster
   */
  record Manifest(
      @Nullable UUID clusterId,
      String endpoints,
      List<ManifestNode> nodes,
      Map<String, String> environment) {}

  record ManifestNode(String id, String zone, long pid, String dataDirectory, String adminUrl) {}

  private LocalFiles() {}

  static Optional<LocalClusterSpec> readSpec(Path directory) throws IOException {
    Path file = directory.resolve(SPEC_FILE_NAME);
    return Files.exists(file)
        ? Optional.of(JSON.readValue(file.toFile(), LocalClusterSpec.class))
        : Optional.empty();
  }

  static void writeSpec(Path directory, LocalClusterSpec spec) throws IOException {
    writeJson(directory.resolve(SPEC_FILE_NAME), spec);
  }

  static Manifest createManifest(LocalLayout layout, @Nullable UUID clusterId) {
    var environment = new TreeMap<String, String>();
    if (clusterId != null) {
      environment.put("PUFFIN_CLUSTER_ID", clusterId.toString());
    }
    environment.put("PUFFIN_ENDPOINTS", layout.getEndpoints());
    TlsSettings tls = layout.getOperatorTls();
    if (tls != null) {
      environment.put("PUFFIN_TLS_CERTIFICATE", tls.certificateFile().toString());
      environment.put("PUFFIN_TLS_KEY", tls.privateKeyFile().toString());
      environment.put("PUFFIN_TLS_CA", tls.trustedCertificatesFile().toString());
    }
    return new Manifest(
        clusterId,
        layout.getEndpoints(),
        layout.getNodes().stream()
            .map(
                node ->
                    new ManifestNode(
                        node.id(),
                        node.zone(),
                        node.process().getPid(),
                        node.dataDirectory().toString(),
                        node.getAdminUrl()))
            .toList(),
        environment);
  }

  static void writeManifest(LocalLayout layout, @Nullable UUID clusterId) throws IOException {
    writeJson(layout.getDirectory().resolve("cluster.json"), createManifest(layout, clusterId));
  }

  /** Issues the certificates of the operator and of ZooKeeper. */
  static void writeSharedCertificates(LocalLayout layout) throws IOException {
    CertificateAuthority.openOrCreate(layout.getTlsDirectory())
        .issueCertificate(LocalLayout.OPERATOR_PRINCIPAL, List.of());
    CertificateAuthority.openOrCreate(layout.getZooKeeperTlsDirectory())
        .issueCertificate(LocalLayout.ZOOKEEPER_PRINCIPAL, listHosts());
  }

  /** Replaces the certificates of the operator and the nodes. */
  static void reissueCertificates(LocalLayout layout, Instant notAfter) throws IOException {
    var authority = CertificateAuthority.openOrCreate(layout.getTlsDirectory());
    authority.issueCertificate(LocalLayout.OPERATOR_PRINCIPAL, List.of(), notAfter);
    for (LocalNode node : layout.getNodes()) {
      authority.issueCertificate(
          TlsSettings.DEFAULT_NODE_PRINCIPAL_PREFIX + node.id(), listHosts(), notAfter);
    }
  }

  /** Writes the node's configuration and, with TLS, its certificate. */
  static void writeNodeConfig(LocalLayout layout, LocalNode node) throws IOException {
    Path directory = layout.getDirectory();
    ZooKeeperSettings zooKeeper = layout.getZooKeeperSettings();
    String config =
        """
        nodeId: %s
        zone: %s
        listenAddress: %s:%d
        advertisedAddress: %s
        admin.address: %s
        admin.useTls: false
        storage.directory: %s
        storage.capacity: %dB
        zookeeper.connectString: %s
        """
            .formatted(
                node.id(),
                node.zone(),
                layout.getListenHost(),
                node.port(),
                node.address(),
                node.getAdminAddress(),
                directory.relativize(node.dataDirectory()),
                layout.getSpec().nodeCapacityBytes(),
                zooKeeper.connectString());
    ZooKeeperSettings.Tls zooKeeperTls = zooKeeper.tls();
    if (zooKeeperTls != null) {
      TlsSettings tls =
          CertificateAuthority.openOrCreate(layout.getTlsDirectory())
              .issueNodeCertificate(node.id(), listHosts());
      config +=
          """
          zookeeper.tls.keyStoreFile: %s
          zookeeper.tls.trustStoreFile: %s
          tls.certificateFile: %s
          tls.privateKeyFile: %s
          tls.trustedCertificatesFile: %s
          access:
            - {principal: %s, right: admin, logPrefix: ""}
          """
              .formatted(
                  directory.relativize(zooKeeperTls.keyStoreFile()),
                  directory.relativize(zooKeeperTls.trustStoreFile()),
                  directory.relativize(tls.certificateFile()),
                  directory.relativize(tls.privateKeyFile()),
                  directory.relativize(tls.trustedCertificatesFile()),
                  LocalLayout.OPERATOR_PRINCIPAL);
    }
    writeAtomically(node.configFile(), config);
  }

  static void writeAtomically(Path file, String text) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(temporaryFile, text);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static List<String> listHosts() {
    return List.of(LocalLayout.LOOPBACK_HOST, "localhost");
  }

  private static void writeJson(Path file, Object value) throws IOException {
    writeAtomically(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }

  /** Lets the node run on tmpfs, unless its configuration already sets that key. */
  static void allowVolatileStorage(LocalNode node) throws IOException {
    String config = Files.readString(node.configFile());
    if (!config.contains("allowVolatile")) {
      String separator = config.endsWith("\n") ? "" : "\n";
      Files.writeString(
          node.configFile(),
          separator + "storage.allowVolatile: true\n",
          StandardOpenOption.APPEND);
    }
  }
}
