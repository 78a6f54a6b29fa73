package io.puffinwal.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.puffinwal.cli.local.LocalCluster;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ExitCodes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConsumerCommandsIT extends CommandClusterFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void showsLagAndDropsConsumerWithoutFencing() throws Exception {
    runner.startCluster("");
    assertThat(runner.runSuccessfully("consumer list -o json").parseJson()).isEmpty();
    try (PuffinClient client = createClient()) {
      client.openConsumer("audit", "ledger/0").join().close();
      LogWriter writer = createBacklog(client);

      try (LogConsumer mirror = client.openConsumer("mirror", "ledger/").join()) {
        mirror
            .commitPages(
                List.of(new LogPage("ledger/1", List.of(new LogRecord(3, 1, new byte[1])))))
            .join();
      }
      assertThat(readRows("consumer list"))
          .containsExactly(
              "CONSUMER PREFIX LOGS LAG HELD",
              "audit ledger/0 1 1 0",
              "mirror ledger/ 2 2 0",
              "warehouse ledger/ 2 5 2");
      client.dropConsumer("mirror").join();
      assertThat(readRows("consumer describe warehouse"))
          .containsExactly("LOG CURSOR END LAG HELD", "ledger/1 1 5 4 2", "ledger/0 0 1 1 0");
      assertThat(
              runner
                  .runCommand("consumer skip warehouse ledger/1 --yes")
                  .assertExitCode(1)
                  .stderr())
          .contains("nothing was skipped", "cursor=1");
      assertThat(runner.runCommand("consumer skip audit ledger/1 --yes").assertExitCode(1).stderr())
          .contains("does not follow the log");
      assertThat(runner.runCommand("consumer drop warehouse").assertExitCode(2).stderr())
          .contains("releases 2 truncated records", "--yes");

      runner.runSuccessfully("consumer drop warehouse --yes");

      assertThat(runner.runSuccessfully("consumer list -o json").stdout())
          .isEqualToIgnoringWhitespace(
              """
              [{"name": "audit", "logPrefix": "ledger/0", "logCount": 1,
                "lagRecordCount": 1, "heldRecordCount": 0}]
              """);
      for (String arguments : List.of("describe warehouse", "drop warehouse --yes")) {
        assertThat(runner.runCommand("consumer " + arguments).assertExitCode(1).stderr())
            .contains("has been dropped: consumer=warehouse");
      }
      assertThat(writer.appendRecord(new byte[1]).join()).isEqualTo(5);
    }
  }

  @Test
  void skipsASegmentWhoseRecordIsCorruptInEveryZone() throws Exception {
    String corruptPayload = "a-payload-that-is-corrupt-in-every-zone";
    runner.startCluster("");
    try (PuffinClient client = createClient()) {
      client.openConsumer("warehouse", "ledger/").join().close();
    }
    // Each command opens a segment, and closes the previous one.
    runner.runCommand("log append ledger/1", corruptPayload + "\nskipped\n").assertExitCode(0);
    runner.runCommand("log append ledger/1", "delivered\n").assertExitCode(0);
    runner.runSuccessfully("cluster health --wait 2m");
    runner.waitForFailure("consumer skip warehouse ledger/1 --yes", "has the records");
    runner.stopCluster();
    LocalCluster cluster = openCluster();
    for (int zoneIndex = 0; zoneIndex < 3; zoneIndex++) {
      cluster.startZooKeeper(zoneIndex);
    }
    for (LocalNode node : cluster.getNodes()) {
      corruptPayload(node.dataDirectory(), corruptPayload);
      cluster.startNode(node);
    }

    try (PuffinClient client = createClient()) {
      // The reads of this instance make each node detect the corruption.
      try (LogConsumer blockedConsumer = client.openConsumer("warehouse", "ledger/").join()) {
        CompletableFuture<List<LogPage>> blockedPoll = blockedConsumer.pollPages(TIMEOUT);
        runner
            .waitForOutput(
                "consumer skip warehouse ledger/1", "never receive the records \\[0, 2\\)")
            .assertExitCode(ExitCodes.USAGE);
        assertThat(blockedPoll.getNow(List.of())).isEmpty();
      }
      assertThat(client.listLogCursors("ledger/1").join().getFirst().sequence()).isZero();

      var result =
          runner.waitForOutput("consumer skip warehouse ledger/1 --yes -o json", "endSequence");

      assertThat(result.assertExitCode(0).stdout())
          .isEqualToIgnoringWhitespace(
              """
              {"consumer": "warehouse", "log": "ledger/1", "startSequence": 0, "endSequence": 2}
              """);
      assertThat(client.listLogCursors("ledger/1").join().getFirst().sequence()).isEqualTo(2);
      try (LogConsumer consumer = client.openConsumer("warehouse", "ledger/").join()) {
        assertThat(consumer.pollPages(TIMEOUT).join())
            .flatMap(LogPage::records)
            .extracting(LogRecord::sequence, record -> new String(record.payload(), UTF_8))
            .containsExactly(tuple(2L, "delivered"));
      }
    }
  }

  /** Overwrites the first byte of each copy of {@code payload} in the journal of a stopped node. */
  private static void corruptPayload(Path dataDirectory, String payload) throws IOException {
    int copyCount = 0;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(dataDirectory, "journal*")) {
      for (Path file : files) {
        String content = Files.readString(file, ISO_8859_1);
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          for (int offset = content.indexOf(payload);
              offset >= 0;
              offset = content.indexOf(payload, offset + 1)) {
            channel.write(ByteBuffer.allocate(1), offset);
            copyCount++;
          }
        }
      }
    }
    assertThat(copyCount).as("copies of the payload in %s", dataDirectory).isPositive();
  }

  private PuffinClient createClient() throws IOException {
    return openCluster().createClientBuilder().setOperationTimeout(TIMEOUT).build();
  }

  /** Returns the writer of a log with five records, the cursor 1 and the truncation point 3. */
  private static LogWriter createBacklog(PuffinClient client) {
    LogWriter writer = client.openWriter("ledger/1").join();
    writer.appendRecord(new byte[1]).join();
    try (LogConsumer consumer = client.openConsumer("warehouse", "ledger/").join()) {
      List<LogPage> pages = consumer.pollPages(TIMEOUT).join();
      consumer.commitPages(pages).join();
    }
    for (int count = 0; count < 4; count++) {
      writer.appendRecord(new byte[1]).join();
    }
    writer.truncateLog(3).join();
    client.openWriter("ledger/0").join().appendRecord(new byte[1]).join();
    return writer;
  }

  private List<String> readRows(String commandLine) throws Exception {
    return runner
        .runSuccessfully(commandLine)
        .stdout()
        .lines()
        .map(line -> line.strip().replaceAll(" +", " "))
        .toList();
  }
}
