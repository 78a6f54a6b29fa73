package io.puffinwal.server.repair;

import io.puffinwal.protocol.message.CheckRanges;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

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
      long startIndex =
          replica.isRemoved() || replica.getId().isMetadataLog()
              ? Long.MAX_VALUE
              : replica.getLog().findStoredIndex(nextIndex);
      if (startIndex == Long.MAX_VALUE) {
        remainingReplicas.removeFirst();
        nextIndex = 0;
      } else {
        nextIndex = replica.getLog().findMissingIndex(startIndex);
        ranges.add(new CheckRanges.Range(replica.getId(), startIndex, nextIndex));
      }
    }
    return ranges;
  }
}
