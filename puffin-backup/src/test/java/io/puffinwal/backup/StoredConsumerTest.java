package io.puffinwal.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.compact.Compactor;
import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.LogVersion;
import io.puffinwal.backup.format.RecordFingerprint;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.RunWriter;
import io.puffinwal.backup.format.StoredConsumer;
import io.puffinwal.backup.format.StoredRecord;
import io.puffinwal.backup.format.UploadHasher;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.SlotProgress;
import io.puffinwal.restore.SourceConsumer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A consumer's registration through uploads, retention and the plan of a restore. */
class StoredConsumerTest extends ShardFixture {
  private static final int UPLOAD_COUNT = 2 * LONG_RUN_LENGTH;

  private List<ConsumerDescription> registrations = List.of();

  @Override
  public CompletableFuture<List<ConsumerDescription>> listConsumers() {
    return completedFuture(registrations);
  }

  @ParameterizedTest
  @CsvSource({"false,false,1", "true,false,2", "false,true,2", "true,true,2"})
  void keepsFlagsInAFormatThatRelease040Refuses(
      boolean includesInternalLogs, boolean isExemptFromCap, int expectedFormatVersion)
      throws Exception {
    registrations =
        List.of(
            new ConsumerDescription(
                7, "feed", "", "", false, includesInternalLogs, isExemptFromCap));

    uploadRecords(uploader, 0, SHORT_RUN_LENGTH + 1);
    compactShard(Compactor.Expiry.NEVER);

    assertThat(verifyShard().problems()).isEmpty();
    assertThat(planRestore(SHORT_RUN_LENGTH).listConsumers())
        .containsExactly(
            new SourceConsumer(
                "feed",
                "",
                "",
                false,
                includesInternalLogs,
                isExemptFromCap,
                Map.of(LOG_NAME, 0L)));
    assertThat(listKeys())
        .map(store.objects::get)
        .map(object -> ByteBuffer.wrap(object).getInt(Integer.BYTES))
        .containsOnly(expectedFormatVersion);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAndRetainsReplacedSnapshotsOnlyForAConsumerOfInternalLogs(
      boolean includesInternalLogs) throws Exception {
    registrations =
        List.of(new ConsumerDescription(7, "feed", "", "", false, includesInternalLogs, false));
    for (long sequence = 0; sequence < UPLOAD_COUNT; sequence++) {
      long timeMillis = getTimestampMillis(sequence);
      uploader.uploadEvents(
          List.of(
              new LogChange(
                  LogChange.Kind.CREATED, SNAPSHOT_LOG_NAME, 1, 0, sequence, sequence, timeMillis),
              new LogPage(SNAPSHOT_LOG_NAME, List.of(createRecord(sequence))),
              new SlotProgress(shard.index(), timeMillis + 5000)));
    }

    assertThat(planRestore(UPLOAD_COUNT - 1).listLogs().getFirst().firstSequence())
        .isEqualTo(includesInternalLogs ? 0 : UPLOAD_COUNT - 1);
    compactShard(new Compactor.Expiry(getTimestampMillis(LONG_RUN_LENGTH), 0));
    assertThat(Backup.open(store).findFirstSequence(SNAPSHOT_LOG_NAME))
        .isEqualTo(includesInternalLogs ? 0 : LONG_RUN_LENGTH - 1);
  }

  @ParameterizedTest
  @CsvSource({"1,false,false", "1,true,false", "2,false,true", "2,true,true"})
  void infersInternalLogsOnlyFromACursorThatNoDeletionHasSet(
      long cursor, boolean expiresHistory, boolean expectsInternalLogs) throws Exception {
    assertThat(restoreAfterDeletion(cursor, expiresHistory).includesInternalLogs())
        .isEqualTo(expectsInternalLogs);
  }

  @Test
  void infersNoInternalLogsAfterASecondDeletionAndRepeatedExpiries() throws Exception {
    restoreAfterDeletion(1, /* expiresHistory= */ false);
    long timeMillis = getTimestampMillis(UPLOAD_COUNT - 1);
    uploader.uploadEvents(
        List.of(
            new LogChange(LogChange.Kind.DELETED, SNAPSHOT_LOG_NAME, 2, 0, 2, 2, timeMillis),
            new LogChange(LogChange.Kind.CREATED, SNAPSHOT_LOG_NAME, 3, 0, 2, 2, timeMillis)));

    for (int start = UPLOAD_COUNT; start < 4 * UPLOAD_COUNT; start += UPLOAD_COUNT) {
      int lastSequence = start + UPLOAD_COUNT - 1;
      uploadRecords(uploader, start, lastSequence + 1);
      compactShard(new Compactor.Expiry(getTimestampMillis(lastSequence - 1), 0));

      assertThat(verifyShard().expiryTime()).isAfter(Instant.ofEpochMilli(timeMillis));
      assertThat(verifyShard().problems()).isEmpty();
      assertThat(planRestore(lastSequence).listConsumers().getFirst().includesInternalLogs())
          .isFalse();
    }
  }

  @Test
  @ExpectedToFail(
      value = "KI-422: the retention of release 0.4.0 has removed the deletion that set the cursor",
      withExceptions = AssertionError.class)
  void infersNoInternalLogsFromTheCursorOfADeletionThatRelease040HasExpired() throws Exception {
    List<LogVersion> versions = List.of(new LogVersion(0, 2000, false, 2, 0, 0, 1, Map.of(7L, 1L)));

    assertThat(restoreVersions(versions, /* expiresHistory= */ true).includesInternalLogs())
        .isFalse();
  }

  /** Release 0.4.0 stored no flag, and gave every consumer of the prefix a cursor at a deletion. */
  private SourceConsumer restoreAfterDeletion(long cursor, boolean expiresHistory)
      throws Exception {
    return restoreVersions(
        List.of(
            new LogVersion(0, 0, false, 1, 0, 0, 0, Map.of()),
            new LogVersion(0, 1000, true, 1, 0, 0, 1, Map.of(7L, 1L)),
            new LogVersion(0, 2000, false, 2, 0, 0, 1, Map.of(7L, cursor))),
        expiresHistory);
  }

  private SourceConsumer restoreVersions(List<LogVersion> versions, boolean expiresHistory)
      throws Exception {
    registrations = List.of(new ConsumerDescription(7, "feed", "", "", false));
    var hasher = new UploadHasher();
    versions.forEach(version -> hasher.addVersion(SNAPSHOT_LOG_NAME, version));
    try (var writer = new RunWriter(shard, new RunId(0, 0), Integer.MAX_VALUE, 0)) {
      for (LogRecord record : createRecords(0, 2)) {
        hasher.addRecord(SNAPSHOT_LOG_NAME, new StoredRecord(0, record));
        writer.addRecord(new StoredRecord(0, record));
      }
      writer.finishLog(
          SNAPSHOT_LOG_NAME,
          new LogTail(versions.getLast(), RecordFingerprint.computeFingerprint(createRecord(1))),
          versions);
      String previousHash = UploadSummary.createInitial(shard).hash();
      List<StoredConsumer> consumers = List.of(new StoredConsumer(registrations.getFirst(), 0));
      writer.publishRun(
          previousHash,
          List.of(
              hasher.finishUpload(previousHash, new UploadSummary(5000, 0, 2, 0, consumers, ""))));
    }
    uploadRecords(uploader, 0, UPLOAD_COUNT);
    if (expiresHistory) {
      compactShard(new Compactor.Expiry(getTimestampMillis(LONG_RUN_LENGTH), 0));
    }
    return planRestore(UPLOAD_COUNT - 1).listConsumers().getFirst();
  }

  @Test
  void restoresAConsumerAsExpiredOnlyFromTheFirstWatermarkThatShowsItsExpiry() throws Exception {
    registrations = List.of(new ConsumerDescription(7, "feed", "ledger/", "", false));
    uploadRecords(uploader, 0, 2);
    registrations = List.of(new ConsumerDescription(8, "feed", "ledger/", "", true));
    uploadRecords(uploader, 2, 4);

    assertThat(planRestore(1).listConsumers())
        .containsExactly(new SourceConsumer("feed", "ledger/", "", false, Map.of(LOG_NAME, 0L)));
    assertThat(planRestoreAt(getTimestampMillis(2)).listConsumers())
        .containsExactly(new SourceConsumer("feed", "ledger/", "", false, Map.of(LOG_NAME, 0L)));
    assertThat(planRestoreAt(getTimestampMillis(3)).listConsumers())
        .containsExactly(new SourceConsumer("feed", "ledger/", "", true, Map.of()));
  }

  /** Plans a restore to a time shortly before the watermark of the upload {@code number}. */
  private RestorePoint planRestore(long number) throws IOException {
    return planRestoreAt(getTimestampMillis(number) + 3000);
  }

  private RestorePoint planRestoreAt(long timeMillis) throws IOException {
    return RestorePlanner.planRestore(
        List.of(new ShardReader(shard, new ManifestCache())), Instant.ofEpochMilli(timeMillis), "");
  }
}
