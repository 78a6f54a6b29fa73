package io.puffinwal.backup;

import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.read.ConcurrentRequests;
import io.puffinwal.backup.read.LogScanner;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.Receipts;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.read.ShardView;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.backup.store.ObjectStore.StoredObject;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one timeline of a backup. It needs no cluster, writes nothing, and may run beside the
 * backup's instances. Each call sees the uploads that have completed before it. Thread-safe.
 *
 * <pre>{@code
 * try (ObjectStore store = ObjectStore.open("s3://bucket/ledger")) {
 *   Backup.open(store).iterateRecords("ledger/17").forEachRemaining(auditor::checkRecord);
 * }
 * }</pre>
 */
public final class Backup {
  /** The objects of a timeline. */
  public record StoredSize(long objectCount, long sizeBytes) {}

  private final ObjectStore store;
  private final Timeline timeline;
  private final ManifestCache cache = new ManifestCache();

  Backup(ObjectStore store, Timeline timeline) {
    this.store = store;
    this.timeline = timeline;
  }

  /**
   * Opens the last timeline.
   *
   * @throws BackupException if the store has no backup
   */
  public static Backup open(ObjectStore store) throws IOException {
    return open(store, listTimelines(store).getLast());
  }

  /** Like {@link #open(ObjectStore)}, for one of {@link #listTimelines}. */
  public static Backup open(ObjectStore store, int timeline) throws IOException {
    List<Integer> timelines = listTimelines(store);
    if (!timelines.contains(timeline)) {
      throw new BackupException(
          "The store has no such timeline: store=%s timeline=%d timelines=%s"
              .formatted(store.getUrl(), timeline, timelines));
    }
    return new Backup(store, Timeline.readTimeline(store, timeline));
  }

  /** Returns the numbers of the store's timelines in ascending order, and at least one. */
  public static List<Integer> listTimelines(ObjectStore store) throws IOException {
    List<Integer> timelines = Timeline.listNumbers(store);
    if (timelines.isEmpty()) {
      throw new BackupException(
          "The store has no backup: store=%s. Check the bucket and the path."
              .formatted(store.getUrl()));
    }
    return timelines;
  }

  /** Returns true for the name of a consumer of any backup. It is always exempt from the cap. */
  public static boolean isBackupConsumer(String consumerName) {
    return TimelineOpener.isBackupConsumer(consumerName);
  }

  public int getTimeline() {
    return timeline.number();
  }

  public BackupStatus readStatus() throws IOException {
    List<ShardReader> shards = openShards();
    var range = TimeRange.readRange(shards);
    List<UploadSummary> summaries = ShardReader.queryAll(shards, ShardView::getLastSummary);
    return new BackupStatus(
        timeline.number(),
        timeline.clusterId(),
        timeline.logPrefix(),
        range.earliestMillis() == 0 ? null : Instant.ofEpochMilli(range.earliestMillis()),
        range.isEmpty() ? null : Instant.ofEpochMilli(range.watermarkMillis()),
        summaries.stream().mapToLong(UploadSummary::recordCount).sum(),
        summaries.stream().mapToLong(UploadSummary::payloadBytes).sum());
  }

  /** Lists every object of the timeline. */
  public StoredSize measureSize() throws IOException {
    List<String> directories = new ArrayList<>(List.of(timeline.getReceiptDirectory()));
    for (int index = 0; index < EventConsumer.SLOT_COUNT; index++) {
      Shard shard = new Shard(store, timeline, index);
      directories.addAll(
          List.of(shard.getUploadDirectory(), shard.getRunDirectory(), shard.getPartDirectory()));
    }
    var sizes = new LongSummaryStatistics();
    ConcurrentRequests.mapAll(
            store,
            directories,
            ConcurrentRequests.SHARD_CONCURRENCY,
            directory ->
                store.listObjects(directory, "").stream()
                    .mapToLong(StoredObject::sizeBytes)
                    .summaryStatistics())
        .forEach(sizes::combine);
    return new StoredSize(sizes.getCount(), sizes.getSum());
  }

  /**
   * Returns the sequence of the log's first record in the store, or else its end.
   *
   * @throws BackupException if the backup has no such log
   */
  public long findFirstSequence(String logName) throws IOException {
    return openShard(logName)
        .runQuery(view -> view.getFirstSequence(logName, readTail(view, logName)));
  }

  /**
   * Returns the sequence of the log's first record from {@code time} on, or else its end.
   *
   * @throws BackupException if the backup has no such log, or lacks records that may match
   */
  public long findSequence(String logName, Instant time) throws IOException {
    return openShard(logName)
        .runQuery(
            view -> {
              LogTail tail = readTail(view, logName);
              long firstSequence = view.getFirstSequence(logName, tail);
              long sequence =
                  Math.clamp(
                      view.findSequenceAfter(logName, firstSequence, time.toEpochMilli() - 1),
                      firstSequence,
                      tail.getEndSequence());
              if (firstSequence > 0
                  && sequence == firstSequence
                  && mayLackRecords(view, logName, time)) {
                throw new BackupException(
                    "The backup lacks the log's first records, which may match too: log=%s time=%s firstSequence=%d. Read from that sequence, or from a later time."
                        .formatted(logName, time, firstSequence));
              }
              return sequence;
            });
  }

  /** Like {@link #iterateRecords(String, long)}, from the log's first record in the store. */
  public Iterator<LogRecord> iterateRecords(String logName) throws IOException {
    return iterateRecords(logName, findFirstSequence(logName));
  }

  /**
   * Returns the log's records up to the last one in the store, including those that the cluster has
   * truncated or deleted. The iterator needs no closing. It throws {@link UncheckedIOException} if
   * a read fails, and repeats that read at the next call.
   *
   * @throws BackupException if the backup has no such log, or starts after {@code startSequence}
   */
  public Iterator<LogRecord> iterateRecords(String logName, long startSequence) throws IOException {
    ShardReader reader = openShard(logName);
    LogScanner scanner =
        reader.runQuery(
            view -> {
              LogTail tail = readTail(view, logName);
              long firstSequence = view.getFirstSequence(logName, tail);
              if (startSequence < firstSequence) {
                throw new BackupException(
                    "The backup starts later: log=%s sequence=%d firstSequence=%d timeline=%d"
                        .formatted(logName, startSequence, firstSequence, timeline.number()));
              }
              return new LogScanner(reader, logName, startSequence, tail.getEndSequence());
            });
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return scanner.hasNextRecord();
      }

      @Override
      public LogRecord next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        try {
          return scanner.readRecord();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  /**
   * Reads every object, and checks it and its position in its chain.
   *
   * @param earlierHeads results of earlier calls, whose history must be unchanged
   * @param retention with earlier heads, an expiry is a problem unless this retention explains it
   * @param onBytesRead receives the sizes of the verified blocks, from several threads
   */
  public Verification verifyObjects(
      List<HeadHash> earlierHeads, @Nullable Duration retention, LongConsumer onBytesRead)
      throws IOException {
    // A cached manifest would hide a change of its object.
    return BackupVerifier.verifyObjects(
        store, timeline, createReaders(new ManifestCache()), earlierHeads, retention, onBytesRead);
  }

  /**
   * Like {@link #verifyObjects}, but a missing or damaged description of the timeline is one of the
   * problems. A store has had every timeline from 1 to the last of {@link #listTimelines}.
   */
  public static Verification verifyTimeline(
      ObjectStore store,
      int timeline,
      List<HeadHash> earlierHeads,
      @Nullable Duration retention,
      LongConsumer onBytesRead)
      throws IOException {
    Backup backup;
    try {
      backup = new Backup(store, Timeline.readTimeline(store, timeline));
    } catch (DamagedObjectException e) {
      return new Verification(
          timeline, List.of(String.valueOf(e.getMessage())), null, null, Map.of());
    }
    return backup.verifyObjects(earlierHeads, retention, onBytesRead);
  }

  /**
   * Selects each log as it was at {@code time}, for a {@link io.puffinwal.restore.Restorer}.
   *
   * @param time null for the watermark
   * @param logPrefix selects these logs, and their snapshots
   * @throws BackupException if the backup cannot restore that time
   */
  public RestorePoint planRestore(@Nullable Instant time, String logPrefix) throws IOException {
    return RestorePlanner.planRestore(openShards(), time, logPrefix);
  }

  /**
   * Refuses the cluster that this store copies, in whichever timeline. A restore would fence its
   * running writers.
   *
   * @throws BackupException if the cluster of {@code client} has the consumer of a timeline
   * @throws UncheckedIOException if the store fails
   */
  public void checkRestoreTarget(PuffinClient client) {
    try {
      TimelineOpener.checkRestoreTarget(client, store);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean hasUploads() throws IOException {
    return ShardReader.queryAll(openShards(), view -> view.getCatalog().getUploadCount() > 0)
        .contains(true);
  }

  /**
   * Returns true if a record before the log's first stored one may be dated at {@code time} or
   * later. The earliest time bounds those records, unless the log was imported after it.
   */
  private static boolean mayLackRecords(ShardView view, String logName, Instant time)
      throws IOException {
    long earliestMillis = view.getEarliestMillis();
    return time.toEpochMilli() <= earliestMillis
        || view.findVersion(logName, earliestMillis, Long.MAX_VALUE) == null;
  }

  private LogTail readTail(ShardView view, String logName) throws IOException {
    LogTail tail = view.readLastTails().get(logName);
    if (tail == null) {
      throw new BackupException(
          "The backup has no such log: log=%s timeline=%d logPrefix=%s"
              .formatted(logName, timeline.number(), timeline.logPrefix()));
    }
    return tail;
  }

  private ShardReader openShard(String logName) throws IOException {
    return openShards().get(EventConsumer.computeSlot(logName));
  }

  private List<ShardReader> openShards() throws IOException {
    Receipts receipts = Receipts.readReceipts(store, timeline);
    return createReaders(cache).stream().map(shard -> shard.reopenWithReceipts(receipts)).toList();
  }

  private List<ShardReader> createReaders(ManifestCache manifests) {
    return IntStream.range(0, EventConsumer.SLOT_COUNT)
        .mapToObj(index -> new ShardReader(new Shard(store, timeline, index), manifests))
        .toList();
  }
}
