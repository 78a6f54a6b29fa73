package io.puffinwal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code consumer read}, alone and as a group whose processes are killed and paused. */
class ConsumerReadIT extends CommandClusterFixture {
  private static final int LOG_COUNT = 60;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private record Instance(Process process, Path outputFile) {
    /** Returns {@code LOG:SEQUENCE} of each complete line, and verifies its payload. */
    List<String> listRecords() throws IOException {
      String output = Files.readString(outputFile);
      List<String> records = new ArrayList<>();
      var mapper = new ObjectMapper();
      for (String line : output.substring(0, output.lastIndexOf('\n') + 1).lines().toList()) {
        JsonNode json = mapper.readTree(line);
        records.add(json.get("log").asText() + ":" + json.get("sequence").asLong());
        assertThat(json.get("payloadBase64").binaryValue())
            .asString(UTF_8)
            .isEqualTo(records.getLast());
      }
      return records;
    }

    void sendSignal(String signalName) throws Exception {
      assertThat(new ProcessBuilder("kill", "-" + signalName, "" + process.pid()).start().waitFor())
          .isZero();
    }
  }

  private final List<Instance> instances = new ArrayList<>();
  private final List<String> appendedRecords = new ArrayList<>();

  @AfterEach
  void killInstances() {
    instances.forEach(instance -> instance.process.destroyForcibly());
  }

  @Test
  void printsEveryRecordAcrossStopsKillsAndPauses() throws Exception {
    runner.startCluster("");
    try (PuffinClient client =
        openCluster().createClientBuilder().setOperationTimeout(TIMEOUT).build()) {
      List<LogWriter> writers =
          IntStream.range(0, LOG_COUNT)
              .mapToObj(index -> client.openWriter("shop/\"" + index).join())
              .toList();
      client.openConsumer("feed", "shop/").join().close();
      checkRunsWithoutGroup(writers);
      checkGroup(writers);
      waitUntil(
          () ->
              client.listConsumerCursors("feed").join().stream()
                  .allMatch(cursor -> cursor.getLagRecordCount() == 0));
    }
    assertThat(runner.runCommand("consumer read feed --prefix other/").assertExitCode(1).stderr())
        .contains("registered with another prefix");
    assertThat(
            runner
                .runCommand("consumer read a/b --prefix shop/ --group")
                .assertExitCode(2)
                .stderr())
        .contains("no '/'");
  }

  /** The downstream program would need a minute for the backlog, and never stops reading. */
  @Test
  void signalEndsASlowOutputAtTheCommittedRecord() throws Exception {
    runner.startCluster("");
    try (PuffinClient client =
        openCluster().createClientBuilder().setOperationTimeout(TIMEOUT).build()) {
      client.openConsumer("feed", "shop/").join().close();
      LogWriter writer = client.openWriter("shop/0").join();
      for (int count = 0; count < 30; count++) {
        writer.appendBatch(Collections.nCopies(10, new byte[10_000])).join();
      }
      Process process = runner.startCommand("consumer read feed --prefix shop/");
      Instance instance = new Instance(process, directory);
      instances.add(instance);
      BufferedReader output = process.inputReader(UTF_8);
      String lastLine = output.readLine();

      instance.sendSignal("TERM");
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        lastLine = line;
        Thread.sleep(200);
      }

      assertThat(client.listConsumerCursors("feed").join().getFirst().sequence())
          .isEqualTo(new ObjectMapper().readTree(lastLine).get("sequence").asLong() + 1);
    }
  }

  private void checkRunsWithoutGroup(List<LogWriter> writers) throws Exception {
    appendRecords(writers);
    Process closedOutput = runner.startCommand("consumer read feed --prefix shop/");
    closedOutput.getInputStream().close();
    assertThat(closedOutput.waitFor()).isNotZero();

    for (int run = 0; run < 2; run++) {
      Instance instance = startInstance("");
      appendRecords(writers);
      waitUntilPrinted();
      instance.sendSignal("TERM");
      instance.process.waitFor();
    }
    assertThat(listPrintedRecords()).doesNotHaveDuplicates();
  }

  private void checkGroup(List<LogWriter> writers) throws Exception {
    List<Instance> group =
        List.of(startInstance("--group"), startInstance("--group"), startInstance("--group"));
    for (Instance instance : group) {
      waitUntil(
          () -> {
            appendRecords(writers);
            return !instance.listRecords().isEmpty();
          });
    }
    runner.waitForOutput("group list", "consumer-feed +\\S+ +3 +64 +0");

    appendRecords(writers);
    group.get(0).sendSignal("STOP");
    appendRecords(writers);
    waitUntilPrinted();
    group.get(0).sendSignal("CONT");
    for (Instance victim : group.subList(1, 3)) {
      appendRecords(writers);
      victim.sendSignal("KILL");
      appendRecords(writers);
      waitUntilPrinted();
    }
  }

  private Instance startInstance(String flags) throws IOException {
    Path outputFile = Files.createTempFile(directory, "records", "");
    Process process = runner.startCommand("consumer read feed --prefix shop/ " + flags, outputFile);
    instances.add(new Instance(process, outputFile));
    return instances.getLast();
  }

  /** Appends one record to each log and truncates it, so that only the consumer holds it. */
  private void appendRecords(List<LogWriter> writers) {
    List<CompletableFuture<?>> truncations = new ArrayList<>();
    for (LogWriter writer : writers) {
      appendedRecords.add(writer.getName() + ":" + writer.getCommittedEndSequence());
      truncations.add(
          writer
              .appendRecord(appendedRecords.getLast().getBytes(UTF_8))
              .thenCompose(sequence -> writer.truncateLog(sequence + 1)));
    }
    truncations.forEach(CompletableFuture::join);
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos).as("condition within %s", TIMEOUT).isNegative();
      Thread.sleep(100);
    }
  }

  private void waitUntilPrinted() throws Exception {
    waitUntil(() -> new HashSet<>(listPrintedRecords()).equals(Set.copyOf(appendedRecords)));
  }

  private List<String> listPrintedRecords() throws IOException {
    List<String> records = new ArrayList<>();
    for (Instance instance : instances) {
      records.addAll(instance.listRecords());
    }
    return records;
  }
}
