package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.cli.local.LocalNode;
import java.io.BufferedWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Upgrades a cluster under load node by node, rolls it back, upgrades it again and raises the
 * level. The old release is this build with a {@code Release} class that supports only level 3.
 */
class RollingUpgradeIT extends CommandClusterFixture {
  private static final String HISTORY_FLAGS =
      " --run upgrade --history history --logs 16 --no-consumers";

  private final List<Process> clients = new ArrayList<>();

  @AfterEach
  void killClients() {
    clients.forEach(Process::destroyForcibly);
  }

  @Test
  void upgradesRollsBackAndRaisesTheLevelWithoutAFailedAppend() throws Exception {
    Path oldRelease = compileOldRelease();
    Path newRelease = Files.createDirectory(directory.resolve("new-release"));
    runner.setPreferredClasses(oldRelease);
    runner.startCluster("--tls");
    Process oldRecorder = startRecorder("1h");
    AtomicBoolean isAppending = new AtomicBoolean(true);
    FutureTask<Long> appendCount = startAppends(isAppending);

    for (Path release : List.of(newRelease, oldRelease, newRelease)) {
      runner.setPreferredClasses(release);
      for (LocalNode node : openCluster().getNodes()) {
        node.process().kill();
        runner.startCluster("--tls");
        runner.runSuccessfully("cluster health --wait 2m");
      }
      JsonNode status = runner.runSuccessfully("cluster status -o json").parseJson();
      assertThat(status.get("nodes").findValuesAsText("version"))
          .hasSize(3)
          .allMatch(version -> version.equals("0.0.3") == release.equals(oldRelease));
      assertThat(status.get("featureLevel").asInt()).isEqualTo(3);
      assertThat(clients).allMatch(Process::isAlive);
    }
    assertThat(runner.runCommand("cluster raise-level --yes").assertExitCode(1).stderr())
        .contains("a client has version 0.0.3")
        .doesNotContain("node a1");
    assertThat(oldRecorder.isAlive()).isTrue();
    oldRecorder.destroyForcibly().waitFor();
    isAppending.set(false);
    long oldRecordCount = appendCount.get();
    Process newRecorder = startRecorder("1h");
    runner.waitForOutput("cluster raise-level --yes", "The feature level is 5");
    assertThat(startRecorder("5s").waitFor()).isZero();
    newRecorder.destroyForcibly().waitFor();

    runner.runSuccessfully("verify final-read" + HISTORY_FLAGS);
    JsonNode report = runner.runCommand("verify check --history history -o json").parseJson();
    assertThat(report.get("violations")).isEmpty();
    assertThat(report.at("/outcomeCounts/timestamp.read").asLong()).isPositive();
    verifyTimestamps(oldRecordCount);
    verifyRefusal(oldRelease, newRelease);
  }

  private void verifyTimestamps(long oldRecordCount) throws Exception {
    long startMillis = System.currentTimeMillis();
    runner.runCommand("log append orders", "first\n").assertExitCode(0);
    runner.runCommand("log append orders", "second\n").assertExitCode(0);
    JsonNode record =
        runner
            .runSuccessfully("log read orders -o json --from " + (oldRecordCount + 1))
            .parseJson();
    long timestampMillis = record.get("timestampMillis").asLong();
    assertThat(timestampMillis).isBetween(startMillis, System.currentTimeMillis());
    assertThat(runner.runSuccessfully("log read orders --since 2020-01-01T01:00:00+01:00").stdout())
        .isEqualTo("first\nsecond\n");
    assertThat(
            runner
                .runSuccessfully("log read orders --since " + Instant.ofEpochMilli(timestampMillis))
                .stdout())
        .isEqualTo("second\n");
    JsonNode epochs =
        runner.runSuccessfully("log describe orders -o json").parseJson().get("epochs");
    assertThat(epochs).hasSize(2);
    assertThat(epochs.at("/1/openTimeMillis").asLong()).isBetween(startMillis, timestampMillis);
    assertThat(epochs.at("/1/principal").asText()).contains("operator");
  }

  /** The old release must leave the data directory of a higher level as it is. */
  private void verifyRefusal(Path oldRelease, Path newRelease) throws Exception {
    openCluster().getNodes().getFirst().process().kill();
    runner.setPreferredClasses(oldRelease);
    assertThat(runner.runCommand("node start --config cluster/a1.yaml").assertExitCode(1).stderr())
        .contains("Data directory", "is at feature level 5");
    runner.waitForRefusal("log list --timeout 3s", "clientVersions=3-3 nodeVersion=5");
    runner.setPreferredClasses(newRelease);
    runner.startCluster("--tls");
    runner.runSuccessfully("cluster health --wait 2m");
  }

  private Process startRecorder(String duration) throws Exception {
    clients.add(
        runner.startServer(
            "verify record --rate 1000 --writers 4 --readers 2 --duration "
                + duration
                + HISTORY_FLAGS,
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

  private Path compileOldRelease() throws Exception {
    Path outputDirectory = Files.createDirectory(directory.resolve("old-release"));
    String source =
        Files.readString(
            Path.of(
                System.getProperty("puffin.home"),
                "puffin-protocol/src/main/java/io/puffinwal/protocol/cluster/Release.java"));
    Path sourceFile =
        Files.writeString(
            outputDirectory.resolve("Release.java"),
            source.replaceFirst("CURRENT = .*;", "CURRENT = new Release(\"0.0.3\", 3);"));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-d",
                    outputDirectory.toString(),
                    sourceFile.toString()))
        .isZero();
    return outputDirectory;
  }
}
