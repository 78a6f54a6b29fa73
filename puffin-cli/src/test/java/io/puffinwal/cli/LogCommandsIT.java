package io.puffinwal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.cli.CommandRunner.Result;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogCommandsIT {
  private static final Path FULL_DEVICE = Path.of("/dev/full");
  private static CommandRunner runner;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    runner = new CommandRunner(directory);
    runner.startCluster("");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    runner.stopCluster();
  }

  @Test
  void preservesEveryLineAcrossWriters() throws Exception {
    assertThat(appendLines("lines", "first\n\ncrlf\r\n")).isEqualTo("0\n1\n2\n");
    assertThat(appendLines("lines", "é without line feed")).isEqualTo("3\n");

    assertThat(readLines("lines")).isEqualTo("first\n\ncrlf\r\né without line feed\n");
    assertThat(readLines("lines --from 2 --to 3")).isEqualTo("crlf\r\n");
    assertThat(readLines("lines --from 4")).isEmpty();
  }

  @Test
  void appendsReadsAndTruncatesWholeBatches() throws Exception {
    Result result = runner.runCommand("log append batches --batch-size 2", "a\nb\nc\nd\ne\n");

    assertThat(result.assertExitCode(1).stdout()).isEqualTo("0\n1\n2\n3\n");
    assertThat(result.stderr()).contains("input line 5", "ends inside a batch");
    assertThat(readLines("batches")).isEqualTo("a\nb\nc\nd\n");
    assertThat(readLines("batches --to 1")).isEqualTo("a\nb\n");
    assertThat(readLines("batches --from 3 -o json")).contains("\"batchIndex\":1,\"batchSize\":2");
    assertThat(runner.runCommand("log truncate batches --below 3 --yes").assertExitCode(1).stderr())
        .contains("start, 2, or its end, 4");
    runner.runCommand("log append batches --batch-size 1001", "").assertExitCode(2);
    assertThat(
            runner
                .runSuccessfully("log describe batches -o json")
                .parseJson()
                .get("epoch")
                .asLong())
        .as("no refused command fenced")
        .isEqualTo(1);
  }

  @Test
  void appendsMoreLinesThanTheClientQueueHolds() throws Exception {
    String lines = IntStream.range(0, 30_000).mapToObj(index -> index + "\n").collect(joining());

    assertThat(appendLines("many", lines)).isEqualTo(lines);
    assertThat(readLines("many")).isEqualTo(lines);
  }

  @Test
  void namesTheCommittedLinesIfStdoutFails() throws Exception {
    String lines = IntStream.range(0, 200_000).mapToObj(index -> index + "\n").collect(joining());

    String stderr =
        runner.runCommand("log append no-stdout", lines, FULL_DEVICE).assertExitCode(3).stderr();

    assertThat(stderr)
        .contains(
            "The first %d input lines are committed, from sequence 0"
                .formatted(readLines("no-stdout").lines().count()));
  }

  @Test
  void neverSucceedsIfTheResultCannotBeWritten() throws Exception {
    runner.runCommand("log recover no-result --yes", "", FULL_DEVICE).assertExitCode(3);
    runner.runCommand("log describe no-result", "", FULL_DEVICE).assertExitCode(1);
  }

  @Test
  void convertsBinaryRecords() throws Exception {
    appendLines("binary --encoding hex", "000aff\n");

    assertThat(readLines("binary --encoding base64")).isEqualTo("AAr/\n");
    assertThat(readLines("binary --output json"))
        .matches(
            "\\{\"sequence\":0,\"epoch\":1,\"timestampMillis\":\\d{13},\"payloadBase64\":\"AAr/\"}\n");
  }

  @Test
  void commitsLinesBeforeAnOversizedRecordAndNoneAfter() throws Exception {
    String largestLine = "x".repeat(LogWriter.MAX_PAYLOAD_BYTES) + "\n";

    Result result =
        runner.runCommand("log append oversized", largestLine + "x" + largestLine + "last\n");

    assertThat(result.assertExitCode(1).stdout()).isEqualTo("0\n");
    assertThat(result.stderr()).contains("input line 2", "2097152");
    assertThat(readLines("oversized")).isEqualTo(largestLine);
  }

  @Test
  void recoverFencesRunningWriterAndFollowerSeesSuccessor() throws Exception {
    Process follower = runner.startCommand("log read takeover --follow --to 2");
    Process writer = runner.startCommand("log append takeover --epoch 7");
    try {
      writeLine(writer, "kept");
      assertThat(writer.inputReader().readLine()).isEqualTo("0");
      assertThat(follower.inputReader().readLine()).isEqualTo("kept");
      runner.runCommand("log resolve takeover --epoch 7 --sequence 1").assertExitCode(3);

      assertThat(runner.runSuccessfully("log recover takeover --yes -o json").stdout())
          .isEqualTo("{\"epoch\":8,\"startSequence\":0,\"endSequence\":1}\n");
      writeLine(writer, "fenced");

      assertThat(writer.waitFor()).isEqualTo(1);
      assertThat(writer.errorReader().readAllAsString()).contains("input line 2", "fenced");
      assertThat(resolveAppend("takeover --epoch 7 --sequence 0")).isEqualTo("committed\n");
      assertThat(resolveAppend("takeover --epoch 7 --sequence 1")).isEqualTo("absent\n");
      appendLines("takeover", "successor\n");
      assertThat(follower.inputReader().readLine()).isEqualTo("successor");
      assertThat(follower.waitFor()).isZero();
    } finally {
      writer.destroy();
      follower.destroy();
    }
  }

  @Test
  void truncatesOnlyWhenConfirmedAndInRange() throws Exception {
    appendLines("trim", "a\nb\nc\n");

    assertThat(runner.runCommand("log truncate trim --below 2").assertExitCode(2).stderr())
        .contains("discards 2 records", "--yes");
    runner.runCommand("log truncate trim --below 4 --yes").assertExitCode(1);
    JsonNode description = runner.runSuccessfully("log describe trim -o json").parseJson();
    assertThat(description.get("epoch").asLong()).as("no refused command fenced").isEqualTo(1);
    assertThat(description.at("/segments/0/replicas")).hasSize(3);

    runner.runSuccessfully("log truncate trim --below 2 --yes");
    assertThat(readLines("trim")).isEqualTo("c\n");
    assertThat(runner.runCommand("log read trim --from 1").assertExitCode(1).stderr())
        .contains("truncated");
  }

  @Test
  void listsAndDeletesLogs() throws Exception {
    appendLines("group/b", "record\n");
    appendLines("group/a", "");
    assertThat(runner.runSuccessfully("log list --prefix group/").stdout())
        .isEqualTo("group/a\ngroup/b\n");

    runner.runSuccessfully("log delete group/b --yes");

    assertThat(runner.runSuccessfully("log list --prefix group/ -o json").stdout())
        .isEqualTo("[\"group/a\"]\n");
    assertThat(runner.runCommand("log read group/b").assertExitCode(1).stderr())
        .contains("does not exist");
  }

  @Test
  void listsTheLastNameWithItsTrailingSpace() throws Exception {
    String endpoints = runner.startCluster("").get("endpoints").asText();
    try (PuffinClient client =
        PuffinClient.createBuilder(endpoints).setOperationTimeout(Duration.ofMinutes(1)).build()) {
      client.openWriter("spaces/7 ").join().close();
    }

    assertThat(runner.runSuccessfully("log list --prefix spaces/").stdout())
        .isEqualTo("spaces/7 \n");
  }

  @Test
  void followsFromATimeThroughAnOutage() throws Exception {
    appendLines("since", "record\n");
    runner.stopCluster();
    Process follower =
        runner.startCommand("log read since --follow --since 2020-01-01T00:00:00Z --timeout 2s");
    try {
      String firstDiagnostic =
          follower
              .errorReader()
              .lines()
              .filter(line -> line.contains("timed out"))
              .findFirst()
              .orElse("");
      runner.startCluster("");

      assertThat(firstDiagnostic).contains("Waiting for the cluster");
      assertThat(follower.inputReader().readLine()).isEqualTo("record");
    } finally {
      follower.destroy();
    }
  }

  @Test
  void refusesATimeThatATruncatedRecordMayMatch() throws Exception {
    appendLines("dated", "truncated\nretained\n");
    runner.runSuccessfully("log truncate dated --below 1 --yes");
    long timestampMillis =
        runner
            .runSuccessfully("log read dated -o json")
            .parseJson()
            .get("timestampMillis")
            .asLong();

    for (String flags : List.of("", " --follow --to 2", " --to 1")) {
      var result = runner.runCommand("log read dated --since 2020-01-01T00:00:00Z" + flags);
      assertThat(result.assertExitCode(1).stderr()).contains("truncated", "--from 1");
      assertThat(result.stdout()).isEmpty();
    }
    appendLines("dated", "later\n");
    assertThat(readLines("dated --since " + Instant.ofEpochMilli(timestampMillis + 1)))
        .isEqualTo("later\n");
  }

  @Test
  void refusesARecordWithALineFeedUnlessAnEncodingIsChosen() throws Exception {
    appendLines("line-feed --encoding hex", "61\n620a63\n");

    var result = runner.runCommand("log read line-feed").assertExitCode(1);

    assertThat(result.stdout()).isEqualTo("a\n");
    assertThat(result.stderr()).contains("sequence=1", "--encoding");
    assertThat(readLines("line-feed --encoding hex")).isEqualTo("61\n620a63\n");
    assertThat(readLines("line-feed --encoding text")).isEqualTo("a\nb\nc\n");
  }

  @Test
  void doesNotAdviseToFormatARunningNode() throws Exception {
    String address = runner.startCluster("").get("endpoints").asText().split(",", -1)[0];

    assertThat(runner.runSuccessfully("node add a1=a/" + address).stdout())
        .contains("already registered")
        .doesNotContain("format");
  }

  private static String appendLines(String arguments, String lines) throws Exception {
    return runner.runCommand("log append " + arguments, lines).assertExitCode(0).stdout();
  }

  private static String readLines(String arguments) throws Exception {
    return runner.runSuccessfully("log read " + arguments).stdout();
  }

  private static String resolveAppend(String arguments) throws Exception {
    return runner.runSuccessfully("log resolve " + arguments).stdout();
  }

  private static void writeLine(Process process, String line) throws IOException {
    process.getOutputStream().write((line + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
  }
}
