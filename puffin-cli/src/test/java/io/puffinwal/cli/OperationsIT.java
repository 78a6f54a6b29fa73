package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.cli.fault.DataDirectories;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.console.ExitCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The procedures of docs/operate/operations.md, each on its own cluster. */
class OperationsIT extends CommandClusterFixture {
  private static final String RECORDS = "first\nsecond\n";

  /** With a timeout of 10 s each, these attempts last as long as the timeout of other commands. */
  private static final int MAX_ATTEMPT_COUNT = 6;

  @Test
  void appendSaysThatTheClusterIsFull() throws Exception {
    runner.startCluster("");
    String lines = ("x".repeat(1 << 20) + "\n").repeat(256);

    CommandRunner.Result result = runner.runCommand("log append large --timeout 20s", lines);

    assertThat(result.stderr()).containsIgnoringCase("storage nodes are full");
  }

  @Test
  void showsVersionsAndRefusesUnsupportedFeatureLevel() throws Exception {
    startClusterWithRecords("");
    String version = runner.runSuccessfully("--version").stdout().strip().replace("puffin ", "");
    Process reader = runner.startCommand("log read orders --follow");
    try {
      JsonNode status =
          runner.waitForOutput("cluster status -o json", "ByVersion\":\\{\"" + version).parseJson();
      assertThat(status.at("/nodes/0/version").asText()).isEqualTo(version);
      int level = status.get("featureLevel").asInt();

      assertThat(runner.runSuccessfully("cluster raise-level").stdout()).contains("is " + level);
      assertThat(
              runner
                  .runCommand("cluster raise-level --level -1")
                  .assertExitCode(ExitCodes.USAGE)
                  .stderr())
          .contains("--level must not be negative");
      assertThat(
              runner
                  .runCommand("cluster raise-level --yes --level " + (level + 1))
                  .assertExitCode(1)
                  .stderr())
          .contains("node a1 has version " + version, "a client has version " + version);
    } finally {
      reader.destroyForcibly();
    }
  }

  @Test
  void reportsDeadNodeAndReplacesItsDisk() throws Exception {
    JsonNode firstManifest = startClusterWithRecords("");
    LocalNode node = openCluster().getNodes().get(1);
    node.process().kill();

    assertThat(runner.waitForOutput("cluster status", "\n +a1 +a ").assertExitCode(1).stdout())
        .containsPattern("! +b1 +b +\\S+ +UNREACHABLE");
    assertThat(runner.runSuccessfully("node inspect --directory cluster/data/b1").stdout())
        .contains("intact");
    assertThat(runner.runSuccessfully("node format --config cluster/b1.yaml").stdout())
        .contains("already formatted");
    Files.writeString(
        directory.resolve("cluster/other.yaml"),
        Files.readString(node.configFile()).replace("nodeId: b1", "nodeId: b2"));
    assertThat(
            runner.runCommand("node format --config cluster/other.yaml").assertExitCode(1).stderr())
        .contains("belongs to node b1");
    DataDirectories.deleteContents(node.dataDirectory());
    assertThat(runner.runCommand("node start --config cluster/b1.yaml").assertExitCode(1).stderr())
        .contains("node format");

    JsonNode secondManifest = runner.startCluster("");
    runner.runSuccessfully("cluster health --wait 2m");

    assertThat(secondManifest.at("/nodes/0/pid")).isEqualTo(firstManifest.at("/nodes/0/pid"));
    assertThat(secondManifest.at("/nodes/1/pid")).isNotEqualTo(firstManifest.at("/nodes/1/pid"));
    runner.stopCluster();
    JsonNode report =
        runner.runSuccessfully("node inspect --directory cluster/data/b1 -o json").parseJson();
    assertThat(report.get("recordCount").asLong()).isEqualTo(2);
  }

  @Test
  void reportsUnknownOutcomeWithoutMajority() throws Exception {
    runner.startCluster("");
    Process writer = startWriterWithOneRecord();
    try {
      openCluster().getNodes().subList(0, 2).forEach(node -> node.process().kill());

      writer.outputWriter().append("pending\n").flush();

      assertThat(writer.inputReader().readLine()).isNull();
      assertThat(writer.waitFor()).isEqualTo(3);
      assertThat(writer.errorReader().readAllAsString()).contains("--epoch 1 --sequence 1");
    } finally {
      writer.destroy();
    }
  }

  @Test
  void keepsRecordsWhenEveryOriginalNodeIsDecommissioned() throws Exception {
    startClusterWithRecords("--partitions 64");
    runner.startCluster("--nodes-per-zone 2");
    List<Integer> voterCounts;
    long conditionChangeCount;
    Predicate<Integer> isBalanced = count -> count >= 24 && count <= 40;
    // A node that stalls loses its partitions again. Nothing else excuses an imbalance.
    do {
      conditionChangeCount = countConditionChanges();
      runner.runSuccessfully("cluster rebalance --wait 2m");
      voterCounts =
          runner
              .waitForOutput("cluster status -o json", "\"healthy\":true")
              .assertExitCode(0)
              .parseJson()
              .get("nodes")
              .valueStream()
              .map(node -> node.get("voterCount").asInt())
              .toList();
    } while (!voterCounts.stream().allMatch(isBalanced)
        && countConditionChanges() > conditionChangeCount);
    assertThat(voterCounts).hasSize(6).allMatch(isBalanced);

    for (LocalNode node : openCluster().getNodes().subList(0, 3)) {
      runner.runSuccessfully("node decommission --yes --wait 2m " + node.id());
      node.process().kill();
    }

    runner.runSuccessfully("cluster health --wait 2m");
    assertThat(runner.runSuccessfully("log read orders").stdout()).isEqualTo(RECORDS);
  }

  @Test
  void undrainFailsUnfinishedDecommission() throws Exception {
    startClusterWithRecords("--partitions 64 --nodes-per-zone 2");
    // Without zone b, the drain cannot complete.
    openCluster().getNodes().stream()
        .filter(node -> node.zone().equals("b"))
        .forEach(node -> node.process().kill());
    Process decommission = runner.startCommand("node decommission --yes --wait 2m a1");
    try {
      assertThat(decommission.errorReader().readLine()).startsWith("Partitions: ");

      runner.runSuccessfully("node undrain a1");

      assertThat(decommission.errorReader().readAllAsString()).contains("no longer draining");
      assertThat(decommission.waitFor()).isEqualTo(1);
    } finally {
      decommission.destroy();
    }
    assertThat(runner.runSuccessfully("log read orders").stdout()).isEqualTo(RECORDS);
  }

  @Test
  void supersededProcessExitsWithItsOwnCode() throws Exception {
    runner.startCluster("--partitions 64");
    runner.startCluster("--nodes-per-zone 2");
    openCluster().getNodes().getFirst().process().kill();
    Process node = runner.startCommand("node start --config cluster/a1.yaml");
    try {
      runner.runSuccessfully("cluster health --wait 2m");

      runner.runSuccessfully("node decommission --yes --wait 2m a1");

      assertThat(node.waitFor()).isEqualTo(ExitCodes.SUPERSEDED);

      node = runner.startCommand("node start --config cluster/a1.yaml");
      assertThat(node.waitFor())
          .as("exit code of a start after the removal")
          .isEqualTo(ExitCodes.SUPERSEDED);
    } finally {
      node.destroy();
    }
  }

  @Test
  void requiresAuthorizedCertificateAfterRestartWithTlsAndZoneLatency() throws Exception {
    startClusterWithRecords("--tls --zone-rtt 2ms");
    runner.stopCluster();
    runner.startCluster("");
    runner.runSuccessfully("certificate issue --principal guest --directory cluster/tls");
    runner.runSuccessfully("certificate issue --principal operator --directory foreign");

    assertThat(runner.runSuccessfully("log read orders").stdout()).isEqualTo(RECORDS);
    assertReadIsRefused("cluster/tls/guest.pem", "guest");
    assertReadIsRefused("foreign/operator.pem", "TLS");
  }

  /** The short timeout also covers the first record, so its expiry there selects a new log. */
  private Process startWriterWithOneRecord() throws Exception {
    for (int attempt = 1; ; attempt++) {
      Process writer = runner.startCommand("log append orders-%d --timeout 10s".formatted(attempt));
      writer.outputWriter().append("acknowledged\n").flush();
      String sequence = writer.inputReader().readLine();
      if (sequence != null) {
        assertThat(sequence).isEqualTo("0");
        return writer;
      }
      String stderr = writer.errorReader().readAllAsString();
      assertThat(stderr).containsPattern("timed out|within --timeout");
      assertThat(attempt).as("attempt count; stderr=%s", stderr).isLessThan(MAX_ATTEMPT_COUNT);
    }
  }

  private long countConditionChanges() throws IOException {
    Pattern pattern = Pattern.compile("Node \\w+ is (DOWN|SLOW)");
    long count = 0;
    for (LocalNode node : openCluster().getNodes()) {
      count += pattern.matcher(Files.readString(node.process().getLogFile())).results().count();
    }
    return count;
  }

  private void assertReadIsRefused(String file, String expectedCause) throws Exception {
    String command =
        "log read orders --timeout 10s --tls-certificate %s --tls-key %s".formatted(file, file);
    runner.waitForRefusal(command, expectedCause);
  }

  private JsonNode startClusterWithRecords(String flags) throws Exception {
    JsonNode manifest = runner.startCluster(flags);
    runner.runCommand("log append orders", RECORDS).assertExitCode(0);
    return manifest;
  }
}
