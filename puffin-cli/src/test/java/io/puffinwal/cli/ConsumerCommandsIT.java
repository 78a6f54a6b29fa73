package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConsumerCommandsIT extends CommandClusterFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void showsLagAndDropsConsumerWithoutFencing() throws Exception {
    runner.startCluster("");
    assertThat(runner.runSuccessfully("consumer list -o json").parseJson()).isEmpty();
    try (PuffinClient client =
        openCluster().createClientBuilder().setOperationTimeout(TIMEOUT).build()) {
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
