package io.puffinwal.server.repair;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.CheckRanges;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.storage.StoredLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists in pages the records that a partition's replicas store. Not thread-safe. */
final class StoredRangeCursor {
  private static final int MAX_STEPS_PER_PAGE = 256;

  private final Partition partition;

  /** The last replica whose ranges have all been listed. */
  private @Nullable QuorumLogId listedId;

  /** The last range that has been listed. */
  private CheckRanges.@Nullable Range lastRange;

  StoredRangeCursor(Partition partition) {
    this.partition = partition;
  }

  boolean hasNextPage() {
    return !partition.getReplicasAfter(listedId).isEmpty();
  }

  /** Returns the next ranges. A page may be empty although further ones follow. */
  List<CheckRanges.Range> takePage() {
    List<CheckRanges.Range> ranges = new ArrayList<>();
    for (int stepCount = 0; stepCount < MAX_STEPS_PER_PAGE && hasNextPage(); stepCount++) {
      Replica replica = partition.getReplicasAfter(listedId).iterator().next();
      QuorumLogId id = replica.getId();
      long startIndex = lastRange != null && lastRange.id().equals(id) ? lastRange.endIndex() : 0;
      lastRange = id.isMetadataLog() ? null : findRange(replica.getLog(), startIndex);
      if (lastRange == null) {
        listedId = id;
      } else {
        ranges.add(lastRange);
      }
    }
    return ranges;
  }

  /** Includes unreadable records, one per range, because each may be the last intact copy. */
  static CheckRanges.@Nullable Range findRange(StoredLog log, long startIndex) {
    long storedIndex = log.findStoredIndex(startIndex);
    long unreadableIndex = log.findUnreadableIndex(startIndex);
    if (unreadableIndex < storedIndex) {
      return new CheckRanges.Range(log.getId(), unreadableIndex, unreadableIndex + 1);
    }
    return storedIndex == Long.MAX_VALUE
        ? null
        : new CheckRanges.Range(log.getId(), storedIndex, log.findMissingIndex(storedIndex));
  }
}
