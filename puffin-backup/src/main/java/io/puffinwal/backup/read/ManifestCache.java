package io.puffinwal.backup.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.ManifestFilter;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.Shard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The recently used manifests of one timeline. Thread-safe. */
public final class ManifestCache {
  /** The heap of one log, version, block or upload in a manifest. */
  private static final int ENTRY_BYTES = 200;

  static final int READ_AHEAD_COUNT = 32;

  private record Key(int shardIndex, RunId id, ManifestFilter filter) {}

  private final Cache<Key, Manifest> manifests;

  /** Creates a cache of an eighth of the heap, for a process that has only one. */
  public ManifestCache() {
    this(Runtime.getRuntime().maxMemory() / 8);
  }

  public ManifestCache(long maxBytes) {
    manifests =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes / ENTRY_BYTES)
            .weigher((Key _, Manifest manifest) -> manifest.countEntries())
            .build();
  }

  /** Returns a manifest with at least the entries of {@link ManifestFilter#END_STATE}. */
  Manifest getEndState(Shard shard, RunId id) throws IOException {
    Manifest manifest = manifests.getIfPresent(new Key(shard.index(), id, ManifestFilter.ALL));
    return manifest != null
        ? manifest
        : loadManifest(shard, id, id.isUpload() ? ManifestFilter.ALL : ManifestFilter.END_STATE);
  }

  /** Returns the manifest of the first of {@code ids}. If it must be read, so are the next ones. */
  Manifest getManifest(Shard shard, List<RunId> ids) throws IOException {
    Manifest manifest =
        manifests.getIfPresent(new Key(shard.index(), ids.getFirst(), ManifestFilter.ALL));
    if (manifest != null) {
      return manifest;
    }
    if (ids.size() == 1) {
      return loadManifest(shard, ids.getFirst(), ManifestFilter.ALL);
    }
    return ConcurrentRequests.mapAll(
            shard.store(),
            ids.subList(0, Math.min(ids.size(), READ_AHEAD_COUNT)),
            READ_AHEAD_COUNT,
            id -> loadManifest(shard, id, ManifestFilter.ALL))
        .getFirst();
  }

  private Manifest loadManifest(Shard shard, RunId id, ManifestFilter filter) throws IOException {
    try {
      return manifests.get(
          new Key(shard.index(), id, filter),
          _ -> {
            try {
              return Manifest.readManifest(shard, id, filter);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
