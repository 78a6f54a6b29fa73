package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.protocol.cluster.Release;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Upgrades a cluster under load node by node, rolls it back, upgrades it again and raises the
 * level. The old release is a real build of an earlier version, and so are the clients until the
 * raise.
 */
class RollingUpgradeIT extends CommandClusterFixture {
  private static final String HISTORY_FLAGS = " --run upgrade --history history --logs 16";

  /**
   * The recorder of 0.3.1 abandons a standby after three operation timeouts, and reports a false P2
   * violation if the takeover then succeeds. Three of these timeouts exceed the test's timeout.
   */
  private static final String OLD_RECORDER_TIMEOUT_FLAG = " --timeout 201s";

  private final List<Process> clients = new ArrayList<>();
  private long nextFeedSequence;

  @AfterEach
  void killClients() {
    clients.forEach(Process::destroyForcibly);
  }

  @ParameterizedTest
  @CsvSource({"0.3.1, 3, 5", "0.4.0, 5, 6"})
  void upgradesRollsBackAndRaisesTheLevelWithoutAFailedAppend(
      String oldVersion, int oldMinLevel, int oldLevel) throws Exception {
    EarlierRelease oldRelease = EarlierRelease.buildRelease(oldVersion);
    runner.selectRelease(oldRelease);
    runner.startCluster("--tls");
    Process oldRecorder = startRecorder("--duration 1h" + OLD_RECORDER_TIMEOUT_FLAG);
    AtomicBoolean isAppending = new AtomicBoolean(true);
    FutureTask<Long> appendCount = startAppends(isAppending);
    boolean hasConsumerCommand = oldLevel > Release.MIN_FEATURE_LEVEL;
    if (hasConsumerCommand) {
      verifyCursor();
    }

    runner.selectCurrentRelease();
    runner.runSuccessfully("node check --config cluster/a1.yaml");
    restartZones(Release.CURRENT.version(), oldLevel);
    // The old release must read what new nodes and a new client have written at its level.
    assertThat(startRecorder("--duration 5s").waitFor()).isZero();
    verifyCursor();
    if (oldLevel == Release.MIN_FEATURE_LEVEL) {
      verifyImportRefusal();
    }
    runner.selectRelease(oldRelease);
    restartZones(oldVersion, oldLevel);
    if (hasConsumerCommand) {
      verifyCursor();
    }
    runner.selectCurrentRelease();
    restartZones(Release.CURRENT.version(), oldLevel);

    assertThat(runner.runCommand("cluster raise-level --yes").assertExitCode(1).stderr())
        .contains("a client has version " + oldVersion)
        .doesNotContain("node a1");
    assertThat(oldRecorder.isAlive()).isTrue();
    oldRecorder.destroyForcibly().waitFor();
    isAppending.set(false);
    long oldRecordCount = appendCount.get();
    Process newRecorder = startRecorder("--duration 1h");
    runner.waitForOutput(
        "cluster raise-level --yes", "The feature level is " + Release.CURRENT.maxFeatureLevel());
    assertThat(startRecorder("--duration 5s").waitFor()).isZero();
    newRecorder.destroyForcibly().waitFor();

    runner.runSuccessfully("verify final-read" + HISTORY_FLAGS);
    JsonNode report = runner.runCommand("verify check --history history -o json").parseJson();
    assertThat(report.get("violations"))
        .as("violations of the history in %s", directory.resolve("history"))
        .isEmpty();
    assertThat(report.at("/outcomeCounts/timestamp.read").asLong()).isPositive();
    assertThat(runner.runSuccessfully("log read orders").stdout().lines())
        .hasSize((int) oldRecordCount)
        .containsOnly("record");
    verifyTimestamps();
    verifyCursor();
    verifyRefusal(oldRelease, oldMinLevel + "-" + oldLevel);
    verifyCursor();
  }

  /** Replaces each zone's node and ZooKeeper server by the selected release, of {@code version}. */
  private void restartZones(String version, int featureLevel) throws Exception {
    for (LocalNode node : openCluster().getNodes()) {
      node.process().kill();
      openCluster().getZooKeepers().get(node.zoneIndex()).kill();
      runner.startCluster("--tls");
      runner.runSuccessfully("cluster health --wait 2m");
    }
    JsonNode status = runner.runSuccessfully("cluster status -o json").parseJson();
    assertThat(status.get("nodes").findValuesAsText("version"))
        .containsExactly(version, version, version);
    assertThat(status.get("featureLevel").asInt()).isEqualTo(featureLevel);
  }

  /** The selected release must continue at the cursor that the previous call has committed. */
  private void verifyCursor() throws Exception {
    runner.runCommand("log append feed/1", "record\n").assertExitCode(0);
    Process consumer = runner.startCommand("consumer read feed --prefix feed/");
    clients.add(consumer);
    assertThat(consumer.inputReader().readLine())
        .contains("\"sequence\":" + nextFeedSequence + ",");
    nextFeedSequence++;
    runner.waitForOutput(
        "consumer describe feed", "feed/1 +" + nextFeedSequence + " +" + nextFeedSequence);
    consumer.destroyForcibly().waitFor();
  }

  /** The single record would be accepted at level 5, and the batch after it would not. */
  private void verifyImportRefusal() throws Exception {
    String export =
        """
        {"log":"imported","sequence":0,"epoch":1,"payloadBase64":"YQ=="}
        {"log":"imported","sequence":1,"epoch":1,"batchSize":2,"payloadBase64":"Yg=="}
        {"log":"imported","sequence":2,"epoch":1,"batchSize":2,"batchIndex":1,"payloadBase64":"Yw=="}
        """;
    assertThat(
            runner
                .runCommand("log import - --accept-unverified", export)
                .assertExitCode(1)
                .stderr())
        .contains("A restore needs feature level 6");
    assertThat(runner.runSuccessfully("log list").stdout()).doesNotContain("imported");
  }

  private void verifyTimestamps() throws Exception {
    long startMillis = System.currentTimeMillis();
    runner.runCommand("log append payments", "first\n").assertExitCode(0);
    runner.runCommand("log append payments", "second\n").assertExitCode(0);
    JsonNode record = runner.runSuccessfully("log read payments -o json --from 1").parseJson();
    long timestampMillis = record.get("timestampMillis").asLong();
    assertThat(timestampMillis).isBetween(startMillis, System.currentTimeMillis());
    assertThat(
            runner.runSuccessfully("log read payments --since 2020-01-01T01:00:00+01:00").stdout())
        .isEqualTo("first\nsecond\n");
    assertThat(
            runner
                .runSuccessfully(
                    "log read payments --since " + Instant.ofEpochMilli(timestampMillis))
                .stdout())
        .isEqualTo("second\n");
    JsonNode epochs =
        runner.runSuccessfully("log describe payments -o json").parseJson().get("epochs");
    assertThat(epochs).hasSize(2);
    assertThat(epochs.at("/1/openTimeMillis").asLong()).isBetween(startMillis, timestampMillis);
    assertThat(epochs.at("/1/principal").asText()).contains("operator");
  }

  /** The old release must leave the data directory of a higher level as it is. */
  private void verifyRefusal(EarlierRelease oldRelease, String oldLevels) throws Exception {
    LocalNode node = openCluster().getNodes().getFirst();
    node.process().kill();
    Map<Path, FileTime> expectedTimes = readModificationTimes(node.dataDirectory());
    runner.selectRelease(oldRelease);
    assertThat(runner.runCommand("node start --config cluster/a1.yaml").assertExitCode(1).stderr())
        .contains("Unsupported cluster state format");
    assertThat(readModificationTimes(node.dataDirectory())).isEqualTo(expectedTimes);
    runner.waitForRefusal(
        "log list --timeout 3s",
        "clientVersions=" + oldLevels + " nodeVersion=" + Release.CURRENT.maxFeatureLevel());
    runner.selectCurrentRelease();
    runner.startCluster("--tls");
    runner.runSuccessfully("cluster health --wait 2m");
  }

  private static Map<Path, FileTime> readModificationTimes(Path dataDirectory) throws IOException {
    Map<Path, FileTime> timeByPath = new HashMap<>();
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      for (Path path : paths.toList()) {
        timeByPath.put(path, Files.getLastModifiedTime(path));
      }
    }
    return timeByPath;
  }

  private Process startRecorder(String flags) throws Exception {
    clients.add(
        runner.startServer(
            "verify record --rate 1000 --writers 4 --readers 2 " + flags + HISTORY_FLAGS,
            Files.createTempFile(directory, "recorder", ".log")));
    return clients.getLast();
  }

  /** Appends to one log in one epoch. The task fails unless every append commits. */
  private FutureTask<Long> startAppends(AtomicBoolean isAppending) throws Exception {
    Process writer = runner.startCommand("log append orders");
    clients.add(writer);
    FutureTask<Long> task =
        new FutureTask<>(
            () -> {
              long sequence = 0;
              try (BufferedWriter input = writer.outputWriter()) {
                for (; isAppending.get(); sequence++) {
                  input.append("record\n").flush();
                  assertThat(writer.inputReader().readLine()).isEqualTo(String.valueOf(sequence));
                }
              }
              assertThat(writer.waitFor()).isZero();
              return sequence;
            });
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
