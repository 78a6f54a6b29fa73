package io.puffinwal.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.puffinwal.backup.compact.Compactor.Expiry;
import io.puffinwal.backup.format.LogIndex;
import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.LogVersion;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.RunWriter;
import io.puffinwal.backup.format.StoredRecord;
import io.puffinwal.backup.format.UploadHasher;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.read.ShardView;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Objects with valid checksums and hashes, which no uploader or compactor would write. */
class ForgedUploadTest extends ShardFixture {
  @Test
  void addedUploadThatRaisesTheFirstSequenceIsAProblem() throws Exception {
    HeadHash head = createHistory();

    appendVersion(new LogVersion(3, 90_000, false, 1, 0, 2, 2, Map.of()), 0);

    assertThat(verifyShard(head).problems()).singleElement().asString().contains(LOG_NAME);
  }

  @Test
  void addedUploadThatLowersTheEpochIsAProblem() throws Exception {
    HeadHash head = createHistory();

    appendVersion(new LogVersion(3, 90_000, false, 0, 0, 0, 0, Map.of()), 0);

    assertThat(verifyShard(head).problems()).singleElement().asString().contains(LOG_NAME);
  }

  @Test
  void addedUploadThatRaisesTheEarliestTimeIsAProblem() throws Exception {
    HeadHash head = createHistory();

    appendVersion(new LogVersion(3, 90_000, false, 1, 0, 0, 0, Map.of()), 90_000);

    assertThat(verifyShard(head).problems()).singleElement().asString().contains("upload 3");
  }

  @Test
  void addedDeletionWithAnEarlierTimeChangesNoEarlierRestore() throws Exception {
    HeadHash head = createHistory();
    List<SourceLog> expectedLogs = planRestore(head);

    appendVersion(new LogVersion(3, 1, true, 1, 0, 0, 3, Map.of()), 0);

    assertThat(planRestore(head)).isEqualTo(expectedLogs);
  }

  @Test
  void addedRecordWithATimeBeforeTheHeadIsReported() throws Exception {
    HeadHash head = createHistory();
    assertThat(verifyShard(head).lateSequencesByLogName()).isEmpty();

    var late = new LogRecord(3, 1, new byte[1], head.watermarkMillis());
    uploader.uploadEvents(List.of(new LogPage(LOG_NAME, List.of(late))));

    assertThat(verifyShard(head).lateSequencesByLogName()).containsExactly(entry(LOG_NAME, 3L));
  }

  @Test
  void mergedRunWithReorderedVersionsIsAProblem() throws Exception {
    for (LogRecord record : createRecords(0, SHORT_RUN_LENGTH)) {
      uploader.uploadEvents(createEvents(record, record.sequence()));
    }
    compactShard(Expiry.NEVER);
    HeadHash head = requireNonNull(verifyShard().head());
    Manifest run = Manifest.readManifest(shard, new RunId(0, SHORT_RUN_LENGTH - 1));
    LogIndex log = run.logs().getFirst();
    List<StoredRecord> records = run.readBlock(log.blocks().getFirst());
    List<LogVersion> versions = new ArrayList<>(log.versions());
    Collections.swap(versions, 1, 2);

    replaceRun(run, versions, records);

    assertThat(verifyShard(head).problems()).singleElement().asString().contains(LOG_NAME);
  }

  @Test
  void headHashCoversTheRecordsThatRetentionKeeps() throws Exception {
    Duration retention = Duration.ofMillis(1);
    uploadRecords(uploader, 0, LONG_RUN_LENGTH + 2);
    HeadHash head =
        requireNonNull(verifyShard(retention, requireNonNull(verifyShard().head())).head());
    compactShard(Expiry.NEVER);
    compactShard(new Expiry(Long.MAX_VALUE, 0));
    assertThat(verifyShard(retention, head).problems()).isEmpty();
    Manifest base = Manifest.readManifest(shard, new RunId(RunId.BASE, LONG_RUN_LENGTH - 1));
    LogIndex log = base.logs().getFirst();
    List<StoredRecord> records = new ArrayList<>(base.readBlock(log.blocks().getFirst()));

    records.set(1, new StoredRecord(1, new LogRecord(1, 1, new byte[1], getTimestampMillis(1))));
    replaceRun(base, log.versions(), records);

    assertThat(verifyShard(retention, head).problems())
        .singleElement()
        .asString()
        .contains("differs");
  }

  private void replaceRun(Manifest run, List<LogVersion> versions, List<StoredRecord> records)
      throws IOException {
    store.objects.remove(run.getKey());
    try (var writer = new RunWriter(shard, run.id(), Integer.MAX_VALUE, 0)) {
      for (StoredRecord record : records) {
        writer.addRecord(record);
      }
      writer.finishLog(LOG_NAME, run.logs().getFirst().tail(), versions);
      writer.publishRun(run.previousHash(), run.uploads());
    }
  }

  private HeadHash createHistory() throws Exception {
    uploadRecords(uploader, 0, 3);
    return requireNonNull(verifyShard().head());
  }

  private void appendVersion(LogVersion version, long earliestMillis) throws IOException {
    ShardView view = new ShardReader(shard, new ManifestCache()).runQuery(current -> current);
    UploadSummary last = view.getLastSummary();
    LogTail tail = requireNonNull(view.readLastTails().get(LOG_NAME));
    var hasher = new UploadHasher();
    hasher.addVersion(LOG_NAME, version);
    var summary =
        new UploadSummary(
            last.watermarkMillis(),
            earliestMillis,
            last.recordCount(),
            last.payloadBytes(),
            List.of(),
            "");
    var id = new RunId(version.uploadNumber(), version.uploadNumber());
    try (var writer = new RunWriter(shard, id, Integer.MAX_VALUE, 0)) {
      writer.finishLog(LOG_NAME, new LogTail(version, tail.lastRecord()), List.of(version));
      writer.publishRun(last.hash(), List.of(hasher.finishUpload(last.hash(), summary)));
    }
  }

  private List<SourceLog> planRestore(HeadHash head) throws IOException {
    return RestorePlanner.planRestore(
            List.of(new ShardReader(shard, new ManifestCache())),
            Instant.ofEpochMilli(head.watermarkMillis()),
            "")
        .listLogs();
  }
}
