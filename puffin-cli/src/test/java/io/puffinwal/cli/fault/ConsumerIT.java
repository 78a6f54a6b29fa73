package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.cli.local.LocalCluster;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConsumerIT extends ClusterFixture {
  private static final int LOG_COUNT = 100;

  @Test
  void resumesAtCursorsAfterTruncationsAndKillOfEveryNode() throws Exception {
    startCluster(1);
    LogConsumer first = client.openConsumer("feed", "ledger/").join();
    List<LogWriter> writers =
        IntStream.range(0, LOG_COUNT)
            .mapToObj(index -> client.openWriter("ledger/" + index))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();
    appendRecords(client.openWriter("ledger").join(), 0, 1).getLast().join();
    appendAndTruncate(writers, 0, 10);
    first.commitPages(pollRecords(first, LOG_COUNT, 0, 10)).join();
    first.pollPages(OPERATION_TIMEOUT).cancel(false);
    appendAndTruncate(writers, 10, 40);
    pollRecords(first, LOG_COUNT, 10, 40);
    client.close();

    cluster.killNodes(cluster.getNodes());
    cluster.startNodes(cluster.getNodes());
    cluster.waitUntilHealthy();

    // The buffer holds 16 KiB, so most logs wait for their turn.
    client =
        closeAfterTest(
            cluster
                .getCluster()
                .createClientBuilder()
                .setOperationTimeout(OPERATION_TIMEOUT)
                .setReadAheadBytes(1024)
                .build());
    assertThat(client.listConsumerCursors("feed").join())
        .hasSize(LOG_COUNT)
        .allMatch(cursor -> cursor.getLagRecordCount() == 30 && cursor.getHeldRecordCount() == 30);
    LogConsumer second = client.openConsumer("feed", "ledger/").join();
    second.commitPages(pollRecords(second, LOG_COUNT, 10, 40)).join();
    LogPage unreadPage = new LogPage("ledger/7", createRecords("ledger/7", 1, 40, 41));
    assertThatThrownBy(second.commitPages(List.of(unreadPage))::join)
        .hasCauseInstanceOf(IllegalArgumentException.class);
    assertThat(client.listLogCursors("ledger/7").join())
        .containsExactly(new ConsumerCursor("feed", "ledger/7", 40, 40, 40));
    assertThat(client.listLogs("").join()).hasSize(LOG_COUNT + 1);

    CompletableFuture<List<LogPage>> poll = second.pollPages(Duration.ofHours(1));
    assertThatThrownBy(second.pollPages(Duration.ZERO)::join)
        .hasCauseInstanceOf(IllegalStateException.class);
    client.close();
    assertThatThrownBy(poll::join).hasCauseInstanceOf(ClosedException.class);
  }

  @Test
  void closeWaitsForPendingCommits() throws Exception {
    startCluster(1);
    appendRecords(client.openWriter("ledger/0").join(), 0, 10).getLast().join();

    CompletableFuture<Void> commit;
    try (LogConsumer consumer = client.openConsumer("feed", "ledger/").join()) {
      commit = consumer.commitPages(pollRecords(consumer, 1, 0, 10));
    }
    client.close();

    assertThat(commit).isCompletedWithValue(null);
  }

  @Test
  void belongsToItsPrincipalAndNeverFences() throws Exception {
    LocalCluster local =
        closeAfterTest(LocalCluster.create(directory, createSpec(1).withTls(true)));
    local.start();

    for (LocalNode node : local.getNodes()) {
      String rules =
          """
            - {principal: owner, right: write, logPrefix: ledger/0}
            - {principal: feed, right: consume, logPrefix: ledger/}
            - {principal: other, right: consume, logPrefix: ledger/}
            - {principal: operator, right: admin, logPrefix: ledger/}
          """;
      Files.writeString(
          node.configFile(),
          Files.readString(node.configFile()).replace("access:\n", "access:\n" + rules));
      node.process().kill();
    }
    local.start();
    PuffinClient owner = connectPrincipal(local, "owner");
    PuffinClient feed = connectPrincipal(local, "feed");

    LogWriter writer = owner.openWriter("ledger/0").join();
    feed.openConsumer("feed", "ledger/").join().close();
    appendAndTruncate(List.of(writer), 0, 10);
    assertRefused(owner.openConsumer("own", "ledger/0"), "lacks the right CONSUME");
    assertRefused(owner.dropConsumer("feed"), "lacks the right CONSUME");
    assertRefused(feed.openConsumer("all", ""), "lacks the right CONSUME");
    assertRefused(feed.openWriter("ledger/0"), "lacks the right WRITE");
    assertRefused(feed.openConsumer("feed", "ledger/1"), "registeredLogPrefix=ledger/");
    PuffinClient other = connectPrincipal(local, "other");
    assertRefused(other.openConsumer("feed", "ledger/"), "owner=feed principal=other");
    assertRefused(other.dropConsumer("feed"), "owner=feed principal=other");
    other.openConsumer("obsolete", "ledger/").join().close();
    connectPrincipal(local, "operator").dropConsumer("obsolete").join();
    assertThat(owner.listConsumers().join()).containsExactly(new ConsumerInfo("feed", "ledger/"));

    LogConsumer consumer = feed.openConsumer("feed", "ledger/").join();
    consumer.commitPages(pollRecords(consumer, 1, 0, 10)).join();
    writer.deleteLog().join();
    feed.dropConsumer("feed").join();
    assertThat(owner.listConsumers().join()).isEmpty();
    assertThatThrownBy(consumer.pollPages(OPERATION_TIMEOUT)::join)
        .hasCauseInstanceOf(ConsumerNotFoundException.class);
  }

  private PuffinClient connectPrincipal(LocalCluster local, String principal) throws IOException {
    TlsSettings tls =
        CertificateAuthority.openOrCreate(local.getLayout().getTlsDirectory())
            .issueCertificate(principal, List.of());
    return closeAfterTest(
        local
            .createClientBuilder()
            .setOperationTimeout(OPERATION_TIMEOUT)
            .setTlsFiles(tls.certificateFile(), tls.privateKeyFile(), tls.trustedCertificatesFile())
            .build());
  }

  private static void appendAndTruncate(List<LogWriter> writers, long start, long end) {
    writers.stream()
        .map(
            writer ->
                appendRecords(writer, start, end)
                    .getLast()
                    .thenCompose(sequence -> writer.truncateLog(end)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Asserts that the next records are the sequences [start, end) of {@code logCount} logs. */
  private static List<LogPage> pollRecords(
      LogConsumer consumer, int logCount, long start, long end) {
    List<LogPage> pages = new ArrayList<>();
    while (pages.stream().mapToLong(page -> page.records().size()).sum()
        < logCount * (end - start)) {
      List<LogPage> polled = consumer.pollPages(OPERATION_TIMEOUT).join();
      assertThat(polled).isNotEmpty();
      pages.addAll(polled);
    }
    Map<String, List<LogRecord>> recordsByLog = new HashMap<>();
    pages.forEach(
        page ->
            recordsByLog
                .computeIfAbsent(page.logName(), name -> new ArrayList<>())
                .addAll(page.records()));
    recordsByLog.forEach(
        (log, records) -> assertThat(records).isEqualTo(createRecords(log, 1, start, end)));
    return pages;
  }

  private static void assertRefused(CompletableFuture<?> call, String expectedMessage) {
    assertThatThrownBy(call::join)
        .hasCauseInstanceOf(RequestRefusedException.class)
        .hasMessageContaining(expectedMessage);
  }
}
