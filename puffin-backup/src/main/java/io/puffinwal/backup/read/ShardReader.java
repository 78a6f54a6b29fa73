package io.puffinwal.backup.read;

import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.read.ConcurrentRequests.Request;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries on a shard while its runs are being replaced. A run is deleted only after its
 * replacement is published, so a reader needs no lock and no time limit: it lists the shard again.
 * Thread-safe.
 */
public final class ShardReader {
  private final Shard shard;
  private final ManifestCache cache;
  private final Request<Shard, Catalog> listRuns;
  private final boolean allowsGap;

  /** Guarded by this. */
  private @Nullable ShardView view;

  /** Lists the shard at the first query. It cannot detect the loss of the shard's last uploads. */
  public ShardReader(Shard shard, ManifestCache cache) {
    this(shard, cache, Catalog::listRunsBeforeGap, /* allowsGap= */ false);
  }

  private ShardReader(
      Shard shard, ManifestCache cache, Request<Shard, Catalog> listRuns, boolean allowsGap) {
    this.shard = shard;
    this.cache = cache;
    this.listRuns = listRuns;
    this.allowsGap = allowsGap;
  }

  /**
   * Returns a reader for which the shard has a gap if it ends before a count of {@code receipts},
   * which must have been read already.
   */
  public ShardReader reopenWithReceipts(Receipts receipts) {
    long minUploadCount = receipts.getUploadCount(shard.index());
    return new ShardReader(
        shard,
        cache,
        _ -> listRuns.runRequest(shard).requireUploadCount(shard, minUploadCount),
        allowsGap);
  }

  /** Returns a reader for which the shard ends before its first missing upload. */
  public ShardReader reopenBeforeGap() {
    return new ShardReader(shard, cache, listRuns, /* allowsGap= */ true);
  }

  /** Returns a reader for which the shard ends before the run that lacks {@code part}, if any. */
  public ShardReader reopenBeforePart(MissingPartException part) {
    if (part.getShardIndex() != shard.index()) {
      return this;
    }
    return new ShardReader(
        shard,
        cache,
        _ -> listRuns.runRequest(shard).endBeforeRun(part.getRun(), part.getKey()),
        allowsGap);
  }

  /** Returns a reader that lists the shard anew. */
  public ShardReader reopenShard() {
    return new ShardReader(shard, cache, listRuns, allowsGap);
  }

  public ObjectStore getStore() {
    return shard.store();
  }

  /** Runs {@code query} on several shards at once, and returns the results in their order. */
  public static <R> List<R> queryAll(List<ShardReader> shards, Request<ShardView, R> query)
      throws IOException {
    return ConcurrentRequests.mapAll(
        shards.getFirst().getStore(),
        shards,
        ConcurrentRequests.SHARD_CONCURRENCY,
        shard -> shard.runQuery(query));
  }

  /** Runs {@code query}, again with a later view if a replacement has made it fail. */
  public <R> R runQuery(Request<ShardView, R> query) throws IOException {
    ShardView current = getView();
    while (true) {
      try {
        return query.runRequest(current);
      } catch (DamagedObjectException e) {
        ShardView later = listView();
        if (!later.getCatalog().replacesRunOf(current.getCatalog())) {
          throw e;
        }
        current = setView(later);
      }
    }
  }

  private synchronized ShardView getView() throws IOException {
    return view == null ? setView(listView()) : view;
  }

  private synchronized ShardView setView(ShardView later) {
    view = later;
    return later;
  }

  private ShardView listView() throws IOException {
    Catalog catalog = listRuns.runRequest(shard);
    return new ShardView(shard, allowsGap ? catalog : catalog.checkNoGap(shard), cache);
  }
}
