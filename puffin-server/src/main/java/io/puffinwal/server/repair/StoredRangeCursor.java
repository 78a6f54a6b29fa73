package io.puffinwal.server.repair;

import io.puffinwal.protocol.message.CheckRanges;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.storage.StoredLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists in pages the records that a partition's replicas store. Not thread-safe. */
final class StoredRangeCursor {
  private static final int MAX_STEPS_PER_PAGE = 256;

  private final ArrayDeque<Replica> remainingReplicas;

  /** The first index of the first remaining replica that has not been listed. */
  private long nextIndex;

  StoredRangeCursor(Partition partition) {
    remainingReplicas = new ArrayDeque<>(partition.getReplicasAfter(null));
  }

  boolean hasNextPage() {
    return !remainingReplicas.isEmpty();
  }

  /** Returns the next ranges. A page may be empty although further ones follow. */
  List<CheckRanges.Range> takePage() {
    List<CheckRanges.Range> ranges = new ArrayList<>();
    for (int stepCount = 0; stepCount < MAX_STEPS_PER_PAGE && hasNextPage(); stepCount++) {
      Replica replica = remainingReplicas.getFirst();
      CheckRanges.Range range =
          replica.isRemoved() || replica.getId().isMetadataLog()
              ? null
              : findRange(replica.getLog(), nextIndex);
      if (range == null) {
        remainingReplicas.removeFirst();
        nextIndex = 0;
      } else {
        nextIndex = range.endIndex();
        ranges.add(range);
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
