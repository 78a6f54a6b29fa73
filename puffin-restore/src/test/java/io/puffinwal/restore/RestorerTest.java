package io.puffinwal.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.testkit.TestCluster;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class RestorerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Has the records [10,20), of which those below 16 are truncated. */
  private static final SourceLog HELD_LOG = createLog("ledger/held", 10, 16, 20);

  private static final SourceConsumer LAGGING_CONSUMER =
      createConsumer("lagging", Map.of(HELD_LOG.name(), 12L));

  private final TestCluster cluster = TestCluster.start();
  private final PuffinClient client = createBuilder().build();

  /** The reads of records and the administrative requests that succeed before one fails. */
  private final AtomicInteger remainingStepCount = new AtomicInteger(Integer.MAX_VALUE);

  private final List<String> assignedNames = new ArrayList<>();
  private boolean capsTimestamps;

  /** The source has a batch at each multiple of this. */
  private int batchSize = 1;

  /** Null until the restore has marked the cluster. */
  private @Nullable List<SourceConsumer> expiredConsumers;

  @AfterEach
  void closeCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void consumersResumeAtTheirCursorsWhileReadersStartAtTheTruncationPoint() {
    restore(
        List.of(HELD_LOG),
        LAGGING_CONSUMER,
        createConsumer("new", Map.of()),
        createConsumer("current", Map.of(HELD_LOG.name(), 18L)));

    assertRange(HELD_LOG);
    assertDelivery("lagging", 12, 20);
    assertDelivery("new", 10, 20);
    assertDelivery("current", 18, 20);
    assertThat(assignedNames).containsExactly("lagging", "new", "current");
  }

  @Test
  void interruptedRestoreLeavesWholeBatchesAndItsRepetitionCompletesThem() {
    batchSize = 2;
    remainingStepCount.set(5);
    assertThatThrownBy(() -> restore(List.of(HELD_LOG)))
        .hasStackTraceContaining("Injected failure");
    try (LogWriter writer = client.openWriter(HELD_LOG.name()).join()) {
      assertThat(writer.getSettledEndSequence()).isIn(10L, 12L, 14L);
    }
    remainingStepCount.set(Integer.MAX_VALUE);

    restore(List.of(HELD_LOG));

    assertRange(HELD_LOG);
    assertThat(client.openReader(HELD_LOG.name()).readRecords(16, 20, 1 << 20).join())
        .map(LogRecord::endsBatch)
        .containsExactly(false, true, false, true);
  }

  @Test
  void passesAnExpiredConsumerToTheAdminInsteadOfOpeningIt() {
    var expired = new SourceConsumer("expired", "ledger/", "", true, Map.of());

    restore(List.of(HELD_LOG), expired, LAGGING_CONSUMER);

    assertThat(expiredConsumers).containsExactly(expired);
    assertThat(client.listConsumers().join()).map(ConsumerInfo::name).containsExactly("lagging");
  }

  @Test
  void cursorBeyondTheRestoredRecordsSkipsNoNewRecord() {
    restore(List.of(HELD_LOG), createConsumer("ahead", Map.of(HELD_LOG.name(), 25L)));

    client.openWriter(HELD_LOG.name()).join().appendRecord(createPayload(20)).join();

    assertDelivery("ahead", 20, 21);
  }

  /** The first ten steps read records, and the next ones are administrative requests. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, 8, 10, 11})
  void repetitionCompletesAnInterruptedRestore(int stepCount) {
    SourceConsumer current = createConsumer("current", Map.of(HELD_LOG.name(), 18L));
    remainingStepCount.set(stepCount);
    assertThatThrownBy(() -> restore(List.of(HELD_LOG), current, LAGGING_CONSUMER))
        .hasMessageContaining("Injected failure");

    remainingStepCount.set(Integer.MAX_VALUE);
    restore(List.of(HELD_LOG), current, LAGGING_CONSUMER);

    assertRange(HELD_LOG);
    assertDelivery("lagging", 12, 20);
    assertDelivery("current", 18, 20);
  }

  @Test
  void repetitionOpensNoRestoredLog() {
    SourceLog deleted = new SourceLog("ledger/deleted", 3, 3, 3, true, 1, 0, 0);
    restore(List.of(deleted, HELD_LOG), LAGGING_CONSUMER);

    restore(List.of(deleted, HELD_LOG), LAGGING_CONSUMER);

    assertThat(client.listLogs("").join()).containsExactly(HELD_LOG.name());
    assertThat(client.openWriter(HELD_LOG.name(), 2).join().getSettledEndSequence()).isEqualTo(20);
    assertThat(client.openWriter(deleted.name(), 2).join().getSettledEndSequence()).isEqualTo(3);
  }

  @Test
  void restoresMoreLogsAndCursorsThanOneCommitHolds() {
    List<SourceLog> logs =
        IntStream.range(0, 1100).mapToObj(index -> createLog("ledger/" + index, 0, 2, 3)).toList();
    var cursors = new HashMap<String, Long>();
    logs.forEach(log -> cursors.put(log.name(), 1L));

    restore(logs, createConsumer("feed", cursors));

    assertThat(client.listConsumerCursors("feed").join())
        .hasSize(logs.size())
        .extracting(
            ConsumerCursor::sequence, ConsumerCursor::truncationPoint, ConsumerCursor::endSequence)
        .containsOnly(tuple(1L, 2L, 3L));
  }

  @Test
  void waitsForCapacityThatOtherLogsUse() {
    List<SourceLog> logs =
        IntStream.range(0, 4).mapToObj(index -> createLog("ledger/" + index, 0, 0, 9000)).toList();

    restore(logs);

    logs.forEach(this::assertRange);
  }

  @Test
  void changesNothingIfAnyLogHasOtherRecords() {
    client.openWriter("ledger/used").join().appendRecord(new byte[] {42}).join();

    assertThatThrownBy(
            () -> restore(List.of(HELD_LOG, createLog("ledger/used", 0, 0, 2)), LAGGING_CONSUMER))
        .hasMessageContaining("log=ledger/used exists with other records");

    assertThat(client.listLogs("").join()).containsExactly("ledger/used");
    assertThat(expiredConsumers).isNull();
    assertThat(client.listConsumers().join()).isEmpty();
  }

  @Test
  void changesNothingIfAConsumerHasAnotherPrefix() {
    client.openConsumer("lagging", "other/").join().close();

    assertThatThrownBy(() -> restore(List.of(HELD_LOG), LAGGING_CONSUMER))
        .hasMessageContaining("consumer=lagging exists with another prefix");

    assertThat(client.listLogs("").join()).isEmpty();
  }

  @Test
  void changesNothingIfAnExpiredConsumerIsRegistered() {
    client.openConsumer("expired", "ledger/").join().close();
    var expired = new SourceConsumer("expired", "ledger/", "", true, Map.of());

    assertThatThrownBy(() -> restore(List.of(HELD_LOG), expired))
        .hasMessageContaining("consumer=expired exists with isExpired=false");

    assertThat(expiredConsumers).isNull();
  }

  @Test
  void changesNothingIfALogWasDeletedAtAnotherSequence() {
    LogWriter writer = client.openWriter("ledger/used").join();
    writer.appendRecord(createPayload(0)).join();
    writer.deleteLog().join();

    assertThatThrownBy(() -> restore(List.of(HELD_LOG, createLog("ledger/used", 0, 0, 2))))
        .hasMessageContainingAll("log=ledger/used was deleted earlier", "sequence=1");

    assertThat(client.listLogs("").join()).isEmpty();
    assertThat(expiredConsumers).isNull();
  }

  /** A restore to an earlier time leaves a later log as deleted at sequence 0. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesALogThatWasCreatedAndEmptiedAfterAnEarlierRestore(boolean isDeleted) {
    restore(List.of(new SourceLog("ledger/later", 0, 0, 0, true, 1, 0, 0)));
    expiredConsumers = null;
    var laterLog = new SourceLog("ledger/later", 20, 20, 20, isDeleted, 1, 0, 0);

    assertThatThrownBy(() -> restore(List.of(HELD_LOG, laterLog)))
        .hasMessageContainingAll("sequence=0", "Nothing was changed");

    assertThat(expiredConsumers).isNull();
  }

  @Test
  void registersFlagsBeforeItTruncatesAnInternalLog() {
    SourceLog log = createLog("_snapshots/group/ledger/1", 10, 16, 20);
    var archive = new SourceConsumer("archive", "", "", false, true, true, Map.of(log.name(), 12L));
    var ordinary = new SourceConsumer("ordinary", "", "", false, Map.of());

    restore(List.of(log), archive, ordinary);
    restore(List.of(log), archive, ordinary);

    assertThat(client.describeConsumers().join())
        .extracting(ConsumerDescription::includesInternalLogs, ConsumerDescription::isExemptFromCap)
        .containsExactly(tuple(true, true), tuple(false, false));
    assertThat(client.listLogCursors(log.name()).join())
        .containsExactly(new ConsumerCursor("archive", log.name(), 12, 16, 20));
  }

  @Test
  void refusesAConsumerWhoseRecordsAnEarlierRestoreHasOmitted() {
    restore(List.of(createLog(HELD_LOG.name(), 16, 16, 20)));

    assertThatThrownBy(() -> restore(List.of(HELD_LOG), LAGGING_CONSUMER))
        .hasMessageContaining("without sequences=[12,16), which consumer=lagging");

    assertThat(client.listConsumers().join()).isEmpty();
  }

  @Test
  void refusesAConsumerThatWasRegisteredAfterARestoreWithoutItsRecords() {
    restore(List.of(createLog(HELD_LOG.name(), 16, 16, 20)));
    client.openConsumer("lagging", "ledger/").join().close();

    assertThatThrownBy(() -> restore(List.of(HELD_LOG), LAGGING_CONSUMER))
        .hasMessageContaining("without sequences=[12,16), which consumer=lagging");
  }

  @Test
  void restoresRecordsFromTheFutureOnlyWithCappedTimestamps() {
    long futureMillis = System.currentTimeMillis() + Duration.ofDays(365).toMillis();
    SourceLog log = new SourceLog("ledger/future", 0, 0, 2, false, 1, 0, futureMillis);
    assertThatThrownBy(() -> restore(List.of(HELD_LOG, log)))
        .hasMessageContaining("--cap-timestamps");
    assertThat(client.listLogs("").join()).isEmpty();

    capsTimestamps = true;
    restore(List.of(log));
    restore(List.of(log));

    assertRange(log);
    assertThat(
            client
                .openReader(log.name())
                .readRecords(1, 2, 100)
                .join()
                .getFirst()
                .timestampMillis())
        .isBetween(1L, System.currentTimeMillis());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void capsTimestampsAlthoughTheLocalClockIsAheadOfTheCluster(int recordsPerBatch)
      throws IOException {
    batchSize = recordsPerBatch;
    long futureMillis = System.currentTimeMillis() + Duration.ofDays(365).toMillis();
    SourceLog log = new SourceLog("ledger/future", 0, 0, 4, false, 1, 0, futureMillis);
    long clusterMillis = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    capsTimestamps = true;

    restoreAtClusterTime(log, clusterMillis);

    assertThat(client.openReader(log.name()).readRecords(0, 4, 1000).join())
        .hasSize(4)
        .allSatisfy(
            record -> {
              assertThat(record.payload()).isEqualTo(createPayload(record.sequence()));
              assertThat(record.endsBatch()).isEqualTo((record.sequence() + 1) % batchSize == 0);
              assertThat(record.timestampMillis()).isBetween(clusterMillis, futureMillis - 1000);
            });
  }

  @Test
  void refusesAFutureRecordBeforeAnyChangeAlthoughTheLocalClockIsAheadOfTheCluster() {
    long nowMillis = System.currentTimeMillis();
    SourceLog log = new SourceLog("ledger/future", 0, 0, 4, false, 1, 0, nowMillis);

    assertThatThrownBy(() -> restoreAtClusterTime(log, nowMillis - Duration.ofHours(1).toMillis()))
        .hasMessageContaining("Nothing was changed");
  }

  private void restoreAtClusterTime(SourceLog log, long clusterMillis) throws IOException {
    PuffinClient proxyClient =
        createProxy(
            PuffinClient.class,
            (_, method, arguments) ->
                method.getName().equals("openWriter")
                    ? client
                        .openWriter(log.name())
                        .thenApply(writer -> limitImportTime(writer, clusterMillis))
                    : method.invoke(client, arguments));
    RestoreSource source = createSource(List.of(log));
    try (var consumers = new ConsumerRestorer(proxyClient, source)) {
      var restorer =
          new LogRestorer(
              proxyClient, source, log, consumers, new RestoreSettings(TIMEOUT, capsTimestamps));
      restorer.verifyTarget(clusterMillis);
      restorer.restoreLog();
    }
  }

  /** Returns a writer that refuses imports as in a cluster whose time is {@code clusterMillis}. */
  private static LogWriter limitImportTime(LogWriter writer, long clusterMillis) {
    return createProxy(
        LogWriter.class,
        (_, method, arguments) -> {
          if (method.getName().startsWith("import") && (long) arguments[1] > clusterMillis) {
            throw new IllegalArgumentException(
                "timestampMillis=%s exceeds clusterMillis=%d"
                    .formatted(arguments[1], clusterMillis));
          }
          return method.invoke(writer, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private void assertRange(SourceLog log) {
    assertThat(client.openReader(log.name()).getRange().join())
        .extracting(LogRange::startSequenceInclusive, LogRange::endSequenceExclusive)
        .containsExactly(log.truncationPoint(), log.endSequence());
  }

  private void assertDelivery(String consumerName, long startSequence, long endSequence) {
    List<LogRecord> records = new ArrayList<>();
    try (LogConsumer consumer = client.openConsumer(consumerName, "ledger/").join()) {
      while (records.isEmpty() || records.getLast().sequence() < endSequence - 1) {
        var pages = consumer.pollPages(TIMEOUT).join();
        assertThat(pages).isNotEmpty().allSatisfy(page -> records.addAll(page.records()));
      }
    }
    assertThat(records)
        .map(LogRecord::sequence)
        .isEqualTo(LongStream.range(startSequence, endSequence).boxed().toList());
    assertThat(records)
        .allSatisfy(
            record -> assertThat(record.payload()).isEqualTo(createPayload(record.sequence())));
  }

  private PuffinClientBuilder createBuilder() {
    return PuffinClient.createBuilder(cluster.getEndpoints()).setOperationTimeout(TIMEOUT);
  }

  private RestoreSource createSource(List<SourceLog> logs, SourceConsumer... consumers) {
    return new RestoreSource() {
      @Override
      public List<SourceLog> listLogs() {
        return logs;
      }

      @Override
      public List<SourceConsumer> listConsumers() {
        return List.of(consumers);
      }

      @Override
      public RecordReader openRecords(SourceLog log, long startSequence) {
        var sequences = LongStream.range(startSequence, log.endSequence()).iterator();
        return () -> {
          if (remainingStepCount.getAndDecrement() <= 0) {
            throw new IOException("Injected failure of the source");
          }
          long sequence = sequences.nextLong();
          return new SourceRecord(
              createPayload(sequence),
              log.lastTimestampMillis() - (log.endSequence() - 1 - sequence) / batchSize,
              (sequence + 1) % batchSize == 0);
        };
      }
    };
  }

  private void restore(List<SourceLog> logs, SourceConsumer... consumers) {
    var admin =
        new RestoreAdmin() {
          @Override
          public void startRestore(List<SourceConsumer> newExpiredConsumers) {
            expiredConsumers = newExpiredConsumers;
          }

          @Override
          public void acquireConsumer(SourceConsumer consumer) {}

          @Override
          public void assignConsumer(SourceConsumer consumer) {
            if (remainingStepCount.getAndDecrement() <= 0) {
              throw new IllegalStateException("Injected failure of a request");
            }
            assignedNames.add(consumer.name());
          }
        };
    new Restorer(createSource(logs, consumers), admin, new RestoreSettings(TIMEOUT, capsTimestamps))
        .restoreSource(createBuilder());
  }

  private static SourceLog createLog(
      String name, long firstSequence, long truncationPoint, long endSequence) {
    return new SourceLog(
        name, firstSequence, truncationPoint, endSequence, false, 1, 0, 1000 + endSequence - 1);
  }

  private static SourceConsumer createConsumer(String name, Map<String, Long> cursorsByLogName) {
    return new SourceConsumer(name, "ledger/", "", false, cursorsByLogName);
  }

  private static byte[] createPayload(long sequence) {
    return new byte[] {(byte) sequence};
  }
}
