package io.puffinwal.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.server.access.AccessRule;
import io.puffinwal.server.access.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SecurityRulesTest {
  private static final String REQUIRED =
      """
      nodeId: a1
      storage: {directory: ., capacity: 8GiB}
      zookeeper.connectString: 127.0.0.1:2181
      """;
  private static final String TLS =
      """
      tls.certificateFile: tls/puffin-node-a1.pem
      tls.privateKeyFile: tls/puffin-node-a1.pem
      tls.trustedCertificatesFile: tls/ca.crt
      """;
  private static final String SECRET = "zookeeper.secretFile: secret\n";
  private static final String ZOOKEEPER_TLS =
      """
      zookeeper.tls.keyStoreFile: zookeeper/client.pem
      zookeeper.tls.trustStoreFile: zookeeper/ca.crt
      """;

  /** Sets every key, for a node off loopback. */
  private static final String COMPLETE_FILE =
      """
      requireEndMarker: false
      nodeId: a1
      zone: a
      listenAddress: 0.0.0.0:7400
      advertisedAddress: 127.0.0.1:7400
      allowPlaintext: false
      warmUpDuration: 1s
      admin.address: 0.0.0.0:7401
      admin.useTls: true
      storage.directory: .
      storage.allowVolatile: true
      storage.capacity: 8GiB
      storage.cacheSize: 64MiB
      storage.scrubInterval: 2d
      zookeeper.connectString: 192.0.2.1:2181
      zookeeper.secretFile: secret
      zookeeper.tls.keyStoreFile: zookeeper/client.pem
      zookeeper.tls.trustStoreFile: zookeeper/ca.crt
      tls.certificateFile: tls/puffin-node-eu-a1.pem
      tls.privateKeyFile: tls/puffin-node-eu-a1.pem
      tls.trustedCertificatesFile: tls/ca.crt
      tls.nodePrincipalPrefix: puffin-node-eu-
      access:
        - right: admin
          logPrefix: ""
          principal: ledger-operator
        - principal: auditor
          right: read
          logPrefix: ledger/audit/
      limits:
        - {logPrefix: "", maxRetainedBytes: 1GiB}
      quotas:
        - {logPrefix: "", maxLogsPerNode: 1000}
      audit.directory: audit-log
      audit.capacity: 1MiB
      consumers.maxHeldShare: 25%
      repair.bytesPerSecond: 10MiB
      repair.historyGracePeriod: 20s
      controller.stallTimeout: 1s
      controller.restartTimeout: 20s
      controller.slowSyncThreshold: 20ms
      controller.recoveryDelay: 20s
      """;

  @TempDir Path directory;

  @BeforeEach
  void writeFiles() throws IOException {
    CertificateAuthority authority = CertificateAuthority.openOrCreate(directory.resolve("tls"));
    authority.issueNodeCertificate("a1", List.of("127.0.0.1"));
    authority.issueNodeCertificate("eu-a1", List.of("127.0.0.1"));
    CertificateAuthority.openOrCreate(directory.resolve("zookeeper"))
        .issueCertificate("client", List.of());
    Files.writeString(directory.resolve("secret"), "0123456789abcdef".repeat(4));
  }

  @ParameterizedTest
  @ValueSource(strings = {SECRET, ZOOKEEPER_TLS, "allowPlaintext: true\n"})
  void acceptsProtectedZooKeeperOrExplicitPlaintext(String lines) {
    assertThatCode(() -> checkFiles(REQUIRED + TLS + lines)).doesNotThrowAnyException();
  }

  @Test
  void reportsUnprotectedZooKeeperTogetherWithAnotherNodesCertificate() {
    assertThatThrownBy(() -> checkFiles(REQUIRED + TLS.replace("node-a1", "node-eu-a1")))
        .hasMessageContainingAll(
            "common name is 'puffin-node-eu-a1'",
            "require 'puffin-node-a1'",
            "anyone who reaches ZooKeeper",
            "set zookeeper.secretFile");
  }

  @ParameterizedTest
  @CsvSource({
    "zookeeper/ca.crt, tls/ca.crt",
    "zookeeper/client.pem, tls/puffin-node-a1.pem",
    "zookeeper/ca.crt, both.crt",
    "tls/ca.crt, both.crt"
  })
  void refusesOneAuthorityForApplicationsAndZooKeeper(String fileName, String replacement)
      throws IOException {
    appendFile("tls/ca.crt", "both.crt");
    appendFile("zookeeper/ca.crt", "both.crt");
    String text = (REQUIRED + TLS + SECRET + ZOOKEEPER_TLS).replace(fileName, replacement);

    assertThatThrownBy(() -> checkFiles(text))
        .hasMessageContainingAll("serves both tls and zookeeper.tls", "separate authority");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reloadKeepsThePreviousFilesIfAuthoritiesBecomeMixed(boolean isZooKeeperFileChanged)
      throws IOException {
    NodeConfig config = parseConfig(REQUIRED + TLS + ZOOKEEPER_TLS);
    TlsFiles nodeFiles = new TlsFiles(config.tls());
    TlsFiles zooKeeperFiles = config.zooKeeper().tls().loadFiles();
    SecurityRules.keepAuthoritiesSeparate(nodeFiles, zooKeeperFiles);
    TlsFiles changedFiles = isZooKeeperFileChanged ? zooKeeperFiles : nodeFiles;

    appendFile(
        isZooKeeperFileChanged ? "tls/ca.crt" : "zookeeper/ca.crt",
        isZooKeeperFileChanged ? "zookeeper/ca.crt" : "tls/ca.crt");
    changedFiles.reloadFiles();

    assertThat(changedFiles.getReloadError()).contains("serves both tls and zookeeper.tls");
    assertThat(changedFiles.getMaterial().trustedCertificates()).hasSize(1);
  }

  static Stream<String> listKeys() {
    return NodeConfigLoader.KEYS.stream();
  }

  /** The first start has no earlier file to compare with. */
  @ParameterizedTest
  @MethodSource("listKeys")
  void noCutInOrBeforeAKeyWidensAccessAtFirstStart(String key) {
    List<String> entries = new ArrayList<>(List.of(COMPLETE_FILE.split("(?m)^(?=\\w)")));
    String lastEntry =
        entries.stream().filter(entry -> entry.startsWith(key + ":")).findFirst().orElseThrow();
    entries.remove(lastEntry);
    String head = String.join("", entries);
    NodeConfig complete = checkFiles(head + lastEntry);
    List<AccessRule> rules = complete.accessRules();

    for (int length = 0; length < lastEntry.length(); length++) {
      String cutEntry = lastEntry.substring(0, length);
      NodeConfig config;
      try {
        config = checkFiles(head + cutEntry);
      } catch (IllegalArgumentException e) {
        continue;
      }
      assertThat(config.tls()).as(cutEntry).isEqualTo(complete.tls());
      assertThat(config.isAdminTlsEnabled()).as(cutEntry).isTrue();
      assertThat(config.isPlaintextAllowed()).as(cutEntry).isFalse();
      assertThat(config.accessRules()).as(cutEntry).isSubsetOf(rules);
      // A node without the secret cannot change the ACL that other nodes have set.
      assertThat(config.zooKeeper().tls()).as(cutEntry).isEqualTo(complete.zooKeeper().tls());
    }
  }

  @Test
  void noCutBeforeASectionRemovesTlsFromANodeOffLoopback() {
    for (String section : List.of("tls\\.|access|limits|quotas|  ", "zookeeper\\.tls\\.")) {
      String text = COMPLETE_FILE.replaceAll("(?m)^(" + section + ").*\n", "");

      assertThatThrownBy(() -> checkFiles(text.replace("admin.useTls: true\n", "")))
          .hasMessageContaining("is not a loopback address");
    }
  }

  private void appendFile(String sourceName, String targetName) throws IOException {
    Files.write(
        directory.resolve(targetName),
        Files.readAllBytes(directory.resolve(sourceName)),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  private NodeConfig checkFiles(String text) {
    NodeConfig config = parseConfig(text);
    ConfigFiles.checkFiles(config);
    return config;
  }

  private NodeConfig parseConfig(String text) {
    return NodeConfigLoader.parseConfig(
        new ConfigSource(directory.resolve("node.yaml"), text, Map.of()));
  }
}
