package io.puffinwal.backup.read;

import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.store.DamagedObjectException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Verifies the runs of one shard in order. Not thread-safe. */
public final class ShardVerifier {
  private final LongConsumer onBytesRead;

  /** The uploads below it are verified, so a later view continues with the run that contains it. */
  private long verifiedCount;

  private ShardVerifier(LongConsumer onBytesRead) {
    this.onBytesRead = onBytesRead;
  }

  /**
   * Throws {@link DamagedObjectException} for the first problem.
   *
   * @param minUploadCount the number of uploads that the shard is known to have had
   */
  public static void verifyShard(ShardReader reader, long minUploadCount, LongConsumer onBytesRead)
      throws IOException {
    var verifier = new ShardVerifier(onBytesRead);
    ShardView view = reader.runQuery(verifier::verifyRuns);
    if (verifier.verifiedCount < minUploadCount) {
      throw new DamagedObjectException(
          view.getShard().getKey(new RunId(verifier.verifiedCount, verifier.verifiedCount)),
          "or the run with it is missing");
    }
  }

  private ShardView verifyRuns(ShardView view) throws IOException {
    List<RunId> runs = view.getCatalog().runs();
    int startIndex = (int) runs.stream().filter(run -> run.lastNumber() < verifiedCount).count();
    Map<String, LogTail> tails = view.readTails(startIndex);
    for (int runIndex = startIndex; runIndex < runs.size(); runIndex++) {
      Manifest manifest = view.scanManifest(runIndex);
      RunVerifier.verifyRun(manifest, view.getSummaryBefore(runIndex), tails, onBytesRead);
      manifest.logs().forEach(log -> tails.put(log.name(), log.tail()));
      verifiedCount = manifest.id().lastNumber() + 1;
    }
    return view;
  }
}
