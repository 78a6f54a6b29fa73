package io.puffinwal.backup.read;

import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.store.DamagedObjectException;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Verifies the runs of one shard in order. Not thread-safe. */
public final class ShardVerifier {
  private final RunVerifier.Listener listener;

  /** The uploads below it are verified, so a later view continues with the run that contains it. */
  private long verifiedCount;

  private ShardVerifier(RunVerifier.Listener listener) {
    this.listener = listener;
  }

  /** Throws {@link DamagedObjectException} for the first problem. */
  public static void verifyShard(ShardReader reader, RunVerifier.Listener listener)
      throws IOException {
    reader.runQuery(new ShardVerifier(listener)::verifyRuns);
  }

  private ShardView verifyRuns(ShardView view) throws IOException {
    List<RunId> runs = view.getCatalog().runs();
    int startIndex = (int) runs.stream().filter(run -> run.lastNumber() < verifiedCount).count();
    Map<String, LogTail> tails = view.readTails(startIndex);
    for (int runIndex = startIndex; runIndex < runs.size(); runIndex++) {
      Manifest manifest = view.scanManifest(runIndex);
      RunVerifier.verifyRun(manifest, view.getSummaryBefore(runIndex), tails, listener);
      manifest.logs().forEach(log -> tails.put(log.name(), log.tail()));
      verifiedCount = manifest.id().lastNumber() + 1;
    }
    return view;
  }
}
