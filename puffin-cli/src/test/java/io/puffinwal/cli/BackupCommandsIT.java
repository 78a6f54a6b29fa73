package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.cli.local.PortReservation;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The {@code backup} commands, through the loss of a cluster. */
class BackupCommandsIT extends CommandClusterFixture {
  private static final String STORE = " --store file://store";

  private final List<Process> instances = new ArrayList<>();

  @AfterEach
  void killInstances() {
    instances.forEach(Process::destroyForcibly);
  }

  @Test
  void restoresALostClusterAndContinuesInANewTimeline() throws Exception {
    runner.startCluster("");
    assertFailure("backup status" + STORE, "does not exist");
    Instant middleTime = writeBackup();
    assertFailure("backup restore --yes" + STORE, "source of this backup");
    runner.stopCluster();
    Files.move(directory.resolve("cluster"), directory.resolve("lost-cluster"));

    assertThat(readStdout("backup read ledger/a" + STORE)).isEqualTo("0\n1\n2\n3\n4\n");
    assertThat(readStdout("backup read ledger/a --from 1 --to 3" + STORE)).isEqualTo("1\n2\n3\n");
    assertThat(readStdout("backup read ledger/a --since " + middleTime + STORE)).isEqualTo("4\n");
    assertFailure("backup read other" + STORE, "no such log");
    String head =
        runner.runSuccessfully("backup verify -o json" + STORE).parseJson().get("head").asText();

    runner.startCluster("");
    assertFailure("backup restore --yes --until " + Instant.now() + STORE, "not complete through");
    runner.runCommand("backup restore" + STORE).assertExitCode(2);
    JsonNode result =
        runner
            .runSuccessfully(
                "backup restore -y -o json --prefix ledger/a --until " + middleTime + STORE)
            .parseJson();
    assertThat(result.get("logs")).hasSize(1);
    assertThat(result.at("/logs/0/endSequence").asLong()).isEqualTo(4);
    assertThat(readStdout("log read ledger/a -o json")).hasLineCount(4).contains("\"batchSize\":2");
    // An earlier time is a prefix of a later one, like an interrupted restore.
    assertThat(readStdout("backup restore --yes" + STORE)).containsPattern("ledger/a +0 +5 ");
    assertFailure("log append ledger/a --epoch 9", "epoch");
    runner.runCommand("log append ledger/a --epoch 10", "5\n").assertExitCode(0);

    assertFailure("backup start --prefix ledger/" + STORE, "another cluster");
    startInstance(" --timeline 2");
    waitForWatermark();
    assertThat(readStdout("backup read ledger/a" + STORE)).endsWith("4\n5\n");
    assertThat(readStdout("backup read ledger/a --timeline 1" + STORE)).endsWith("3\n4\n");
    assertThat(readStdout("backup verify --head " + head + STORE))
        .contains(head, "Timeline 2 is intact");
    Files.delete(
        directory.resolve("store/timeline-000001/shard-07/uploads/000000000001-000000000001"));
    assertThat(runner.runCommand("backup verify" + STORE).assertExitCode(1).stdout())
        .contains("missing", "shard-07");
  }

  @Test
  void startWaitsForTheClusterAndStopsAlthoughTheStoreIsUnresponsive() throws Exception {
    runner.startCluster("");
    runner.stopCluster();
    Path logFile = directory.resolve("waiting.log");
    Process instance =
        runner.startServer("backup start --prefix ledger/ --timeout 3s" + STORE, logFile);
    instances.add(instance);
    waitForText(instance, logFile, "Waiting for the cluster");
    runner.startCluster("");
    waitForText(instance, logFile, "Backing up");

    // Each upload reads the timeline, and opening a FIFO without a writer blocks.
    Path fifo = directory.resolve("fifo");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    Files.move(fifo, directory.resolve("store/timelines/000001"), StandardCopyOption.ATOMIC_MOVE);
    runner.stopCluster();
    instance.destroy();

    instance.waitFor();
    assertThat(logFile).content().contains("Exiting before the instance has closed");
  }

  @Test
  void startWithAnUnusableMetricsAddressChangesNothing() throws Exception {
    runner.startCluster("");
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertFailure(
          "backup start --prefix ledger/ --metrics-listen 127.0.0.1:"
              + socket.getLocalPort()
              + STORE,
          "Cannot listen");
    }

    assertThat(directory.resolve("store")).doesNotExist();
    assertThat(readStdout("consumer list")).doesNotContain("backup-");
  }

  /** Returns a time between the records 3 and 4 of ledger/a. */
  private Instant writeBackup() throws Exception {
    try (PortReservation ports = PortReservation.reserveRange(0, 1)) {
      String address = "127.0.0.1:" + ports.getBasePort();
      Process instance = startInstance(" --metrics-listen " + address);
      runner.runCommand("log append ledger/a --batch-size 2", "0\n1\n2\n3\n").assertExitCode(0);
      runner.runCommand("log append ledger/b", "b\n").assertExitCode(0);
      runner.runCommand("log append other", "other\n").assertExitCode(0);
      Instant middleTime = Instant.now();
      runner.runCommand("log append ledger/a --epoch 9", "4\n").assertExitCode(0);
      waitForWatermark();
      try (var metrics = URI.create("http://" + address + "/metrics").toURL().openStream()) {
        assertThat(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
            .containsPattern("puffin_backup_shards\\{backup=\"backup-\\w+\"} 64")
            .containsPattern("puffin_backup_watermark_timestamp_seconds\\S+ [1-9]")
            .contains("puffin_backup_compaction_failures_total");
      }
      instance.destroy();
      instance.waitFor();
      return middleTime;
    }
  }

  private Process startInstance(String flags) throws Exception {
    Path logFile = directory.resolve("instance-" + instances.size() + ".log");
    Process instance = runner.startServer("backup start --prefix ledger/" + STORE + flags, logFile);
    instances.add(instance);
    waitForText(instance, logFile, "Backing up");
    return instance;
  }

  private static void waitForText(Process instance, Path logFile, String expectedText)
      throws Exception {
    while (!Files.readString(logFile).contains(expectedText)) {
      assertThat(instance.isAlive()).as(Files.readString(logFile)).isTrue();
      Thread.sleep(100);
    }
  }

  private void waitForWatermark() throws Exception {
    Instant now = Instant.now();
    JsonNode watermark;
    do {
      watermark =
          runner.runSuccessfully("backup status -o json" + STORE).parseJson().get("watermark");
    } while (watermark.isNull() || Instant.parse(watermark.asText()).isBefore(now));
  }

  private String readStdout(String commandLine) throws Exception {
    return runner.runSuccessfully(commandLine).stdout();
  }

  private void assertFailure(String commandLine, String expectedMessage) throws Exception {
    assertThat(runner.runCommand(commandLine).assertExitCode(1).stderr()).contains(expectedMessage);
  }
}
