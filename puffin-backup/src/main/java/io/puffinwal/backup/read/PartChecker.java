package io.puffinwal.backup.read;

import static java.util.stream.Collectors.toSet;

import io.puffinwal.backup.format.Block;
import io.puffinwal.backup.format.LogIndex;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.store.ObjectStore.StoredObject;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Finds a missing part before a restore needs it. Only a run's manifest lists its parts. */
public final class PartChecker {
  private PartChecker() {}

  /**
   * Throws {@link MissingPartException} for the first missing part with a record of {@code logs}.
   */
  public static void checkParts(ShardView view, List<SourceLog> logs) throws IOException {
    Shard shard = view.getShard();
    // A run's parts precede its publication, so this listing is complete for the view's runs.
    Set<String> partKeys =
        shard.store().listObjects(shard.getPartDirectory(), "").stream()
            .map(StoredObject::key)
            .collect(toSet());
    for (int runIndex : findMergedRuns(view, logs).stream().toArray()) {
      Manifest manifest = view.getManifest(runIndex);
      for (int partIndex = 0; partIndex < manifest.partCount(); partIndex++) {
        String key = manifest.getPartKey(partIndex);
        if (!partKeys.contains(key) && isPartNeeded(manifest, partIndex, logs)) {
          throw new MissingPartException(manifest, key);
        }
      }
    }
  }

  /** Returns the indexes of the merged runs whose manifests a restore of {@code logs} reads. */
  private static BitSet findMergedRuns(ShardView view, List<SourceLog> logs) throws IOException {
    var runIndexes = new BitSet();
    for (SourceLog log : logs) {
      if (log.firstSequence() < log.endSequence()) {
        runIndexes.set(
            view.findRunWithSequence(log.name(), log.firstSequence()),
            view.findRunWithSequence(log.name(), log.endSequence() - 1) + 1);
      }
    }
    return runIndexes.get(0, view.getCatalog().countMergedRuns());
  }

  private static boolean isPartNeeded(Manifest manifest, int partIndex, List<SourceLog> logs) {
    for (SourceLog log : logs) {
      LogIndex index = manifest.findLog(log.name());
      for (Block block : index == null ? List.<Block>of() : index.blocks()) {
        if (block.partIndex() == partIndex
            && Math.max(block.startSequence(), log.firstSequence())
                < Math.min(block.endSequence(), log.endSequence())) {
          return true;
        }
      }
    }
    return false;
  }
}
