package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.client.QueueFullException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** R30: what applications see of batches. */
class BatchApiScenarioTest extends DirectClientScenario {
  private static final String LOG_NAME = "ledger/0";

  private Installations installations = Installations.createCurrent();
  private PuffinClient client;
  private LogWriter writer;

  /** Stores the size of each page. */
  private static final class PageSizeSubscriber extends SequenceSubscriber {
    final List<Integer> pageSizes = new ArrayList<>();

    @Override
    public void onNext(List<LogRecord> page) {
      super.onNext(page);
      pageSizes.add(page.size());
    }
  }

  @Override
  Installations createInstallations() {
    return installations;
  }

  @RepeatedTest(1)
  void invalidBatchGetsNoSequence() {
    startWriter(builder -> builder);

    for (List<byte[]> batch :
        List.of(
            createBatch(0, 1),
            createBatch(1001, 1),
            List.of(new byte[LogWriter.MAX_BATCH_BYTES], new byte[1]))) {
      assertThatThrownBy(() -> writer.appendBatch(batch))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("recordCount=" + batch.size());
    }

    assertThat(waitForResult(writer.appendBatch(createBatch(1, 1)))).isZero();
  }

  @RepeatedTest(1)
  void largestBatchesFitTheSmallestMemoryLimit() {
    startWriter(builder -> builder.setMaxPendingBytes(4 << 20));
    List<List<byte[]>> batches =
        List.of(
            createBatch(1000, LogWriter.MAX_BATCH_BYTES / 1000),
            List.of(new byte[0], new byte[LogWriter.MAX_BATCH_BYTES]),
            createBatch(1000, 0));

    for (List<byte[]> batch : batches) {
      long sequence = waitForResult(writer.appendBatch(batch));

      List<LogRecord> page = readRecords(sequence, sequence + 1, 1);
      assertThat(page).map(LogRecord::payload).containsExactlyElementsOf(batch);
      assertThat(page)
          .map(LogRecord::timestampMillis)
          .containsOnly(page.getFirst().timestampMillis());
    }
    assertThat(client.getMetrics().committedAppendCount()).isEqualTo(3);
  }

  @RepeatedTest(1)
  void batchTakesOneSlotAndIsRefusedAsAUnit() {
    startWriter(builder -> builder.setMaxInFlightAppendsPerLog(2).setMaxPendingAppendsPerLog(3));
    waitForResult(writer.appendBatch(createBatch(2, 1)));
    Runnable allowAcks = dropMessages(matchType(MessageType.APPEND_RESPONSE));
    List<Long> outcomes = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      writer.appendBatch(
          createBatch(100, 1),
          (sequence, failure) -> outcomes.add(failure == null ? sequence : -1));
    }

    assertThatThrownBy(() -> writer.appendBatch(createBatch(2, 1)))
        .isInstanceOf(QueueFullException.class);
    CompletableFuture<Void> capacity = writer.waitForBatchCapacity(createBatch(2, 1));
    runMillis(50);
    assertThat(capacity).isNotDone();
    assertThat(
            waitForResult(connectClient().openReader(LOG_NAME).getRange()).endSequenceExclusive())
        .isEqualTo(202);
    allowAcks.run();
    waitForResult(capacity);

    assertThat(waitForResult(writer.appendRecord(new byte[1]))).isEqualTo(302);
    assertThat(outcomes).containsExactly(2L, 102L, 202L);
  }

  @RepeatedTest(1)
  void pagesEndWithABatchWhateverTheirLimits() {
    startWriter(builder -> builder.setReadAheadBytes(4096));
    LogReader reader = client.openReader(LOG_NAME);
    var tail = new PageSizeSubscriber();
    var replay = new PageSizeSubscriber();
    reader.tailRecords(0).subscribe(tail);
    runMillis(100);
    IntStream.range(0, 3)
        .mapToObj(_ -> writer.appendBatch(createBatch(10, 700)))
        .toList()
        .forEach(this::waitForResult);

    reader.replayRecords(0, 11).subscribe(replay);
    runMillis(1000);

    assertThat(replay.pageSizes).containsExactly(10, 10);
    assertThat(tail.pageSizes).allMatch(size -> size % 10 == 0);
    assertThat(tail.sequences).hasSize(30);
    assertThat(readRecords(0, 30, 10_000)).hasSize(10);
    assertThat(readRecords(17, 18, 1)).map(LogRecord::batchIndex).containsExactly(7, 8, 9);
  }

  @RepeatedTest(1)
  void searchByTimeFindsTheStartOfAnImportedBatch() {
    startWriter(builder -> builder);
    waitForResult(writer.importBatch(createBatch(7, 1), 100));
    waitForResult(writer.importBatch(createBatch(20, 1), 200));

    assertThat(waitForResult(client.openReader(LOG_NAME).findSequence(Instant.ofEpochMilli(200))))
        .isEqualTo(7);
  }

  @RepeatedTest(1)
  void consumerResumesAtTheStartOfAPartlyCommittedBatch() {
    startWriter(builder -> builder);
    waitForResult(writer.appendBatch(createBatch(3, 1)));
    waitForResult(writer.appendBatch(createBatch(3, 1)));
    LogConsumer consumer = openFeed(client);

    waitForResult(
        consumer.commitPages(
            List.of(new LogPage(LOG_NAME, readRecords(0, 6, 1000).subList(0, 5)))));

    List<LogPage> pages = pollSequence(openFeed(connectClient()), 5, 1, TIMEOUT);
    assertThat(pages.getFirst().records()).map(LogRecord::sequence).containsExactly(3L, 4L, 5L);
  }

  @RepeatedTest(1)
  void ownerAndSuccessorRefuseATruncationInsideABatch() {
    startWriter(builder -> builder);
    waitForResult(writer.appendRecord(new byte[1]));
    waitForResult(writer.appendBatch(createBatch(3, 1)));
    waitForResult(writer.appendBatch(createBatch(3, 1)));

    assertTruncationIsRefused(writer, 2, "start, 1, or its end, 4");
    waitForResult(writer.truncateLog(1));
    LogWriter successor = waitForResult(connectClient().openWriter(LOG_NAME));
    assertTruncationIsRefused(successor, 6, "start, 4, or its end, 7");

    assertThat(waitForResult(client.openReader(LOG_NAME).getRange()).startSequenceInclusive())
        .isEqualTo(1);
    waitForResult(successor.truncateLog(4));
    assertThat(successor.getStartSequence()).isEqualTo(4);
  }

  @RepeatedTest(1)
  void truncationOfALogWithoutBatchesReadsNothing() {
    startWriter(builder -> builder);
    waitForResult(writer.appendRecord(new byte[1]));
    waitForResult(writer.appendRecord(new byte[1]));
    LogWriter successor = waitForResult(client.openWriter(LOG_NAME));
    HeldMessages reads = holdMessages(matchType(MessageType.READ));

    waitForResult(successor.truncateLog(1));

    assertThat(reads.getCount()).isZero();
  }

  @RepeatedTest(1)
  void firstBatchWaitsForTheEntryThatAnnouncesIt() {
    startWriter(builder -> builder);
    HeldMessages entries =
        holdMessages(matchType(MessageType.APPEND).and(delivery -> !delivery.isSegmentRequest()));
    CompletableFuture<Long> outcome = writer.appendBatch(createBatch(2, 1));
    runMillis(200);
    assertThat(outcome).isNotDone();

    entries.release();

    assertThat(waitForResult(outcome)).isZero();
  }

  @RepeatedTest(1)
  void writerOfTheOldLevelAcceptsBatchesAfterTheRaise() {
    installations = new Installations(new RandomSource(0), 1, Duration.ZERO);
    startCluster(createLargeSettings(1));
    installations.withdrawOldRelease();
    cluster
        .listNodes()
        .forEach(
            node -> {
              installations.installRelease(node.getHost(), Release.CURRENT);
              node.crash();
              node.start();
              runMillis(1000);
              waitUntil(cluster::hasAllVoters);
            });
    client = connectClient();
    writer = waitForResult(client.openWriter(LOG_NAME));
    assertThatThrownBy(() -> writer.appendBatch(createBatch(2, 1)))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("raise-level");
    assertThat(waitForResult(writer.appendRecord(new byte[1]))).isZero();

    AdminClient admin = cluster.getOperator().createAdminClient();
    CompletableFuture<Object> raise = new CompletableFuture<>();
    admin.raiseFeatureLevel(Release.RELEASE_040_FEATURE_LEVEL, raise::complete, raise::complete);
    waitForResult(raise);
    runMillis(500);

    assertThat(waitForResult(writer.appendBatch(createBatch(2, 1)))).isEqualTo(1);
    assertThat(readRecords(0, 3, 1000))
        .map(LogRecord::endsBatch)
        .containsExactly(true, false, true);
  }

  private void startWriter(UnaryOperator<PuffinClientBuilder> configure) {
    startCluster(createLargeSettings(1));
    SimulatedProcess process = startClient().getProcess();
    client = connectClient(process, network.createEndpoint(process), configure);
    writer = waitForResult(client.openWriter(LOG_NAME));
  }

  private List<LogRecord> readRecords(long start, long end, int maxBytes) {
    return waitForResult(client.openReader(LOG_NAME).readRecords(start, end, maxBytes));
  }

  private void assertTruncationIsRefused(LogWriter owner, long sequence, String expectedText) {
    assertThatThrownBy(() -> waitForResult(owner.truncateLog(sequence)))
        .hasCauseInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedText);
  }

  private static List<byte[]> createBatch(int recordCount, int payloadBytes) {
    List<byte[]> batch = new ArrayList<>();
    for (int index = 0; index < recordCount; index++) {
      batch.add(new byte[payloadBytes]);
      Arrays.fill(batch.getLast(), (byte) index);
    }
    return batch;
  }
}
