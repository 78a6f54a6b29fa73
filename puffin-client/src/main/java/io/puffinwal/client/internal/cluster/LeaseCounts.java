package io.puffinwal.client.internal.cluster;

import io.puffinwal.protocol.cluster.TombstoneGenerations;
import java.util.TreeMap;

/**
 * Counts the writers of one event loop by their confirmed tombstone generation, so that a new
 * generation needs no scan of them unless a lease has expired. Not thread-safe.
 */
public final class LeaseCounts {
  private final TreeMap<Long, Integer> countByGeneration = new TreeMap<>();

  public void addLease(long confirmedGeneration) {
    countByGeneration.merge(confirmedGeneration, 1, Integer::sum);
  }

  public void removeLease(long confirmedGeneration) {
    if (countByGeneration.merge(confirmedGeneration, -1, Integer::sum) == 0) {
      countByGeneration.remove(confirmedGeneration);
    }
  }

  public boolean hasExpiredLease(long currentGeneration) {
    return !countByGeneration.isEmpty()
        && TombstoneGenerations.isExpired(countByGeneration.firstKey(), currentGeneration);
  }
}
