package io.puffinwal.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.puffinwal.backup.compact.Compactor.Expiry;
import io.puffinwal.backup.read.Catalog;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.upload.ShardUploader;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogChange.Kind;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.SlotProgress;
import io.puffinwal.ownership.internal.io.Chunk;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.restore.SourceConsumer;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a restore selects if timestamps descend, or if the backup observes an event late. */
class RestoreTimeTest extends ShardFixture {
  private static final long FUTURE_MILLIS = 1_000_000_000;

  private final Map<String, Long> cursorsByName = new HashMap<>();
  private List<ConsumerDescription> consumers = List.of();

  @Override
  public CompletableFuture<List<ConsumerDescription>> listConsumers() {
    return completedFuture(consumers);
  }

  @Override
  public CompletableFuture<List<ConsumerCursor>> listLogCursors(String logName) {
    return completedFuture(
        cursorsByName.entrySet().stream()
            .map(cursor -> new ConsumerCursor(cursor.getKey(), logName, cursor.getValue(), 0, 0))
            .toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logWithFutureTimestampsHasItsNewRecordsAfterItsDeletion(boolean isCompacted)
      throws Exception {
    uploadAt(
        10_000,
        createChange(Kind.CREATED, 1, 0, 0, 10_000),
        createPage(1, 0, FUTURE_MILLIS, FUTURE_MILLIS));
    uploadAt(20_000, createChange(Kind.DELETED, 1, 2, 2, 19_000));
    uploadAt(30_000, createChange(Kind.CREATED, 2, 2, 2, 25_000), createPage(2, 2, 19_500, 26_000));
    uploadAt(40_000, createPage(2, 4, 35_000));
    if (isCompacted) {
      compactShard(Expiry.NEVER);
    }

    assertThat(describeLog(15_000)).isEqualTo("[0,0)");
    assertThat(describeLog(19_500)).as("before the deletion's date").isEqualTo("[2,3)");
    assertThat(describeLog(30_000)).isEqualTo("[2,4)");
    assertThat(describeLog(38_000)).isEqualTo("[2,5)");
    assertThat(planRestore(38_000).listLogsWithFutureChanges()).isEmpty();
  }

  @Test
  void deletedLogWithFutureTimestampsKeepsItsEnd() throws Exception {
    uploadAt(
        10_000,
        createChange(Kind.CREATED, 1, 0, 0, 10_000),
        createPage(1, 0, FUTURE_MILLIS, FUTURE_MILLIS));
    uploadAt(30_000, createChange(Kind.DELETED, 1, 2, 2, 19_000));

    assertThat(planRestore(25_000).listLogs())
        .extracting(SourceLog::isDeleted, SourceLog::endSequence)
        .containsExactly(tuple(true, 2L));
  }

  /** A consumer repeats a deletion with the epoch before the next creation's. */
  @Test
  void repeatedDeletionDoesNotDelayACreationWithAToken() throws Exception {
    uploadAt(10_000, createChange(Kind.CREATED, 1, 0, 0, 10_000), createPage(1, 0, 9_000));
    uploadAt(20_000, createChange(Kind.DELETED, 1, 1, 1, 15_000));
    uploadAt(
        60_000,
        createChange(Kind.DELETED, 76, 1, 1, 55_000),
        createChange(Kind.CREATED, 77, 1, 1, 55_000));

    assertThat(planRestore(40_000).listLogs())
        .extracting(SourceLog::isDeleted, SourceLog::endSequence)
        .containsExactly(tuple(false, 1L));
  }

  /** A group saves the snapshot at 18 s with the cluster's time, and then truncates. */
  @Test
  void logWithFutureTimestampsReachesItsSnapshotAfterTheTruncation() throws Exception {
    uploadSnapshottedFutureRecords();

    assertThat(describeLog(25_000)).isEqualTo("[2,2)");
    assertThat(planRestore(25_000).listLogsWithUnusableSnapshots()).isEmpty();
    assertThat(planRestore(19_000).listLogsWithUnusableSnapshots()).containsExactly(LOG_NAME);
  }

  @Test
  @ExpectedToFail(
      value =
          "KI-436: a restore omits records that are dated after its time, whenever they were appended",
      withExceptions = AssertionError.class)
  void logWithFutureTimestampsReachesItsSnapshotBeforeTheTruncation() throws Exception {
    uploadSnapshottedFutureRecords();

    assertThat(describeLog(19_000)).endsWith(",2)");
  }

  private void uploadSnapshottedFutureRecords() throws Exception {
    uploadAt(
        10_000,
        createChange(Kind.CREATED, 1, 0, 0, 10_000),
        createPage(1, 0, FUTURE_MILLIS, FUTURE_MILLIS));
    uploadSnapshot(0, 2, 18_000, 20_000);
    uploadAt(30_000, createChange(Kind.TRUNCATED, 1, 2, 2, 20_000));
  }

  @ParameterizedTest
  @CsvSource({"24900,false", "1000000000,false", "1000000000,true"})
  void truncationCountsOnlyWithItsSnapshot(long timestampMillis, boolean expiresHistory)
      throws Exception {
    uploadTwoSnapshots(timestampMillis, timestampMillis);
    long timeMillis = expiresHistory ? expireHistory() : 24_000;

    assertThat(describeLog(timeMillis)).endsWith(",2)");
    assertThat(describeLog(timeMillis, SNAPSHOT_LOG_NAME)).isEqualTo("[0,1)");
    assertThat(planRestore(timeMillis).listLogsWithUnusableSnapshots()).isEmpty();
  }

  @Test
  void truncationIsPostponedIfItsFirstKeptRecordIsUploadedAfterIt() throws Exception {
    uploadAt(10_000, createChange(Kind.CREATED, 1, 0, 0, 10_000), createPage(1, 0, 1000));
    uploader.uploadEvents(List.of(createChange(Kind.TRUNCATED, 1, 1, 1, 15_000)));
    uploadAt(30_000, createPage(1, 1, FUTURE_MILLIS));

    assertThat(describeLog(25_000)).isEqualTo("[0,1)");
  }

  @Test
  void truncationToTheEndCountsBeforeALaterAppend() throws Exception {
    uploadAt(10_000, createChange(Kind.CREATED, 1, 0, 0, 10_000), createPage(1, 0, 1000));
    uploadAt(16_000, createChange(Kind.TRUNCATED, 1, 1, 1, 15_000));
    uploadAt(30_000, createPage(1, 1, 28_000));

    assertThat(describeLog(25_000)).isEqualTo("[1,1)");
  }

  @Test
  void truncationOfFutureRecordsIsPostponedWithoutASnapshotLog() throws Exception {
    uploadAt(10_000, createChange(Kind.CREATED, 1, 0, 0, 10_000), createPage(1, 0, 1000, 2000));
    uploadAt(20_000, createChange(Kind.TRUNCATED, 1, 1, 2, 15_000));
    uploadAt(30_000, createPage(1, 2, 24_900), createChange(Kind.TRUNCATED, 1, 3, 3, 20_000));

    assertThat(describeLog(24_000)).isEqualTo("[1,2)");
    assertThat(describeLog(25_000)).isEqualTo("[3,3)");
  }

  @Test
  void logIsTruncatedOnlyToItsRestoredSnapshotIfTheNextIsDatedInTheFuture() throws Exception {
    uploadTwoSnapshots(19_000, FUTURE_MILLIS);

    assertThat(describeLog(24_000)).isEqualTo("[2,4)");
    assertThat(describeLog(24_000, SNAPSHOT_LOG_NAME)).isEqualTo("[0,1)");
  }

  @Test
  @ExpectedToFail(
      value = "KI-421: retention does not know that a log's snapshot is dated in the future",
      withExceptions = AssertionError.class)
  void retentionKeepsTheRecordsAfterTheLastSnapshotOfThePresent() throws Exception {
    uploadTwoSnapshots(19_000, FUTURE_MILLIS);

    assertThat(describeLog(expireHistory())).isEqualTo("[2,4)");
  }

  @Test
  void logWhoseSnapshotPrecedesItsRetainedRecordsIsReported() throws Exception {
    uploadTwoSnapshots(19_000, FUTURE_MILLIS);

    assertThat(planRestore(expireHistory()).listLogsWithUnusableSnapshots())
        .containsExactly(LOG_NAME);
  }

  /** The second snapshot covers the records 2 and 3, and both logs are truncated at 20 s. */
  private void uploadTwoSnapshots(long recordMillis, long snapshotMillis) throws Exception {
    uploadAt(10_000, createChange(Kind.CREATED, 1, 0, 0, 10_000), createPage(1, 0, 1000, 2000));
    uploadSnapshot(0, 2, 11_000, 12_000);
    uploadAt(19_500, createPage(1, 2, recordMillis, recordMillis));
    uploadSnapshot(1, 4, snapshotMillis, 20_000);
    uploadAt(30_000, createChange(Kind.TRUNCATED, 1, 4, 4, 20_000));
  }

  /** Uploads a snapshot of one record, and the truncation of its predecessors. */
  private void uploadSnapshot(
      long sequence, long endSequence, long timestampMillis, long timeMillis) throws Exception {
    byte[] payload = Chunk.encodeRecord(new Message(endSequence, new byte[1]), 0);
    uploadAt(
        timeMillis,
        new LogChange(
            Kind.CREATED, SNAPSHOT_LOG_NAME, 1, 0, Math.max(0, sequence - 1), sequence, timeMillis),
        new LogPage(
            SNAPSHOT_LOG_NAME, List.of(new LogRecord(sequence, 1, payload, timestampMillis))),
        new LogChange(Kind.TRUNCATED, SNAPSHOT_LOG_NAME, 1, 0, sequence, sequence + 1, timeMillis));
  }

  /** Replaces the uploads so far with a base, and returns a time that can be restored. */
  private long expireHistory() throws Exception {
    for (int index = 0; index < 2 * LONG_RUN_LENGTH; index++) {
      uploadAt(40_000 + 10_000L * index);
    }
    compactShard(new Expiry(150_000, 0));
    assertThat(Catalog.listRuns(shard).runs().getFirst().isBase()).isTrue();
    return 180_000;
  }

  /** Release 0.4.0 gave the deletion the timestamp of the log's last record. */
  @Test
  void deletionThatIsDatedInTheFutureIsReportedAndHidesNoRecord() throws Exception {
    uploadAt(10_000, createChange(Kind.CREATED, 1, 0, 0, 10_000), createPage(1, 0, FUTURE_MILLIS));
    uploadAt(20_000, createChange(Kind.DELETED, 1, 1, 1, FUTURE_MILLIS - 1600));
    uploadAt(30_000, createChange(Kind.CREATED, 2, 1, 1, 25_000), createPage(2, 1, 26_000));

    assertThat(describeLog(28_000)).isEqualTo("[1,2)");
    assertThat(planRestore(28_000).listLogsWithFutureChanges()).containsExactly(LOG_NAME);
    assertThat(planRestore(8_000).listLogsWithFutureChanges()).isEmpty();
  }

  @Test
  void importAfterADeletionHidesNoRecordOfAnEarlierTime() throws Exception {
    uploadAt(
        90_000,
        createChange(Kind.CREATED, 1, 0, 0, 10_000),
        createPage(1, 0, 20_000, 40_000),
        createChange(Kind.DELETED, 1, 2, 2, 80_000),
        createChange(Kind.CREATED, 2, 2, 2, 81_000),
        createPage(2, 2, 1000, 2000));

    assertThat(describeLog(30_000)).isEqualTo("[0,1)");
    assertThat(describeLog(85_000)).isEqualTo("[2,4)");
    assertThat(Backup.open(store).findSequence(LOG_NAME, Instant.ofEpochMilli(30_000))).isOne();
  }

  @Test
  void pausedUploaderAcceptsTheLowerTimestampsOfTheNextCreation() throws Exception {
    LogChange creation = createChange(Kind.CREATED, 1, 0, 0, 10_000);
    LogPage oldPage = createPage(1, 0, FUTURE_MILLIS);
    uploadAt(
        30_000,
        creation,
        oldPage,
        createChange(Kind.DELETED, 1, 1, 1, 20_000),
        createChange(Kind.CREATED, 2, 1, 1, 25_000),
        createPage(2, 1, 26_000));

    new ShardUploader(shard, this).uploadEvents(List.of(creation, oldPage));

    assertThat(describeLog(28_000)).isEqualTo("[1,2)");
  }

  @Test
  void cursorThatIsSampledDuringABacklogCountsFromItsOwnTime() throws Exception {
    consumers = List.of(createConsumer(1, "warehouse", false));
    uploadAt(10_000, createChange(Kind.CREATED, 1, 0, 0, 10_000), createPage(1, 0, 1000, 2000));
    cursorsByName.put("warehouse", 2L);

    uploadBacklog(60_000);
    uploadAt(70_000);

    assertThat(findCursor(50_000, "warehouse")).isZero();
    assertThat(findCursor(65_000, "warehouse")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerThatIsRemovedDuringABacklogExistsUntilThen(boolean expires) throws Exception {
    consumers = List.of(createConsumer(1, "warehouse", false));
    uploadAt(10_000, createChange(Kind.CREATED, 1, 0, 0, 10_000));
    consumers = expires ? List.of(createConsumer(2, "warehouse", true)) : List.of();

    uploadBacklog(60_000);
    uploadAt(70_000);
    uploadAt(80_000);

    assertThat(planRestore(50_000).listConsumers())
        .extracting(SourceConsumer::isExpired)
        .containsExactly(false);
    assertThat(planRestore(75_000).listConsumers()).allMatch(SourceConsumer::isExpired);
  }

  @Test
  void newConsumerWithoutASampleStartsAtWhatAnEarlierOneHeld() throws Exception {
    consumers = List.of(createConsumer(1, "old", false));
    cursorsByName.put("old", 1L);
    uploadAt(
        10_000, createChange(Kind.CREATED, 1, 0, 0, 10_000), createPage(1, 0, 1000, 1000, 1000));
    uploadAt(20_000, createChange(Kind.TRUNCATED, 1, 3, 3, 15_000));
    uploadAt(30_000);
    uploadAt(40_000);
    uploadAt(50_000);
    consumers = List.of(createConsumer(2, "new", false));
    uploadAt(60_000);

    assertThat(findCursor(58_000, "new")).isOne();
  }

  /** The cluster loses the records 2 and 3 before their upload, and appends replacements. */
  @Test
  void consumerDoesNotSkipTheReplacementsOfRecordsThatWereNeverUploaded() throws Exception {
    consumers = List.of(createConsumer(1, "feed", false));
    cursorsByName.put("feed", 4L);
    uploadAt(10_000, createChange(Kind.CREATED, 1, 0, 0, 5000), createPage(1, 0, 6000, 6000));
    cursorsByName.put("feed", 2L);
    uploadAt(20_000, createPage(2, 2, 15_000, 15_000, 15_000));
    uploadAt(30_000);
    uploadAt(40_000);

    assertThat(describeLog(38_000)).isEqualTo("[0,5)");
    assertThat(findCursor(38_000, "feed")).isEqualTo(2);
  }

  /** A search of every path through the overlapping registrations would not end. */
  @Test
  void consumerWithoutASampleStartsAtWhatALongChainOfEarlierOnesHeld() throws Exception {
    uploadAt(10_000, createChange(Kind.CREATED, 1, 0, 0, 5000), createPage(1, 0, 1000, 1000, 1000));
    uploadAt(20_000, createChange(Kind.TRUNCATED, 1, 1, 3, 11_000));
    for (int index = 0; index < 200; index++) {
      consumers =
          IntStream.rangeClosed(Math.max(0, index - 4), index)
              .mapToObj(id -> createConsumer(id, "job-" + id, false))
              .toList();
      uploadAt(30_000 + 10_000L * index, createChange(Kind.TRUNCATED, 1, 3, 3, 25_000));
    }

    assertThat(findCursor(nowMillis - 2000, "job-199")).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "KI-420: the watermark assumes a clock error of at most 1.6 s",
      withExceptions = AssertionError.class)
  void effectOfAWriterWhoseClockIsFiveSecondsBehindIsRestoredOnlyWithItsCause() throws Exception {
    uploadAt(20_000, createChange(Kind.CREATED, 1, 0, 0, 10_000));
    // The debit is appended to another log at 20.5 s, and the credit to this one at 21 s. The
    // store is read before the debit's upload.
    uploader.uploadEvents(List.of(createPage(1, 0, 16_000)));

    assertThat(describeLog(18_400)).isEqualTo("[0,0)");
  }

  private static ConsumerDescription createConsumer(long id, String name, boolean isExpired) {
    return new ConsumerDescription(id, name, "ledger/", "", isExpired);
  }

  private static LogChange createChange(
      Kind kind, long epoch, long truncationPoint, long nextSequence, long timeMillis) {
    return new LogChange(kind, LOG_NAME, epoch, 0, truncationPoint, nextSequence, timeMillis);
  }

  private static LogPage createPage(long epoch, long startSequence, long... timestampsMillis) {
    return new LogPage(
        LOG_NAME,
        IntStream.range(0, timestampsMillis.length)
            .mapToObj(
                index ->
                    new LogRecord(
                        startSequence + index, epoch, new byte[1], timestampsMillis[index]))
            .toList());
  }

  /** Makes one upload at the time {@code progressMillis}. */
  private void uploadAt(long progressMillis, ConsumerEvent... events) throws Exception {
    nowMillis = progressMillis;
    uploader.uploadEvents(
        Stream.concat(Stream.of(events), Stream.of(new SlotProgress(shard.index(), progressMillis)))
            .toList());
  }

  /** Uploads the progress events of 20 to 55 s at the time {@code timeMillis}. */
  private void uploadBacklog(long timeMillis) throws Exception {
    nowMillis = timeMillis;
    for (long progressMillis = 20_000; progressMillis <= 55_000; progressMillis += 5000) {
      uploader.uploadEvents(List.of(new SlotProgress(shard.index(), progressMillis)));
    }
  }

  private RestorePoint planRestore(long timeMillis) throws IOException {
    return RestorePlanner.planRestore(
        List.of(new ShardReader(shard, new ManifestCache())), Instant.ofEpochMilli(timeMillis), "");
  }

  private String describeLog(long timeMillis) throws IOException {
    return describeLog(timeMillis, LOG_NAME);
  }

  private String describeLog(long timeMillis, String logName) throws IOException {
    SourceLog log =
        planRestore(timeMillis).listLogs().stream()
            .filter(planned -> planned.name().equals(logName))
            .findFirst()
            .orElseThrow();
    return "[%d,%d)".formatted(log.firstSequence(), log.endSequence());
  }

  private long findCursor(long timeMillis, String consumerName) throws IOException {
    return planRestore(timeMillis).listConsumers().stream()
        .filter(consumer -> consumer.name().equals(consumerName))
        .mapToLong(consumer -> consumer.cursorsByLogName().getOrDefault(LOG_NAME, -1L))
        .findFirst()
        .orElseThrow();
  }
}
