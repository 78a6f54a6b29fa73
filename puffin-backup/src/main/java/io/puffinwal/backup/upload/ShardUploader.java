package io.puffinwal.backup.upload;

import static java.util.Objects.requireNonNull;

import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.Timeline;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.read.Catalog;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.SlotProgress;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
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
 */
public final class ShardUploader {
  /** Records do not wait longer for the consumers' registrations; only the watermark does. */
  private static final long REGISTRATION_TIMEOUT_MILLIS = 1000;

  /** The chain after an upload of this uploader. */
  public record Upload(long number, UploadSummary summary) {}

  private final Shard shard;
  private final SourceCluster cluster;
  private final CursorSampler sampler;

  /** The last record of each log that is uploaded and not committed. */
  private final Map<String, LogPage> uncommittedPages = new HashMap<>();

  private @Nullable ChainEnd chain;
  private @Nullable Upload lastUpload;
  private boolean isLastUploadConfirmed;

  /** The uploads below this number have records that this uploader has let the cluster release. */
  private long committedUploadCount;

  private long lastChangeMillis;

  public ShardUploader(Shard shard, SourceCluster cluster) {
    this.shard = shard;
    this.cluster = cluster;
    sampler = new CursorSampler(cluster);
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
    List<ConsumerDescription> consumers = progressMillis == 0 ? null : findConsumers();
    ChainEnd next = null;
    while (next == null) {
      next = tryUpload(events, progressMillis, consumers);
    }
    if (consumers != null) {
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
    checkLastUpload();
    confirmUploads();
    cluster.commitPages(List.copyOf(uncommittedPages.values()));
    uncommittedPages.clear();
    committedUploadCount = requireNonNull(lastUpload).number + 1;
    return true;
  }

  /** Returns null if the chain has another end than this uploader knew. */
  private @Nullable ChainEnd tryUpload(
      List<ConsumerEvent> events,
      long progressMillis,
      @Nullable List<ConsumerDescription> consumers)
      throws IOException, DiscontinuityException, StaleUploadException {
    ChainEnd end = chain;
    boolean isJustRead = end == null;
    checkLastUpload();
    // After the last number of a deleted run, an upload would break the true chain.
    if (end == null || end.nextNumber() % shard.timeline().shortRunLength() == 0) {
      confirmUploads();
    }
    end = end == null ? ChainEnd.readChainEnd(shard) : end;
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
    } catch (DiscontinuityException e) {
      if (isJustRead) {
        throw e;
      }
      // Another uploader may have stored and committed the missing records.
      chain = null;
      return null;
    }
    if (consumers != null && builder.advanceWatermark(progressMillis, consumers)) {
      sampler.getSamples().forEach(builder::addCursors);
    }
    chain = builder.publishUpload(shard);
    return chain;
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
    if (!new ShardReader(shard, new ManifestCache())
        .runQuery(view -> view.hasUpload(upload.number, upload.summary.hash()))) {
      throw new StaleUploadException(shard.index(), upload.number);
    }
  }

  private @Nullable List<ConsumerDescription> findConsumers() {
    return cluster
        .listConsumers()
        .copy()
        .orTimeout(REGISTRATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
  }
}
