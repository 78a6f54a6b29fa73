package io.puffinwal.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TruncationGuardTest {
  private static final String REQUIRED =
      """
      nodeId: a1
      storage: {directory: ., capacity: 8GiB}
      zookeeper.connectString: 127.0.0.1:2181
      """;
  private static final String TLS =
      "tls: {certificateFile: a.pem, privateKeyFile: a.pem, trustedCertificatesFile: ca.crt}\n";
  private static final String ACCESS =
      """
      access:
        - right: admin
          logPrefix: ""
          principal: ledger-operator
        # 🐧 is outside the basic multilingual plane.
        - principal: auditor
          right: read
          logPrefix: >-
            ledger/audit/
        - principal: sandbox
          right: write
          logPrefix: ledger/sandbox one/
      """;
  private static final String FIRST_LIMIT = "limits:\n- {logPrefix: a/, maxRetainedBytes: 9MiB}\n";
  private static final String LIMITS = FIRST_LIMIT + "- maxRetainedBytes: 1MiB\n  logPrefix: b/c\n";
  private static final List<String> SECTIONS =
      List.of(
          TLS,
          ACCESS,
          LIMITS,
          """
          quotas:
          - {logPrefix: a/, maxSpaceShare: 20%}
          - maxBytesPerSecondPerNode: 10MiB
            logPrefix: b/c
          - logPrefix: c/
            maxSpaceShare: 25%
            maxLogsPerNode: 5000
          """,
          "zookeeper.secretFile: secret\n",
          "zookeeper.tls: {keyStoreFile: z.pem, trustStoreFile: z.crt}\n");

  @TempDir Path directory;

  /** Returns one file for each section, in which that section is the last. */
  static Stream<String> listCompleteFiles() {
    String all = String.join("", SECTIONS);
    return SECTIONS.stream().map(last -> REQUIRED + all.replace(last, "") + last);
  }

  @ParameterizedTest
  @MethodSource("listCompleteFiles")
  void noTruncationWidensAccessOrDropsALimitAtRestart(String text) throws IOException {
    NodeConfig expected = startNode(text);
    for (NodeConfig config : listAcceptedTruncations(text)) {
      assertThat(config.accessRules())
          .as(config.source().text())
          .isSubsetOf(expected.accessRules());
      assertThat(config.limits()).as(config.source().text()).isEqualTo(expected.limits());
      assertThat(config.tls()).as(config.source().text()).isEqualTo(expected.tls());
      assertThat(config.zooKeeper().tls()).isNotNull();
      assertThat(config.zooKeeper().secretFile()).isNotNull();
    }
  }

  @Test
  void noTruncationOfANewLimitRaisesTheLimitOfOtherLogs() throws IOException {
    String oldLimit = "- maxRetainedBytes: 1MiB\n  logPrefix: ledger/\n";
    String newLimit = "- maxRetainedBytes: 9MiB\n  logPrefix: ledger/large/\n";
    startNode(REQUIRED + "limits:\n" + oldLimit);

    for (String limits : List.of(oldLimit + newLimit, newLimit + oldLimit)) {
      String text = REQUIRED + "limits:\n" + limits;
      Map<String, Long> expected = parseConfig(text).limits().maxBytesByPrefix();
      assertThat(listAcceptedTruncations(text))
          .isNotEmpty()
          .allSatisfy(
              config ->
                  assertThat(expected).containsAllEntriesOf(config.limits().maxBytesByPrefix()));
    }
  }

  @Test
  void refusesEveryTruncationOfTheShippedSampleAtFirstStart() throws IOException {
    String text = Files.readString(Path.of(System.getProperty("puffin.home"), "conf/node.yaml"));
    String localText = text.replace("/var/lib/puffin/data", ".").strip();

    assertThat(listAcceptedTruncations(localText))
        .extracting(config -> config.source().text())
        .containsExactly(localText);
  }

  @Test
  void requiresTheSecretsLineBreakTogetherWithTheEndMarker() throws IOException {
    String text = "requireEndMarker: true\n" + REQUIRED + "zookeeper.secretFile: secret\n...\n";
    Files.writeString(directory.resolve("secret"), "0".repeat(40));
    assertThatThrownBy(() -> startNode(text)).hasMessageContaining("final line break");

    Files.writeString(directory.resolve("secret"), "0".repeat(64) + "\n");
    assertThat(isAccepted(text)).isTrue();
  }

  /** Without requireEndMarker, a file that is cut between keys equals a complete file. */
  @Test
  void firstStartKeepsOnlyTheCompleteLimitsOfATruncatedFile() {
    Map<String, Long> limits = parseConfig(REQUIRED + LIMITS).limits().maxBytesByPrefix();

    assertThat(listAcceptedTruncations(REQUIRED + LIMITS))
        .map(config -> config.limits().maxBytesByPrefix())
        .containsOnly(Map.of(), Map.of("a/", 9L << 20), limits);
    assertThat(listAcceptedTruncations("requireEndMarker: true\n" + REQUIRED + LIMITS)).isEmpty();
  }

  @Test
  void noTruncationCreatesARuleAtFirstStart() {
    String text = REQUIRED + TLS + ACCESS;

    assertThat(
            listAcceptedTruncations(text).stream().flatMap(config -> config.accessRules().stream()))
        .isNotEmpty()
        .isSubsetOf(parseConfig(text).accessRules());
  }

  @Test
  void refusesPlaintextAfterTlsUnlessTheFileHasAnEndMarker() throws IOException {
    startNode(REQUIRED + TLS);

    assertThatThrownBy(() -> startNode(REQUIRED)).hasMessageContainingAll("tls:", "line '...'");
    assertThat(startNode(REQUIRED + "...\n").tls()).isNull();
    assertThat(startNode(REQUIRED).tls()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "limits: []",
        "limits: [{logPrefix: a/, maxRetainedBytes: 9MiB}]\n",
        FIRST_LIMIT + "...",
        FIRST_LIMIT + "zone: a\n"
      })
  void removesLimitFromTerminatedList(String limits) throws IOException {
    startNode(REQUIRED + LIMITS);

    assertThat(startNode(REQUIRED + limits).limits().maxBytesByPrefix()).doesNotContainKey("b/c");
  }

  @Test
  void raisesLimitAndRevokesLastRule() throws IOException {
    startNode(REQUIRED + TLS + ACCESS + LIMITS);

    assertThat(
            startNode(REQUIRED + TLS + ACCESS + LIMITS.replace("1MiB", "2MiB"))
                .limits()
                .maxBytesByPrefix())
        .containsEntry("b/c", 2L << 20);
    assertThat(startNode(REQUIRED + TLS + LIMITS + ACCESS.split("  #", 2)[0]).accessRules())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "zone: a",
        "access:\n  - {principal: ledger, right: write, logPrefix: ledger/}",
        "access:\n  - principal: ledger\n    right: write\n    logPrefix: \"\"",
        "access:\n  - principal: ledger\n    logPrefix: ledger/\n    right: write",
        "limits:\n  - logPrefix: ledger/\n    maxRetainedBytes: 1GiB"
      })
  void acceptsUnambiguousEndWithoutLineBreak(String end) throws IOException {
    assertThat(startNode(REQUIRED + TLS + end).nodeId()).isEqualTo("a1");
  }

  @Test
  void replacesDamagedRecord() throws IOException {
    startNode(REQUIRED + LIMITS);
    Path record = directory.resolve(TruncationGuard.FILE_NAME);
    Files.writeString(record, Files.readString(record).replace("b/c", "b/d"));

    startNode(REQUIRED + LIMITS);

    assertThatThrownBy(() -> startNode(REQUIRED + FIRST_LIMIT))
        .hasMessageContaining("logPrefix='b/c'");
  }

  private List<NodeConfig> listAcceptedTruncations(String text) {
    return IntStream.rangeClosed(REQUIRED.length(), text.length())
        .filter(length -> !Character.isHighSurrogate(text.charAt(length - 1)))
        .mapToObj(length -> text.substring(0, length))
        .filter(this::isAccepted)
        .map(this::parseConfig)
        .toList();
  }

  private boolean isAccepted(String text) {
    try {
      TruncationGuard.open(parseConfig(text));
      return true;
    } catch (ConfigException e) {
      return false;
    }
  }

  private NodeConfig startNode(String text) throws IOException {
    NodeConfig config = parseConfig(text);
    TruncationGuard.open(config).storeSettings();
    return config;
  }

  private NodeConfig parseConfig(String text) {
    return NodeConfigLoader.parseConfig(
        new ConfigSource(directory.resolve("node.yaml"), text, Map.of()));
  }
}
