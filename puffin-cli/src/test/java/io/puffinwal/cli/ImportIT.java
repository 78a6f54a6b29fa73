package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.PuffinClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportIT {
  @Test
  void restoresAnExportWithItsSequences(@TempDir Path directory) throws Exception {
    List<String> lines = exportCluster(Files.createDirectory(directory.resolve("source")));
    Path file = directory.resolve("records.jsonl");
    var runner = new CommandRunner(Files.createDirectory(directory.resolve("target")));
    runner.startCluster("");
    try {
      String export = String.join("\n", lines);
      String cutExport = String.join("\n", lines.subList(0, 3));
      assertRefused(runner, cutExport, "has no trailer");
      assertRefused(runner, String.join("\n", lines.subList(2, lines.size())), "has changed");
      assertRefused(runner, export.replace("\"ZA==\"", "\"ZQ==\""), "has changed");
      assertRefused(runner, "", "is empty");
      assertThat(runner.runSuccessfully("log list").stdout()).doesNotContain("empty");

      // An interrupted import, and two repetitions. The file has a BOM and CRLF line ends.
      runner.runCommand("log import - --accept-unverified", cutExport).assertExitCode(0);
      runner.runCommand("log import - --prefix sh", export).assertExitCode(0);
      Files.writeString(file, "\uFEFF" + String.join("\r\n", lines));
      runner.runSuccessfully("log import " + file);
      runner.runSuccessfully("log import " + file);

      assertThat(runner.runSuccessfully("log read shard --from 1").stdout()).isEqualTo("b\nc\nd\n");
      String timestampField = "\"timestampMillis\":(\\d{13})";
      assertThat(
              findValues(timestampField, runner.runSuccessfully("log read shard -o json").stdout()))
          .hasSize(3)
          .isEqualTo(findValues(timestampField, String.join("", lines)));
      assertThat(runner.runCommand("log append shard", "e\n").stdout()).isEqualTo("4\n");
      assertThat(runner.runCommand("log append empty", "z\n").stdout()).isEqualTo("2\n");
      assertThat(runner.runSuccessfully("log list").stdout()).doesNotContain("unused");
      assertThat(runner.runCommand("log append unused", "s\n").stdout()).isEqualTo("3\n");
      assertThat(runner.runCommand("log import --prefix unused " + file).assertExitCode(1).stderr())
          .contains("log=unused exists with other records");
      assertThat(runner.runSuccessfully("log read unused").stdout()).isEqualTo("s\n");
      var changed = runner.runCommand("log import --prefix empty " + file, "");
      changed.assertExitCode(1);
      assertThat(changed.stderr()).contains("log=empty exists with other records");
    } finally {
      runner.stopCluster();
    }
  }

  @Test
  void restoresTheCursorAndTheHeldRecordsOfAConsumer(@TempDir Path directory) throws Exception {
    var source = new CommandRunner(Files.createDirectory(directory.resolve("source")));
    JsonNode sourceManifest = source.startCluster("");
    try (PuffinClient client = connectClient(sourceManifest)) {
      try (LogConsumer consumer = client.openConsumer("warehouse", "ledger/").join()) {
        source.runCommand("log append ledger/1", "a\n").assertExitCode(0);
        consumer.commitPages(consumer.pollPages(Duration.ofMinutes(1)).join()).join();
      }
      source.runCommand("log append ledger/1 --batch-size 2", "b\nc\n").assertExitCode(0);
      source.runCommand("log append ledger/1", "d\n").assertExitCode(0);
      source.runSuccessfully("log truncate ledger/1 --below 3 --yes");
      client
          .openEventConsumer(
              "warehouse", "ledger/", ConsumerOptions.DEFAULT.withInternalLogs().withCapExemption())
          .join()
          .close();
    } finally {
      source.stopCluster();
    }
    List<String> dataDirectories = sourceManifest.findValuesAsText("dataDirectory");
    String exportCommand = "node export --directory ";
    String failedExport = source.runCommand(exportCommand + dataDirectories.getFirst()).stdout();
    String export =
        source
            .runSuccessfully(exportCommand + String.join(" --directory ", dataDirectories))
            .stdout();

    assertThat(export).startsWith("{\"header\":{\"formatVersion\":2,");
    source.startCluster("");
    try {
      assertRefused(source, export, "the cluster is the source of this export");
    } finally {
      source.stopCluster();
    }

    var target = new CommandRunner(Files.createDirectory(directory.resolve("target")));
    try (PuffinClient client = connectClient(target.startCluster(""))) {
      assertRefused(target, failedExport, "--accept-incomplete");
      assertThat(target.runCommand("log import -", export).assertExitCode(0).stdout())
          .contains("Imported 1 logs with 1 records.", "Restored 1 consumers");

      assertThat(client.describeConsumers().join())
          .singleElement()
          .matches(consumer -> consumer.includesInternalLogs() && consumer.isExemptFromCap());
      assertThat(target.runSuccessfully("log read ledger/1").stdout()).isEqualTo("d\n");
      assertThat(client.listConsumerCursors("warehouse").join())
          .containsExactly(new ConsumerCursor("warehouse", "ledger/1", 1, 3, 4));
      try (LogConsumer consumer = client.openConsumer("warehouse", "ledger/").join()) {
        LogPage page = consumer.pollPages(Duration.ofMinutes(1)).join().getFirst();
        assertThat(page.records().getFirst().payload()).containsExactly('b');
        assertThat(page.records().getFirst().batchSize()).isEqualTo(2);
      }
    } finally {
      target.stopCluster();
    }
  }

  @Test
  void expiresTheSourceEpochsAndAcceptsTheNextFencingToken(@TempDir Path directory)
      throws Exception {
    List<String> lines =
        List.of(
            "{\"log\":\"chosen\",\"sequence\":0,\"epoch\":2,\"payloadBase64\":\"YQ==\"}",
            "{\"log\":\"deleted\",\"sequence\":0,\"epoch\":2,\"deleted\":true,\"payloadBase64\":null}",
            "{\"log\":\"token\",\"sequence\":0,\"epoch\":1,\"payloadBase64\":\"YQ==\"}",
            "{\"log\":\"token\",\"sequence\":1,\"epoch\":7,\"payloadBase64\":\"Yg==\"}");
    Path file = directory.resolve("records.jsonl");
    var runner = new CommandRunner(directory);
    runner.startCluster("");
    try {
      for (int lineCount : new int[] {3, 4, 4}) {
        Files.write(file, lines.subList(0, lineCount));
        runner.runSuccessfully("log import --accept-unverified " + file);
      }

      runner.runCommand("log append token --epoch 7", "x\n").assertExitCode(1);
      runner.runCommand("log append token --epoch 8", "c\n").assertExitCode(0);
      runner.runCommand("log append deleted --epoch 3", "a\n").assertExitCode(0);
      runner.runCommand("log append chosen", "b\n").assertExitCode(0);
      runner.runCommand("log append chosen --epoch 3", "c\n").assertExitCode(0);
      runner.runCommand("log append omitted", "a\nb\n").assertExitCode(0);

      assertThat(runner.runSuccessfully("log resolve token --epoch 8 --sequence 2").stdout())
          .isEqualTo("committed\n");
      for (String arguments :
          List.of(
              "token --epoch 7", "deleted --epoch 2", "chosen --epoch 3", "omitted --epoch 1")) {
        assertThat(runner.runCommand("log resolve " + arguments + " --sequence 1").stderr())
            .contains("expired");
      }
    } finally {
      runner.stopCluster();
    }
  }

  @Test
  void expiresTheSourceEpochsOfAnExistingPrefix(@TempDir Path directory) throws Exception {
    var runner = new CommandRunner(directory);
    runner.startCluster("");
    try {
      runner.runCommand("log append payments", "a\n").assertExitCode(0);
      String storedRecord = runner.runSuccessfully("log read payments -o json").stdout();
      long timestampMillis =
          Long.parseLong(findValues("\"timestampMillis\":(\\d+)", storedRecord).getFirst());
      Path file =
          Files.write(
              directory.resolve("records.jsonl"),
              IntStream.range(0, 3)
                  .mapToObj(index -> formatRecord(index, index + 1, timestampMillis))
                  .toList());

      runner.runSuccessfully("log import --accept-unverified " + file);
      runner.runCommand("log append payments", "b\n").assertExitCode(0);

      for (int epoch : new int[] {2, 3}) {
        assertThat(runner.runCommand("log resolve payments --sequence 2 --epoch " + epoch).stderr())
            .contains("expired");
      }
    } finally {
      runner.stopCluster();
    }
  }

  @Test
  void secondImportAcceptsTheNextFencingToken(@TempDir Path directory) throws Exception {
    List<String> lines = List.of(formatRecord(0, 7, 0), formatRecord(1, 7, 0));
    Path file = directory.resolve("records.jsonl");
    var runner = new CommandRunner(directory);
    runner.startCluster("");
    try {
      for (int lineCount : new int[] {1, 2}) {
        Files.write(file, lines.subList(0, lineCount));
        runner.runSuccessfully("log import --accept-unverified " + file);
      }

      runner.runCommand("log append payments --epoch 8", "b\n").assertExitCode(0);
    } finally {
      runner.stopCluster();
    }
  }

  @Test
  void repeatedImportConsumesNoTokenAndAnExportKeepsTheSourceEpoch(@TempDir Path directory)
      throws Exception {
    Path file =
        Files.write(
            directory.resolve("records.jsonl"),
            List.of(
                "{\"log\":\"deleted\",\"sequence\":3,\"epoch\":8,\"deleted\":true,\"payloadBase64\":null}",
                "{\"log\":\"empty\",\"sequence\":3,\"epoch\":9,\"payloadBase64\":null}",
                formatRecord(0, 1, 0)));
    var runner = new CommandRunner(directory);
    List<String> dataDirectories = runner.startCluster("").findValuesAsText("dataDirectory");
    try {
      runner.runSuccessfully("log import --accept-unverified " + file);
      runner.runSuccessfully("log import --accept-unverified " + file);

      runner.runCommand("log append payments --epoch 2", "b\n").assertExitCode(0);
    } finally {
      runner.stopCluster();
    }
    String export =
        runner
            .runSuccessfully(
                "node export --directory " + String.join(" --directory ", dataDirectories))
            .stdout();
    assertThat(findValues("\"epoch\":(\\d+)", export)).containsExactly("8", "9", "1", "2");
  }

  @Test
  void refusesTokensUpToALastEpochWithoutRecords(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("records.jsonl"), formatRecord(0, 9, 0));
    var source = new CommandRunner(Files.createDirectory(directory.resolve("source")));
    List<String> dataDirectories = source.startCluster("").findValuesAsText("dataDirectory");
    try {
      // Epoch 9 is only in the reservation of "payments", and only in the metadata of "idle".
      source.runSuccessfully("log import --accept-unverified " + file);
      source.runCommand("log append idle --epoch 7", "a\n").assertExitCode(0);
      source.runSuccessfully("log recover idle --epoch 9 --yes");
      // The open without a token skips epochs, so the export must state the token offset.
      source.runSuccessfully("log recover skipped --yes");
      source.runCommand("log append skipped --epoch 9", "a\n").assertExitCode(0);
    } finally {
      source.stopCluster();
    }
    Files.writeString(
        file,
        source
            .runSuccessfully(
                "node export --directory " + String.join(" --directory ", dataDirectories))
            .stdout());
    var target = new CommandRunner(Files.createDirectory(directory.resolve("target")));
    target.startCluster("");
    try {
      target.runSuccessfully("log import " + file);

      for (String name : List.of("idle", "payments", "skipped")) {
        target.runCommand("log append " + name + " --epoch 8", "x\n").assertExitCode(1);
        assertThat(target.runCommand("log append " + name + " --epoch 10", "b\n").stdout())
            .isEqualTo("1\n");
        assertThat(target.runCommand("log resolve " + name + " --epoch 9 --sequence 0").stderr())
            .contains("expired");
      }
    } finally {
      target.stopCluster();
    }
  }

  @Test
  void expiresTheSourceEpochsOfACompleteLog(@TempDir Path directory) throws Exception {
    var runner = new CommandRunner(directory);
    runner.startCluster("");
    try {
      runner.runCommand("log append payments", "a\n").assertExitCode(0);
      String storedRecord = runner.runSuccessfully("log read payments -o json").stdout();
      long timestampMillis =
          Long.parseLong(findValues("\"timestampMillis\":(\\d+)", storedRecord).getFirst());
      Path file =
          Files.writeString(
              directory.resolve("records.jsonl"), formatRecord(0, 1, timestampMillis));

      runner.runSuccessfully("log import --accept-unverified " + file);
      runner.runCommand("log append payments", "b\n").assertExitCode(0);

      assertThat(runner.runCommand("log resolve payments --sequence 1 --epoch 2").toString())
          .contains("expired");
    } finally {
      runner.stopCluster();
    }
  }

  @Test
  void importsARecordAboveTheGreatestFencingToken(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(directory.resolve("records.jsonl"), formatRecord(0, (1L << 62) + 1, 0));
    var runner = new CommandRunner(directory);
    runner.startCluster("");
    try {
      runner.runSuccessfully("log import --accept-unverified " + file);
      runner.runSuccessfully("log import --accept-unverified " + file);

      runner.runCommand("log append payments --epoch " + (1L << 62), "b\n").assertExitCode(1);
      assertThat(runner.runCommand("log append payments", "b\n").stdout()).isEqualTo("1\n");
      assertThat(
              runner
                  .runCommand("log resolve payments --sequence 1 --epoch " + ((1L << 62) + 2))
                  .stderr())
          .contains("expired");
    } finally {
      runner.stopCluster();
    }
  }

  @Test
  void keepsADeletedLogDeleted(@TempDir Path directory) throws Exception {
    var runner = new CommandRunner(directory);
    runner.startCluster("");
    try {
      runner.runCommand("log append deleted", "a\n").assertExitCode(0);
      runner.runSuccessfully("log delete deleted --yes");
      Path file =
          Files.writeString(
              directory.resolve("records.jsonl"),
              "{\"log\":\"deleted\",\"sequence\":0,\"payloadBase64\":\"YQ==\"}");

      assertThat(
              runner
                  .runCommand("log import --accept-unverified " + file)
                  .assertExitCode(1)
                  .stderr())
          .contains("deleted earlier");
      assertThat(runner.runSuccessfully("log list").stdout()).doesNotContain("deleted");
    } finally {
      runner.stopCluster();
    }
  }

  @Test
  void namesTheLimitThatStopsAnImport(@TempDir Path directory) throws Exception {
    var runner = new CommandRunner(directory);
    runner.startCluster("");
    try {
      prependConfig(
          runner, directory, "limits: [{logPrefix: limited, maxRetainedBytes: 100KiB}]\n");
      String lineSuffix = ",\"payloadBase64\":\"" + "A".repeat(16_000) + "\"}";
      Path file =
          Files.write(
              directory.resolve("records.jsonl"),
              IntStream.range(0, 2000)
                  .mapToObj(index -> "{\"log\":\"limited\",\"sequence\":" + index + lineSuffix)
                  .toList());

      runner
          .waitForOutput(
              "log import --accept-unverified --timeout 3s " + file, "maxRetainedBytes=100KiB")
          .assertExitCode(1);
    } finally {
      runner.stopCluster();
    }
  }

  @Test
  void truncatesHeldRecordsThatExceedALimitWithoutExpiringTheirConsumers(@TempDir Path directory)
      throws Exception {
    var runner = new CommandRunner(directory);
    runner.startCluster("");
    try {
      prependConfig(
          runner,
          directory,
          "consumers: {maxHeldShare: 50%}\nlimits: [{logPrefix: limited, maxRetainedBytes: 4MiB}]\n");
      String lineFormat =
          "{\"log\":\"limited\",\"sequence\":%d,\"truncated\":%b,\"payloadBase64\":\""
              + "A".repeat(16_000)
              + "\"}";
      List<String> lines = new ArrayList<>();
      for (String name : List.of("current", "lagging")) {
        lines.add(
            "{\"consumer\":{\"name\":\"%s\",\"logPrefix\":\"\",\"principal\":\"\"}}"
                .formatted(name));
      }
      IntStream.range(0, 1500)
          .forEach(index -> lines.add(lineFormat.formatted(index, index < 1499)));
      lines.add("{\"cursor\":{\"consumer\":\"current\",\"log\":\"limited\",\"sequence\":1500}}");
      Path file = Files.write(directory.resolve("records.jsonl"), lines);

      runner.runSuccessfully("log import --accept-unverified " + file);

      try (PuffinClient client = connectClient(runner.startCluster(""))) {
        assertThat(client.listLogCursors("limited").join())
            .containsExactly(
                new ConsumerCursor("current", "limited", 1500, 1499, 1500),
                new ConsumerCursor("lagging", "limited", 0, 1499, 1500));
      }
    } finally {
      runner.stopCluster();
    }
  }

  /** Restarts the cluster with {@code lines} at the start of each node's configuration. */
  private static void prependConfig(CommandRunner runner, Path directory, String lines)
      throws Exception {
    for (String nodeId : List.of("a1", "b1", "c1")) {
      Path configFile = directory.resolve("cluster/" + nodeId + ".yaml");
      Files.writeString(configFile, lines + Files.readString(configFile));
    }
    runner.stopCluster();
    runner.startCluster("");
  }

  private static void assertRefused(CommandRunner runner, String export, String expectedReason)
      throws Exception {
    assertThat(runner.runCommand("log import -", export).assertExitCode(1).stderr())
        .contains(expectedReason);
  }

  private static PuffinClient connectClient(JsonNode manifest) {
    return PuffinClient.createBuilder(manifest.get("endpoints").asText())
        .setOperationTimeout(Duration.ofMinutes(1))
        .build();
  }

  private static String formatRecord(long sequence, long epoch, long timestampMillis) {
    return "{\"log\":\"payments\",\"sequence\":%d,\"epoch\":%d,\"timestampMillis\":%d,\"payloadBase64\":\"YQ==\"}"
        .formatted(sequence, epoch, timestampMillis);
  }

  private static List<String> findValues(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
  }

  private static List<String> exportCluster(Path directory) throws Exception {
    var runner = new CommandRunner(directory);
    List<String> dataDirectories = runner.startCluster("").findValuesAsText("dataDirectory");
    try {
      runner.runCommand("log append shard", "a\nb\nc\nd\n").assertExitCode(0);
      runner.runSuccessfully("log truncate shard --below 1 --yes");
      runner.runCommand("log append empty", "x\ny\n").assertExitCode(0);
      runner.runSuccessfully("log truncate empty --below 2 --yes");
      runner.runCommand("log append unused", "p\nq\nr\n").assertExitCode(0);
      runner.runSuccessfully("log delete unused --yes");
    } finally {
      runner.stopCluster();
    }
    return runner
        .runSuccessfully("node export --directory " + String.join(" --directory ", dataDirectories))
        .stdout()
        .lines()
        .toList();
  }
}
