package io.puffinwal.backup.upload;

import static java.util.Objects.requireNonNull;

import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.read.BrokenChainException;
import io.puffinwal.backup.read.Catalog;
import io.puffinwal.backup.read.ConcurrentRequests;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.SlotProgress;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Extends the chain of one shard with the events of one assignment of its slot. It has no thread
 * and no clock. Not thread-safe.
 *
 * <p>The store alone fences. Of two uploaders, one wins each number, and the other reads the chain
 * and omits what that has. An uploader that has paused can also win a number whose upload a
 * compaction has deleted. It therefore {@linkplain #confirmUploads confirms} its uploads before it
 * relies on them.
 *
 * <p>Another file system at the store's path, or an older copy of the store, accepts uploads too.
 * Each upload and commit therefore first {@linkplain #checkLastUpload reads the last upload back}.
 * The store cannot prove that it is complete, but the cluster can: the chain must reach every
 * cursor that the backup has committed.
 */
public final class ShardUploader {
  /** A read of the chain needs each manifest once, except for the last. */
  static final long CACHE_BYTES = 1 << 20;

  private static final int CURSOR_READ_CONCURRENCY = 8;

  /** The chain after an upload of this uploader. */
  public record Upload(long number, UploadSummary summary) {}

  private final Shard shard;
  private final SourceCluster cluster;
  private final Semaphore chainReadPermits;
  private final CursorSampler sampler;
  private final ConsumerTracker consumers;

  /** The last record of each log that is uploaded and not committed. */
  private final Map<String, LogPage> uncommittedPages = new HashMap<>();

  private @Nullable ChainEnd chain;
  private @Nullable Upload lastUpload;
  private boolean isLastUploadConfirmed;

  /** The uploads below this number have records that this uploader has let the cluster release. */
  private long committedUploadCount;

  private long lastChangeMillis;

  public ShardUploader(Shard shard, SourceCluster cluster) {
    this(shard, cluster, new Semaphore(1));
  }

  /** The uploaders of a process share {@code chainReadPermits}, because each read needs heap. */
  public ShardUploader(Shard shard, SourceCluster cluster, Semaphore chainReadPermits) {
    this.shard = shard;
    this.chainReadPermits = chainReadPermits;
    this.cluster = cluster;
    sampler = new CursorSampler(cluster);
    consumers = new ConsumerTracker(cluster);
  }

  /**
   * Stores {@code events} in one upload. After an {@link IOException}, pass them again, before any
   * later ones.
   */
  public Upload uploadEvents(List<ConsumerEvent> events)
      throws IOException, DiscontinuityException, StaleUploadException {
    long progressMillis = 0;
    for (ConsumerEvent event : events) {
      if (event instanceof SlotProgress progress) {
        progressMillis = progress.timeMillis();
      } else if (event instanceof LogChange change) {
        lastChangeMillis = Math.max(lastChangeMillis, change.timeMillis());
      }
    }
    if (progressMillis > 0 && !consumers.tryListConsumers()) {
      progressMillis = 0;
    }
    ChainEnd next = null;
    Map<String, Long> committedSequences = new HashMap<>();
    try {
      while (next == null) {
        next = tryUpload(events, progressMillis, committedSequences);
      }
    } catch (BrokenChainException e) {
      throw new DiscontinuityException(e.describeLoss());
    }
    if (progressMillis > 0) {
      sampler.startQueries(next);
    }
    for (ConsumerEvent event : events) {
      if (event instanceof LogPage page) {
        uncommittedPages.put(
            page.logName(), new LogPage(page.logName(), List.of(page.records().getLast())));
      }
    }
    lastUpload = new Upload(next.nextNumber() - 1, next.summary());
    isLastUploadConfirmed = false;
    return lastUpload;
  }

  /** Lets the cluster release the uploaded records. Returns false if there were none. */
  public boolean commitCursors() throws IOException, DiscontinuityException, StaleUploadException {
    if (uncommittedPages.isEmpty()) {
      return false;
    }
    try {
      checkLastUpload();
      confirmUploads();
    } catch (BrokenChainException e) {
      throw new DiscontinuityException(e.describeLoss());
    }
    cluster.commitPages(List.copyOf(uncommittedPages.values()));
    uncommittedPages.clear();
    committedUploadCount = requireNonNull(lastUpload).number + 1;
    return true;
  }

  /**
   * Returns null if the chain may have another end than this uploader knew.
   *
   * @param committedSequences the backup's cursors that earlier attempts have read, by log name
   */
  private @Nullable ChainEnd tryUpload(
      List<ConsumerEvent> events, long progressMillis, Map<String, Long> committedSequences)
      throws IOException, DiscontinuityException, StaleUploadException {
    ChainEnd end = chain;
    boolean isJustRead = end == null;
    checkLastUpload();
    // After the last number of a deleted run, an upload would break the true chain.
    if (end == null || end.nextNumber() % shard.timeline().shortRunLength() == 0) {
      confirmUploads();
    }
    end = end == null ? readChainEnd() : end;
    chain = end;
    var builder = new UploadBuilder(end, lastChangeMillis);
    try {
      for (ConsumerEvent event : events) {
        if (event instanceof LogPage page) {
          builder.addPage(page);
        } else if (event instanceof LogChange change) {
          builder.addChange(change);
        }
      }
      // A cursor proves a loss only in a chain that was read after it.
      isJustRead &= !readCursors(builder.getSkippedLogNames(), committedSequences);
      for (String name : builder.getSkippedLogNames()) {
        long committedSequence = committedSequences.getOrDefault(name, 0L);
        if (committedSequence > end.getEndSequence(name)) {
          throw DiscontinuityException.describeGap(
              name, end.getEndSequence(name), committedSequence);
        }
      }
    } catch (DiscontinuityException e) {
      if (isJustRead) {
        throw e;
      }
      // Another uploader may have stored and committed the missing records.
      chain = null;
      return null;
    }
    if (progressMillis > 0 && builder.advanceWatermark(progressMillis, consumers)) {
      sampler.getSamples().forEach(builder::addCursors);
    }
    chain = builder.publishUpload(shard);
    return chain;
  }

  private ChainEnd readChainEnd() throws IOException {
    chainReadPermits.acquireUninterruptibly();
    try {
      return ChainEnd.readChainEnd(shard);
    } finally {
      chainReadPermits.release();
    }
  }

  /** Adds the backup's cursor in each log that has none yet. Returns false if there was none. */
  private boolean readCursors(Set<String> logNames, Map<String, Long> committedSequences)
      throws IOException {
    List<String> names =
        logNames.stream().filter(name -> !committedSequences.containsKey(name)).toList();
    ConcurrentRequests.mapAll(
            shard.store(),
            names,
            CURSOR_READ_CONCURRENCY,
            name -> Map.entry(name, readCursor(name)))
        .forEach(cursor -> committedSequences.put(cursor.getKey(), cursor.getValue()));
    return !names.isEmpty();
  }

  private long readCursor(String logName) throws IOException {
    try {
      return cluster.readCommittedSequence(logName).join();
    } catch (CompletionException e) {
      // The consumer's poll reports a failure that is permanent.
      throw new IOException(
          "Cannot read the backup's cursor from the cluster: log=%s cause=%s"
              .formatted(logName, e.getCause()),
          e.getCause());
    }
  }

  /**
   * Proves that the chain includes this uploader's uploads. A number is free again only after a run
   * with it is published, so without such a run the upload was the first at its number. Otherwise
   * the run states the true hash.
   */
  private void confirmUploads() throws IOException, StaleUploadException {
    Upload upload = lastUpload;
    if (upload == null || isLastUploadConfirmed) {
      return;
    }
    String startName = RunId.formatNumber(upload.number);
    if (!shard.store().listObjects(shard.getRunDirectory(), startName).isEmpty()) {
      checkChainHasUpload(upload);
    }
    isLastUploadConfirmed = true;
  }

  /** Checks that the store has this timeline, and the last upload of this uploader. */
  private void checkLastUpload() throws IOException, DiscontinuityException, StaleUploadException {
    if (!Timeline.readTimeline(shard.store(), shard.timeline().number()).equals(shard.timeline())) {
      throw new IOException("The store now holds another backup: store=" + shard.store().getUrl());
    }
    Upload upload = lastUpload;
    if (upload != null && !hasOwnObject(upload)) {
      long uploadCount = Catalog.listRuns(shard).getUploadCount();
      if (uploadCount < committedUploadCount) {
        throw new DiscontinuityException(
            "The store has lost uploads whose records the cluster may have released: shard=%d uploadNumbers=[%d,%d)."
                .formatted(shard.index(), uploadCount, committedUploadCount));
      }
      checkChainHasUpload(upload);
    }
  }

  private boolean hasOwnObject(Upload upload) throws IOException {
    try {
      Manifest manifest = Manifest.readManifest(shard, new RunId(upload.number, upload.number));
      return manifest.getLastUpload().hash().equals(upload.summary.hash());
    } catch (DamagedObjectException e) {
      // A compaction may have replaced it.
      return false;
    }
  }

  private void checkChainHasUpload(Upload upload) throws IOException, StaleUploadException {
    if (!new ShardReader(shard, new ManifestCache(CACHE_BYTES))
        .runQuery(view -> view.hasUpload(upload.number, upload.summary.hash()))) {
      throw new StaleUploadException(shard.index(), upload.number);
    }
  }
}
