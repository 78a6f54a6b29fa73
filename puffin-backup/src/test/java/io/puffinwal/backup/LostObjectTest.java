package io.puffinwal.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.backup.compact.Compactor;
import io.puffinwal.backup.compact.Compactor.Expiry;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.read.BrokenChainException;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.Receipts;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.upload.DiscontinuityException;
import io.puffinwal.backup.upload.ShardUploader;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.SlotProgress;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that lacks objects or records is never taken for a complete one. */
class LostObjectTest extends ShardFixture {
  @ParameterizedTest
  @ValueSource(longs = {0, 3})
  void emptiedShardIsNoFirstCopyIfTheBackupHasCommitted(long truncationPoint) throws Exception {
    uploadRecords(uploader, 0, 3);
    uploader.commitCursors();
    listKeys().forEach(store.objects::remove);
    var successor = new ShardUploader(shard, this);

    assertThatThrownBy(() -> successor.uploadEvents(createEvents(createRecord(3), truncationPoint)))
        .isInstanceOf(DiscontinuityException.class)
        .hasMessageContaining("sequences=[0,3)");
    assertThat(listKeys()).isEmpty();
  }

  @Test
  void firstCopySkipsRecordsThatWereTruncatedBeforeTheBackup() throws Exception {
    uploader.uploadEvents(createEvents(createRecord(3), 3));

    assertThat(readRecords()).isEqualTo(createRecords(3, 4));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void uploaderThatTakesOverAShardWithAMissingUploadStops(long lostNumber) throws Exception {
    uploadRecords(uploader, 0, 3);
    writeReceipt(2);
    String key = shard.getKey(new RunId(lostNumber, lostNumber));
    store.objects.remove(key);

    assertThatThrownBy(() -> uploadRecords(new ShardUploader(shard, this), 0, 1))
        .isInstanceOf(DiscontinuityException.class)
        .hasMessageContaining(key);
  }

  @Test
  void uploadThatFillsAGapWithOtherContentIsNotMerged() throws Exception {
    uploadRecords(uploader, 0, 1);
    var successor = new ShardUploader(shard, this);
    uploadRecords(successor, 1, SHORT_RUN_LENGTH);
    store.objects.remove(shard.getKey(new RunId(1, 1)));
    uploader.uploadEvents(List.of());

    assertThatThrownBy(() -> compactor.runStep(Expiry.NEVER))
        .isInstanceOf(BrokenChainException.class);
    assertThat(store.listObjects(shard.getRunDirectory(), "")).isEmpty();
  }

  @Test
  void lostRunBeforeAnotherIsAGapAlthoughItsUploadsExist() throws Exception {
    uploadRecords(uploader, 0, LONG_RUN_LENGTH + 2 * SHORT_RUN_LENGTH);
    Map<String, byte[]> uploads = Map.copyOf(store.objects);
    var shortRunCompactor = new Compactor(shard, new Compactor.Limits(1, 0));
    while (shortRunCompactor.runStep(Expiry.NEVER)) {
      assertThat(verifyShard().problems()).isEmpty();
    }
    String key = shard.getKey(new RunId(4, 7));

    store.objects.putAll(uploads);
    store.objects.remove(key);

    assertThatThrownBy(() -> planRestore(null))
        .hasMessageContainingAll(key, "--until " + getWatermark(7));
  }

  @Test
  void restoreAndReadNameTheMissingEndOfAShard() throws Exception {
    uploadRecords(uploader, 0, 3);
    writeReceipt(2);
    String key = shard.getKey(new RunId(2, 2));
    store.objects.remove(key);

    assertThatThrownBy(() -> planRestore(null))
        .hasMessageContainingAll(key, "--until " + getWatermark(1));
    assertThatThrownBy(() -> Backup.open(store).planRestore(null, "")).hasMessageContaining(key);
    assertThatIOException().isThrownBy(this::readRecords).withMessageContaining(key);
    assertThat(planRestore(getWatermark(1))).extracting(SourceLog::endSequence).containsExactly(2L);
  }

  @Test
  void restoreNamesAMissingPartUnlessItNeedsNoneOfItsRecords() throws Exception {
    uploadRecords(uploader, 0, LONG_RUN_LENGTH);
    var large = new LogRecord(8, 1, new byte[2 << 20], getTimestampMillis(8));
    uploader.uploadEvents(createEvents(large, 0));
    uploadRecords(uploader, 9, 12);
    compactShard(Expiry.NEVER);
    String key = store.listObjects(shard.getPartDirectory(), "").getFirst().key();
    store.objects.remove(key);

    assertThatThrownBy(() -> planRestore(null))
        .isInstanceOf(BackupException.class)
        .hasMessageContainingAll(key, "--until " + getWatermark(7));
    assertThat(planRestore(getWatermark(7))).extracting(SourceLog::endSequence).containsExactly(8L);

    uploader.uploadEvents(createEvents(createRecord(12), 9));
    assertThat(planRestore(null)).extracting(SourceLog::firstSequence).containsExactly(9L);
  }

  @Test
  void verificationReportsATimelineThatIsMissingWhole() throws IOException {
    store.objects.clear();

    assertThat(Backup.verifyTimeline(store, 1, List.of(), null, _ -> {}).problems())
        .singleElement()
        .asString()
        .contains("missing", "timelines/000001");
  }

  @Test
  void searchByTimeFailsIfARecordBeforeTheImportedOnesMayMatch() throws Exception {
    uploader.uploadEvents(List.of(new SlotProgress(shard.index(), 900_000)));
    uploader.uploadEvents(
        List.of(new LogChange(LogChange.Kind.CREATED, LOG_NAME, 1, 0, 5, 5, 901_000)));
    uploadRecords(uploader, 5, 7);
    Backup backup = Backup.open(store);

    assertThatThrownBy(
            () -> backup.findSequence(LOG_NAME, Instant.ofEpochMilli(getTimestampMillis(4))))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining("firstSequence=5");
    assertThat(backup.findSequence(LOG_NAME, Instant.ofEpochMilli(getTimestampMillis(6))))
        .isEqualTo(6);
  }

  private static Instant getWatermark(long uploadNumber) {
    return Instant.ofEpochMilli(getTimestampMillis(uploadNumber) + 3400);
  }

  private void writeReceipt(long uploadNumber) throws IOException {
    var receipts = new ReceiptWriter(store, timeline);
    receipts.recordUpload(shard.index(), uploadNumber);
    receipts.writeReceipt();
  }

  private List<SourceLog> planRestore(@Nullable Instant time) throws IOException {
    ShardReader reader =
        new ShardReader(shard, new ManifestCache())
            .reopenWithReceipts(Receipts.readReceipts(store, timeline));
    return RestorePlanner.planRestore(List.of(reader), time, "").listLogs();
  }
}
