package io.puffinwal.backup.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.Shard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The recently used manifests of one timeline, in an eighth of the heap. Thread-safe. */
public final class ManifestCache {
  /** The heap of one log, version, block or upload in a manifest. */
  private static final int ENTRY_BYTES = 200;

  private static final int READ_AHEAD_COUNT = 32;

  private record Key(int shardIndex, RunId id) {}

  private final Cache<Key, Manifest> manifests =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 8 / ENTRY_BYTES)
          .weigher((Key _, Manifest manifest) -> countEntries(manifest))
          .build();

  /** Returns the manifest of the first of {@code ids}. If it must be read, so are the next ones. */
  Manifest getManifest(Shard shard, List<RunId> ids) throws IOException {
    Manifest manifest = manifests.getIfPresent(new Key(shard.index(), ids.getFirst()));
    if (manifest != null) {
      return manifest;
    }
    if (ids.size() == 1) {
      return loadManifest(shard, ids.getFirst());
    }
    return ConcurrentRequests.mapAll(
            shard.store(),
            ids.subList(0, Math.min(ids.size(), READ_AHEAD_COUNT)),
            READ_AHEAD_COUNT,
            id -> loadManifest(shard, id))
        .getFirst();
  }

  private Manifest loadManifest(Shard shard, RunId id) throws IOException {
    try {
      return manifests.get(
          new Key(shard.index(), id),
          _ -> {
            try {
              return Manifest.readManifest(shard, id);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static int countEntries(Manifest manifest) {
    return manifest.uploads().size()
        + manifest.logs().stream()
            .mapToInt(log -> 1 + log.versions().size() + log.blocks().size())
            .sum();
  }
}
