package io.puffinwal.server.node;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.server.replica.ReplicaTable;
import io.puffinwal.storage.LogStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses to create logs before the undeleted ones exhaust the heap, or their state the disk's
 * reserve. Existing logs, joins and repair are exempt. The refusal reports no state, so for the
 * protocol it is a lost request.
 */
record ReplicaLimit(ReplicaTable table, LogStore store, long maxReplicaCount) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLimit.class);

  /**
   * The state of fewer replicas fits in the files that the smallest node keeps for state changes.
   */
  private static final int MIN_DISK_LIMITED_REPLICA_COUNT = 1024;

  @Nullable Failure findRefusal(Message request) {
    boolean isHeapFull = table.getReplicaCount() >= maxReplicaCount;
    boolean isDiskFull =
        table.getReplicaCount() >= MIN_DISK_LIMITED_REPLICA_COUNT && store.isReserveExhausted();
    if ((isHeapFull || isDiskFull)
        && request instanceof Seal seal
        && seal.id().isMetadataLog()
        && table.findReplica(seal.id()) == null) {
      String description =
          isHeapFull
              ? "Too many logs for the node's heap: replicaCount=%d limit=%d. Delete unused logs, or raise -Xmx."
                  .formatted(table.getReplicaCount(), maxReplicaCount)
              : "No space for a new log: capacityBytes=%d. Truncate logs or add nodes."
                  .formatted(store.getStatistics().capacityBytes());
      LOGGER.warn(description);
      return Failure.ofUnavailable(description);
    }
    return null;
  }
}
