package io.puffinwal.backup.upload;

import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.Receipts;
import io.puffinwal.backup.read.ShardReader;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where a shard and each of its logs continue.
 *
 * @param tails by log name. The next chain end takes this map over
 */
record ChainEnd(long nextNumber, UploadSummary summary, NavigableMap<String, LogTail> tails) {
  static ChainEnd readChainEnd(Shard shard) throws IOException {
    return new ShardReader(shard, new ManifestCache(ShardUploader.CACHE_BYTES))
        .reopenWithReceipts(Receipts.readReceipts(shard.store(), shard.timeline()))
        .runQuery(
            view ->
                new ChainEnd(
                    view.getCatalog().getUploadCount(),
                    view.getLastSummary(),
                    new TreeMap<>(view.readLastTails())));
  }

  /** Returns the sequence at which the log continues, or 0 if the chain lacks the log. */
  long getEndSequence(String logName) {
    LogTail tail = tails.get(logName);
    return tail == null ? 0 : tail.getEndSequence();
  }
}
