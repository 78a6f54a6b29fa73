package io.puffinwal.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.puffinwal.server.access.AccessRule;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class NodeConfigLoaderTest {
  private static final Path HOME = Path.of(System.getProperty("puffin.home"));
  private static final String MINIMAL =
      """
      nodeId: a1
      storage:
        directory: data
        capacity: 8GiB
      zookeeper:
        connectString: 127.0.0.1:2181
      """;
  private static final String TLS =
      "tls: {certificateFile: a.pem, privateKeyFile: a.pem, trustedCertificatesFile: ca.crt}\n";

  @TempDir Path directory;

  @Test
  void bindsLoopbackByDefault() throws IOException {
    NodeConfig config = loadConfig(MINIMAL, Map.of());

    assertThat(config.listenAddress()).isEqualTo("127.0.0.1:7400");
    assertThat(config.adminAddress()).isEqualTo("127.0.0.1:7401");
    assertThat(config.node().advertisedAddress()).isEqualTo("127.0.0.1:7400");
    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.store().capacityBytes()).isEqualTo(8L << 30);
  }

  @Test
  void loadsShippedSample() {
    NodeConfig config = NodeConfigLoader.loadConfig(HOME.resolve("conf/node.yaml"), Map.of());

    assertThat(config.isAdminTlsEnabled()).isTrue();
    assertThat(config.accessRules())
        .contains(new AccessRule("operator", AccessRule.Level.ADMIN, ""))
        .contains(new AccessRule("ledger", AccessRule.Level.WRITE, "ledger/"));
  }

  @Test
  void documentsEveryKey() throws IOException {
    String manual = Files.readString(HOME.resolve("docs/reference/configuration.md"));

    assertThat(NodeConfigLoader.KEYS).allMatch(key -> manual.contains("| `" + key + "` |"));
  }

  @Test
  void overridesFileFromEnvironment() throws IOException {
    NodeConfig config =
        loadConfig(
            MINIMAL,
            Map.of(
                "PUFFIN_CONFIG_NODE_ID", "b2",
                "PUFFIN_CONFIG_CONTROLLER_STALL_TIMEOUT", "1.5s",
                "PUFFIN_ENDPOINTS", "ignored"));

    assertThat(config.nodeId()).isEqualTo("b2");
    assertThat(config.node().controller().stallTimeout()).isEqualTo(Duration.ofMillis(1500));
  }

  @Test
  void namesBadEnvironmentVariable() {
    assertThatThrownBy(() -> loadConfig(MINIMAL, Map.of("PUFFIN_CONFIG_FSYNC", "false")))
        .hasMessageStartingWith("unknown environment variable PUFFIN_CONFIG_FSYNC");
    assertThatThrownBy(() -> loadConfig(MINIMAL, Map.of("PUFFIN_CONFIG_STORAGE_CAPACITY", "8")))
        .hasMessageContaining("PUFFIN_CONFIG_STORAGE_CAPACITY: storage.capacity: invalid size '8'");
  }

  @Test
  void keepsScalarsAsText() throws IOException {
    assertThat(loadConfig(MINIMAL.replace("a1", "010"), Map.of()).nodeId()).isEqualTo("010");
    assertThat(loadConfig(MINIMAL.replace("a1", "no"), Map.of()).nodeId()).isEqualTo("no");
  }

  @Test
  void readsFileSavedOnWindows() throws IOException {
    NodeConfig expected = loadConfig(MINIMAL, Map.of());
    String text = "\ufeff" + MINIMAL.replace("\n", "\r\n");
    for (var charset : List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_16LE)) {
      Path file = Files.writeString(directory.resolve("windows.yaml"), text, charset);
      assertThat(NodeConfigLoader.loadConfig(file, Map.of()))
          .usingRecursiveComparison()
          .ignoringFields("source")
          .isEqualTo(expected);
    }
  }

  @Test
  void allowsPlaintextOffLoopbackWhenChosen() throws IOException {
    String text = MINIMAL + "listenAddress: 192.0.2.1:7400\nallowPlaintext: true";

    assertThat(loadConfig(text, Map.of()).node().advertisedAddress()).isEqualTo("192.0.2.1:7400");
  }

  @ParameterizedTest
  @MethodSource("listInvalidFiles")
  void namesInvalidKey(String text, String expectedMessage) {
    assertThatThrownBy(() -> loadConfig(text, Map.of()))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  static List<Arguments> listInvalidFiles() {
    return List.of(
        arguments("", "node.yaml is empty"),
        arguments("a: [", "is not valid YAML"),
        arguments(MINIMAL + "storage.fsync: false", "node.yaml:7: unknown key 'storage.fsync'"),
        arguments(MINIMAL + "nodeId: a2", "node.yaml:7: nodeId: this key is also set at"),
        arguments(MINIMAL.replace("nodeId: a1", ""), "nodeId: this key is required"),
        arguments(MINIMAL.replace("a1", ""), "node.yaml:1: nodeId: the value is missing"),
        arguments(MINIMAL.replace("8GiB", "8G"), "node.yaml:4: storage.capacity: invalid size"),
        arguments(MINIMAL.replace("8GiB", "1MiB"), "must be at least 64MiB"),
        arguments(MINIMAL + "controller.stallTimeout: 0", "must be greater than 0"),
        arguments(MINIMAL + "tls:", "node.yaml:7: expected 'key: value' lines for [tls."),
        arguments(MINIMAL + "tls.certificateFile: a.pem", "tls.privateKeyFile: this key is"),
        arguments(MINIMAL + "listenAddress: 7400", "listenAddress: invalid address '7400'"),
        arguments(MINIMAL + "listenAddress: 192.0.2.1:1", "192.0.2.1:1 is not a loopback address"),
        arguments(MINIMAL + "admin.address: 0.0.0.0:1", "admin.address: 0.0.0.0:1 is not a loop"),
        arguments(MINIMAL.replace("127.0.0.1", "zk.example.com"), "Configure zookeeper.tls"),
        arguments(MINIMAL + TLS + "listenAddress: 0.0.0.0:1", "advertisedAddress: 0.0.0.0:1 is a"),
        arguments(MINIMAL + "access: [{principal: a}]", "access: requires the tls section"),
        arguments(MINIMAL + TLS + "access: [{principal: a}]", ":8: logPrefix: this key is"),
        arguments(MINIMAL + TLS + "access: [{principal: a, logPrefix: a*}]", "no wildcards"),
        arguments(MINIMAL + TLS + "access: [{principal: puffin-node-a}]", "so it is a node"),
        arguments(
            MINIMAL + TLS + "access: [{principal: a, right: all, logPrefix: a}]",
            "right: invalid right 'all'"));
  }

  private NodeConfig loadConfig(String text, Map<String, String> environment) throws IOException {
    return NodeConfigLoader.loadConfig(
        Files.writeString(directory.resolve("node.yaml"), text), environment);
  }
}
