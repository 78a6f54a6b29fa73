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

  /** Guarded by this. */
  private @Nullable ShardView view;

  /** Lists the shard at the first query. */
  public ShardReader(Shard shard, ManifestCache cache) {
    this(shard, cache, Catalog::listRuns);
  }

  private ShardReader(Shard shard, ManifestCache cache, Request<Shard, Catalog> listRuns) {
    this.shard = shard;
    this.cache = cache;
    this.listRuns = listRuns;
  }

  /** Returns a reader for which the shard ends before its first missing upload. */
  public ShardReader reopenBeforeGap() {
    return new ShardReader(shard, cache, Catalog::listRunsBeforeGap);
  }

  /** Returns a reader that lists the shard anew. */
  public ShardReader reopenShard() {
    return new ShardReader(shard, cache, listRuns);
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
    return new ShardView(shard, listRuns.runRequest(shard), cache);
  }
}
