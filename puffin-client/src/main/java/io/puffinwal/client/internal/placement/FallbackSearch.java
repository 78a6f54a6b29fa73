package io.puffinwal.client.internal.placement;

import io.puffinwal.protocol.cluster.ClusterState;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds a partition for a new segment whose preferred partition is unusable. An open proves nothing
 * about the partition of its metadata log, because it can be forwarded and appends cannot.
 */
final class FallbackSearch {
  private static final int MAX_CANDIDATE_COUNT = 64;

  private FallbackSearch() {}

  /** Returns the first usable partition from {@code firstPartition} on, or else that partition. */
  static int findUsablePartition(ClusterState state, int firstPartition, IntPredicate isUsable) {
    int partitionCount = state.partitions().size();
    return IntStream.range(0, Math.min(partitionCount, MAX_CANDIDATE_COUNT))
        .map(offset -> (firstPartition + offset) % partitionCount)
        .filter(isUsable)
        .findFirst()
        .orElse(firstPartition);
  }
}
