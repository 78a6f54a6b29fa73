package io.puffinwal.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.puffinwal.backup.compact.Compactor;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.upload.ShardUploader;
import io.puffinwal.backup.upload.SourceCluster;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.SlotProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One shard with one log, whose record n has the timestamp (n + 1) * 10 s. */
abstract class ShardFixture implements SourceCluster {
  static final String LOG_NAME = "ledger/0";
  static final int SHORT_RUN_LENGTH = 4;
  static final int LONG_RUN_LENGTH = 8;
  private static final int SLOT = EventConsumer.computeSlot(LOG_NAME);

  /** A snapshot log of {@link #LOG_NAME} in the same shard. */
  static final String SNAPSHOT_LOG_NAME =
      IntStream.range(0, 10_000)
          .mapToObj(index -> "_snapshots/group-" + index + "/" + LOG_NAME)
          .filter(name -> EventConsumer.computeSlot(name) == SLOT)
          .findFirst()
          .orElseThrow();

  final MemoryStore store = new MemoryStore();
  final Timeline timeline =
      new Timeline(
          1,
          new UUID(1, 1),
          new UUID(2, 2),
          "ledger/",
          LogSelection.SNAPSHOT_ROOT,
          SHORT_RUN_LENGTH,
          LONG_RUN_LENGTH);
  final Shard shard = new Shard(store, timeline, SLOT);
  final ShardUploader uploader = new ShardUploader(shard, this);
  final Compactor compactor = new Compactor(shard, new Compactor.Limits(1, Long.MAX_VALUE));
  long committedSequence;
  long nowMillis;

  ShardFixture() {
    try {
      timeline.createTimeline(store);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public CompletableFuture<List<ConsumerDescription>> listConsumers() {
    return completedFuture(List.of());
  }

  @Override
  public CompletableFuture<List<ConsumerCursor>> listLogCursors(String logName) {
    return completedFuture(List.of());
  }

  @Override
  public CompletableFuture<Long> readCommittedSequence(String logName) {
    return completedFuture(logName.equals(LOG_NAME) ? committedSequence : 0);
  }

  @Override
  public CompletableFuture<Long> readLatestMillis() {
    return completedFuture(nowMillis);
  }

  @Override
  public void commitPages(List<LogPage> pages) {
    committedSequence = Math.max(committedSequence, pages.getLast().getEndSequence());
  }

  static long getTimestampMillis(long sequence) {
    return (sequence + 1) * 10_000;
  }

  static LogRecord createRecord(long sequence) {
    return new LogRecord(
        sequence, 1, ("record " + sequence).getBytes(UTF_8), getTimestampMillis(sequence));
  }

  static List<LogRecord> createRecords(long startSequence, long endSequence) {
    return LongStream.range(startSequence, endSequence)
        .mapToObj(ShardFixture::createRecord)
        .toList();
  }

  /** Returns the events that store {@code record}, with a watermark just after its timestamp. */
  static List<ConsumerEvent> createEvents(LogRecord record, long truncationPoint) {
    long timeMillis = record.timestampMillis();
    return List.of(
        new LogChange(
            LogChange.Kind.CREATED, LOG_NAME, 1, 0, truncationPoint, record.sequence(), timeMillis),
        new LogPage(LOG_NAME, List.of(record)),
        new SlotProgress(SLOT, timeMillis + 5000));
  }

  /** Makes one upload for each record. */
  static void uploadRecords(ShardUploader target, long startSequence, long endSequence)
      throws Exception {
    for (LogRecord record : createRecords(startSequence, endSequence)) {
      target.uploadEvents(createEvents(record, 0));
    }
  }

  void compactShard(Compactor.Expiry expiry) throws IOException {
    boolean hasStepped = true;
    while (hasStepped) {
      hasStepped = compactor.runStep(expiry);
    }
  }

  List<LogRecord> readRecords() throws IOException {
    List<LogRecord> records = new ArrayList<>();
    Backup.open(store).iterateRecords(LOG_NAME).forEachRemaining(records::add);
    return records;
  }

  Verification verifyShard(HeadHash... heads) throws IOException {
    return verifyShard(null, List.of(heads));
  }

  Verification verifyShard(Duration retention, HeadHash head) throws IOException {
    return verifyShard(retention, List.of(head));
  }

  private Verification verifyShard(@Nullable Duration retention, List<HeadHash> heads)
      throws IOException {
    return BackupVerifier.verifyObjects(
        store,
        timeline,
        List.of(new ShardReader(shard, new ManifestCache())),
        heads,
        retention,
        _ -> {});
  }

  List<String> listKeys() {
    return store.objects.keySet().stream()
        .filter(key -> key.startsWith(timeline.getDirectory()))
        .toList();
  }
}
