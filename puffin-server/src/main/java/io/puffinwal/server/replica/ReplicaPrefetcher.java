package io.puffinwal.server.replica;

import io.puffinwal.storage.LogPrefetcher;
import io.puffinwal.storage.StoredLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the state of several replicas into the CPU cache. An append follows a chain of about five
 * dependent cache misses. Each loop here reads one link of the chain for every replica, so the CPU
 * overlaps the misses. It changes no state. Not thread-safe. The measurements are in
 * journal/single-machine-speed.md.
 */
final class ReplicaPrefetcher {
  private final ReplicaIndex index;
  private final LogPrefetcher logPrefetcher = new LogPrefetcher();

  /** Keeps the compiler from eliminating the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  ReplicaPrefetcher(ReplicaIndex index) {
    this.index = index;
  }

  void prefetchReplicas(int[] idHashes) {
    @Nullable Replica[] replicas = index.findCandidates(idHashes);
    long sum = 0;
    List<StoredLog> logs = new ArrayList<>(replicas.length);
    for (Replica replica : replicas) {
      if (replica != null) {
        sum += replica.missingRecordCount + replica.getPartition().getIndex();
        logs.add(replica.getLog());
      }
    }
    logPrefetcher.prefetchLogs(logs);
    for (Replica replica : replicas) {
      if (replica != null) {
        sum += replica.getPartition().getDigests().prefetchBucket(replica.getId().getStableHash());
      }
    }
    loadedSum = sum;
  }
}
