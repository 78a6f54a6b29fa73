package io.puffinwal.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.puffinwal.backup.compact.Compactor;
import io.puffinwal.backup.compact.Compactor.Expiry;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.read.Catalog;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.upload.DiscontinuityException;
import io.puffinwal.backup.upload.ShardUploader;
import io.puffinwal.backup.upload.StaleUploadException;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.SlotProgress;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Rules from the data losses of other systems' object tiers. {@link BackupInstanceTest} has the two
 * that concern how the cluster holds records.
 */
class DataLossRulesTest extends ShardFixture {
  private static final MemoryStore.Fault TIMEOUT =
      () -> {
        throw new IOException("Injected timeout");
      };

  @Test
  void uploadWithAnUnknownOutcomeIsKeptAndNotRepeated() throws Exception {
    store.afterCreation = TIMEOUT;
    assertThatIOException().isThrownBy(() -> uploadRecords(uploader, 0, 1));
    Map<String, byte[]> objects = Map.copyOf(store.objects);

    uploadRecords(uploader, 0, 2);

    assertThat(store.objects).containsAllEntriesOf(objects);
    assertThat(readRecords()).isEqualTo(createRecords(0, 2));
  }

  @Test
  void recordsAreReleasedOnlyAfterAKnownOutcome() throws Exception {
    uploadRecords(uploader, 0, 1);
    store.afterCreation = TIMEOUT;
    assertThatIOException().isThrownBy(() -> uploadRecords(uploader, 1, 2));

    uploader.commitCursors();

    assertThat(committedSequence).isEqualTo(1);
  }

  @Test
  void recordsAreNotReleasedIntoAnEmptiedStore() throws Exception {
    uploadRecords(uploader, 0, 1);
    store.objects.clear();

    assertThatIOException().isThrownBy(() -> uploadRecords(uploader, 1, 2));
    assertThatIOException().isThrownBy(uploader::commitCursors);

    assertThat(store.objects).isEmpty();
    assertThat(committedSequence).isZero();
  }

  @Test
  void uploadThatTheStoreHasLostIsNeitherCommittedNorContinued() throws Exception {
    uploadRecords(uploader, 0, 1);
    uploader.commitCursors();
    uploadRecords(uploader, 1, 2);
    store.objects.remove(shard.getKey(new RunId(1, 1)));

    assertThatThrownBy(uploader::commitCursors).isInstanceOf(StaleUploadException.class);
    assertThatThrownBy(() -> uploadRecords(uploader, 2, 3))
        .isInstanceOf(StaleUploadException.class);

    assertThat(committedSequence).isEqualTo(1);
    uploadRecords(new ShardUploader(shard, this), committedSequence, 3);
    assertThat(readRecords()).isEqualTo(createRecords(0, 3));
  }

  @Test
  void uploaderDoesNotContinueInAnOlderCopyOfTheStore() throws Exception {
    uploadRecords(uploader, 0, 1);
    Map<String, byte[]> olderCopy = Map.copyOf(store.objects);
    uploadRecords(uploader, 1, 2);
    uploader.commitCursors();
    store.objects.keySet().retainAll(olderCopy.keySet());

    assertThatThrownBy(() -> uploadRecords(uploader, 2, 3))
        .isInstanceOf(DiscontinuityException.class)
        .hasMessageContaining("store has lost");

    assertThat(readRecords()).isEqualTo(createRecords(0, 1));
  }

  @Test
  void cursorInALogThatTheChainLacksStopsTheUploader() throws Exception {
    uploadRecords(uploader, 0, 1);
    var creation = new LogChange(LogChange.Kind.CREATED, "ledger/lost", 1, 0, 0, 3, 20_000);

    assertThatThrownBy(() -> uploader.uploadEvents(List.of(creation)))
        .isInstanceOf(DiscontinuityException.class)
        .hasMessageContaining("log=ledger/lost sequences=[0,3)");
  }

  /** The new assignment reports a later epoch whose truncation point precedes the deletion. */
  @Test
  @ExpectedToFail(
      value = "KI-611: the uploader does not compare its stored deletion with the log",
      withExceptions = AssertionError.class)
  void deletionThatTheClusterHasLostStopsTheUploader() throws Exception {
    uploadRecords(uploader, 0, 1);
    uploader.uploadEvents(
        List.of(new LogChange(LogChange.Kind.DELETED, LOG_NAME, 1, 0, 1, 1, 20_000)));
    var creation = new LogChange(LogChange.Kind.CREATED, LOG_NAME, 2, 0, 0, 0, 30_000);

    assertThatThrownBy(() -> new ShardUploader(shard, this).uploadEvents(List.of(creation)))
        .isInstanceOf(DiscontinuityException.class);
  }

  @Test
  void logThatWasCreatedAgainExistsFromThePreviousProgressOn() throws Exception {
    int slot = shard.index();
    uploadRecords(uploader, 0, 1);
    uploader.uploadEvents(
        List.of(
            new LogChange(LogChange.Kind.DELETED, LOG_NAME, 1, 0, 1, 1, 20_000),
            new SlotProgress(slot, 30_000)));
    uploader.uploadEvents(
        List.of(
            new LogChange(LogChange.Kind.CREATED, LOG_NAME, 2, 0, 1, 1, 90_000),
            new SlotProgress(slot, 90_000)));
    List<ShardReader> shards = List.of(new ShardReader(shard, new ManifestCache()));

    assertThat(RestorePlanner.planRestore(shards, Instant.ofEpochMilli(29_999), "").listLogs())
        .extracting(SourceLog::isDeleted)
        .containsExactly(true);
    assertThat(RestorePlanner.planRestore(shards, Instant.ofEpochMilli(30_000), "").listLogs())
        .extracting(SourceLog::isDeleted)
        .containsExactly(false);
  }

  @Test
  void logThatWasCreatedAfterTheRestoredTimeKeepsItsTokensFenced() throws Exception {
    uploadRecords(uploader, 0, 1);
    uploader.uploadEvents(
        List.of(new LogChange(LogChange.Kind.CREATED, "ledger/later", 7, 0, 0, 0, 20_000)));

    RestorePoint point =
        RestorePlanner.planRestore(
            List.of(new ShardReader(shard, new ManifestCache())),
            Instant.ofEpochMilli(getTimestampMillis(0) + 2000),
            "ledger/later");

    assertThat(point.listLogs())
        .extracting(SourceLog::isDeleted, SourceLog::endSequence, SourceLog::lastEpoch)
        .containsExactly(tuple(true, 0L, 7L));
  }

  @Test
  void repeatedCompactionUsesNewNamesAndRemovesTheEarlierAttempt() throws Exception {
    for (LogRecord record : createRecords(0, SHORT_RUN_LENGTH)) {
      var large = new LogRecord(record.sequence(), 1, new byte[2 << 20], record.timestampMillis());
      uploader.uploadEvents(createEvents(large, 0));
    }
    store.afterCreation = TIMEOUT;
    assertThatIOException().isThrownBy(() -> compactor.runStep(Expiry.NEVER));
    String orphanKey = store.listObjects(shard.getPartDirectory(), "").getFirst().key();

    compactShard(Expiry.NEVER);

    assertThat(listKeys()).hasSize(SHORT_RUN_LENGTH).doesNotContain(orphanKey);
    assertThat(verifyShard().problems()).isEmpty();
  }

  @Test
  void storeIsCompleteAfterEveryWriteAndDeletionOfACompaction() throws Exception {
    uploadRecords(uploader, 0, 2 * LONG_RUN_LENGTH + 1);
    List<List<LogRecord>> results = new ArrayList<>();
    var observedStore =
        new MemoryStore() {
          @Override
          public boolean createObject(String key, byte[] content) throws IOException {
            store.createObject(key, content);
            results.add(readRecords());
            return super.createObject(key, content);
          }

          @Override
          public void deleteObject(String key) throws IOException {
            store.deleteObject(key);
            results.add(readRecords());
            super.deleteObject(key);
          }
        };
    observedStore.objects.putAll(store.objects);
    var observed =
        new Compactor(new Shard(observedStore, timeline, shard.index()), Compactor.Limits.DEFAULT);

    while (observed.runStep(Expiry.NEVER)) {
      assertThat(verifyShard().problems()).isEmpty();
    }

    assertThat(results).hasSize(26).containsOnly(createRecords(0, 2 * LONG_RUN_LENGTH + 1));
  }

  @Test
  void nothingIsDeletedForARunThatDoesNotReadBack() throws Exception {
    uploadRecords(uploader, 0, SHORT_RUN_LENGTH);
    compactor.runStep(Expiry.NEVER);
    byte[] run = store.objects.get(shard.getKey(new RunId(0, SHORT_RUN_LENGTH - 1)));
    run[run.length - 1] ^= 1;
    List<String> keys = listKeys();

    assertThatIOException().isThrownBy(() -> compactor.runStep(Expiry.NEVER));

    assertThat(listKeys()).isEqualTo(keys);
  }

  @Test
  void nothingIsMergedOrExpiredAcrossAMissingUpload() throws Exception {
    uploadRecords(uploader, 0, 2 * LONG_RUN_LENGTH);
    store.objects.remove(shard.getKey(new RunId(2, 2)));
    List<String> keys = listKeys();

    assertThatIOException().isThrownBy(() -> compactShard(new Expiry(Long.MAX_VALUE, 0)));

    assertThat(listKeys()).isEqualTo(keys);
  }

  @Test
  void historyBeforeAMissingUploadIsRestoredOnlyToANamedTime() throws Exception {
    uploadRecords(uploader, 0, 4);
    store.objects.remove(shard.getKey(new RunId(2, 2)));
    List<ShardReader> shards = List.of(new ShardReader(shard, new ManifestCache()));
    Instant lastTime = Instant.ofEpochMilli(getTimestampMillis(1) + 3400);

    for (Instant time : Arrays.asList(null, lastTime.plusMillis(1))) {
      assertThatThrownBy(() -> RestorePlanner.planRestore(shards, time, ""))
          .isInstanceOf(BackupException.class)
          .hasMessageContainingAll(shard.getKey(new RunId(2, 2)), "--until " + lastTime);
    }
    RestorePoint point = RestorePlanner.planRestore(shards, lastTime, "");

    assertThat(point.listLogs()).extracting(SourceLog::endSequence).containsExactly(2L);
  }

  @Test
  void restoreBeforeAMissingUploadFencesTheTokensAfterThatUpload() throws Exception {
    uploadRecords(uploader, 0, 1);
    for (long epoch : new long[] {5, 7, 9}) {
      long timeMillis = getTimestampMillis(epoch);
      uploader.uploadEvents(
          List.of(
              new LogChange(LogChange.Kind.CREATED, LOG_NAME, epoch, 0, 0, 1, timeMillis),
              new SlotProgress(shard.index(), timeMillis + 5000)));
    }
    List<ShardReader> shards = List.of(new ShardReader(shard, new ManifestCache()));
    Instant timeInEpochOne = Instant.ofEpochMilli(getTimestampMillis(0) + 2000);
    assertThat(RestorePlanner.planRestore(shards, timeInEpochOne, "").listLogs())
        .extracting(SourceLog::endSequence, SourceLog::lastEpoch)
        .containsExactly(tuple(1L, 9L));

    // This upload has epoch 7.
    store.objects.remove(shard.getKey(new RunId(2, 2)));

    assertThat(RestorePlanner.planRestore(shards, timeInEpochOne, "").listLogs())
        .extracting(SourceLog::endSequence, SourceLog::lastEpoch)
        .containsExactly(tuple(1L, 9L));
  }

  @Test
  void retentionKeepsWhatTheClusterHadNotTruncated() throws Exception {
    for (LogRecord record : createRecords(0, 3 * LONG_RUN_LENGTH)) {
      uploader.uploadEvents(createEvents(record, record.sequence() / 2));
    }

    compactShard(new Expiry(getTimestampMillis(2 * LONG_RUN_LENGTH), 0));

    // The last expired upload, number 15, has the truncation point 7.
    assertThat(readRecords()).isEqualTo(createRecords(7, 3 * LONG_RUN_LENGTH));
    assertThat(listKeys()).hasSize(2);
    assertThat(verifyShard().expiryTime()).isNotNull();
  }

  @Test
  void searchByTimeFailsIfAnExpiredRecordMayMatch() throws Exception {
    for (LogRecord record : createRecords(0, 3 * LONG_RUN_LENGTH)) {
      uploader.uploadEvents(createEvents(record, record.sequence() / 2));
    }
    compactShard(new Expiry(getTimestampMillis(2 * LONG_RUN_LENGTH), 0));
    Backup backup = Backup.open(store);

    assertThatThrownBy(
            () -> backup.findSequence(LOG_NAME, Instant.ofEpochMilli(getTimestampMillis(6))))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining("firstSequence=7");
    assertThat(backup.findSequence(LOG_NAME, Instant.ofEpochMilli(getTimestampMillis(8))))
        .isEqualTo(8);
  }

  @Test
  void retentionEndsNoBaseInsideALongRunThatAnotherCompactorMayPublish() throws Exception {
    uploadRecords(uploader, 0, LONG_RUN_LENGTH + SHORT_RUN_LENGTH);
    compactShard(Expiry.NEVER);

    compactShard(new Expiry(Long.MAX_VALUE, 0));

    assertThat(Catalog.listRuns(shard).runs().getFirst())
        .isEqualTo(new RunId(RunId.BASE, LONG_RUN_LENGTH - 1));
  }

  @Test
  void listingThatMissesARunAndItsReplacementLosesNoUpload() throws Exception {
    uploadRecords(uploader, 0, LONG_RUN_LENGTH);
    compactShard(Expiry.NEVER);
    var racingStore =
        new MemoryStore() {
          @Override
          public List<StoredObject> listObjects(String directory, String name) throws IOException {
            List<StoredObject> listing = super.listObjects(directory, name);
            if (directory.equals(shard.getRunDirectory())) {
              objects.putAll(store.objects);
            }
            return listing;
          }
        };

    Catalog catalog = Catalog.listRuns(new Shard(racingStore, timeline, shard.index()));

    assertThat(catalog.getUploadCount()).isEqualTo(LONG_RUN_LENGTH);
  }

  @Test
  void readerContinuesAfterItsObjectsAreReplaced() throws Exception {
    uploadRecords(uploader, 0, 10 * LONG_RUN_LENGTH);
    Iterator<LogRecord> iterator = Backup.open(store).iterateRecords(LOG_NAME);
    List<LogRecord> records = new ArrayList<>(List.of(iterator.next()));

    compactShard(Expiry.NEVER);
    iterator.forEachRemaining(records::add);

    assertThat(records).isEqualTo(createRecords(0, 10 * LONG_RUN_LENGTH));
    store.readCount.set(0);
    readRecords();
    assertThat(store.readCount)
        .as("one for the timeline, one for the tails, two for each run")
        .hasValue(22);
  }

  @Test
  void pausedUploaderThatWinsADeletedNumberNeitherCommitsNorBreaksTheChain() throws Exception {
    uploadRecords(uploader, 0, 1);
    uploadRecords(new ShardUploader(shard, this), 0, SHORT_RUN_LENGTH - 1);
    compactShard(Expiry.NEVER);

    uploadRecords(uploader, 1, SHORT_RUN_LENGTH);

    assertThatThrownBy(uploader::commitCursors).isInstanceOf(StaleUploadException.class);
    assertThatThrownBy(() -> uploadRecords(uploader, SHORT_RUN_LENGTH, SHORT_RUN_LENGTH + 1))
        .isInstanceOf(StaleUploadException.class);
    assertThat(committedSequence).isZero();
    assertThat(readRecords()).isEqualTo(createRecords(0, SHORT_RUN_LENGTH - 1));
  }

  @Test
  void gapStopsTheUploader() throws Exception {
    uploadRecords(uploader, 0, 2);

    assertThatThrownBy(() -> uploadRecords(uploader, 3, 4))
        .isInstanceOf(DiscontinuityException.class)
        .hasMessageContaining("sequences=[2,3)");
  }

  @Test
  void otherRecordAtAStoredSequenceStopsTheUploader() throws Exception {
    uploadRecords(uploader, 0, 3);

    for (LogRecord replacement :
        List.of(
            new LogRecord(2, 1, new byte[1], getTimestampMillis(2)),
            new LogRecord(1, 2, new byte[1], getTimestampMillis(1)),
            new LogRecord(1, 1, new byte[1], getTimestampMillis(5)))) {
      assertThatThrownBy(() -> uploader.uploadEvents(createEvents(replacement, 0)))
          .isInstanceOf(DiscontinuityException.class)
          .hasMessageContaining("reused");
    }
  }
}
