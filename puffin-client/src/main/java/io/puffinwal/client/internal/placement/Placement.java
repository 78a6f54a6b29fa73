package io.puffinwal.client.internal.placement;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.QuorumLogId;

/** Chooses the partitions of one event loop's segments. Not thread-safe. */
public interface Placement {
  /**
   * {@link PlacementPolicy#HASH}: a segment goes to its metadata log's partition and stays there.
   */
  Placement HASH =
      new Placement() {
        @Override
        public int choosePartition(QuorumLogId metadataLogId) {
          return metadataLogId.partition();
        }

        @Override
        public int chooseDestination(int partition) {
          return partition;
        }
      };

  /**
   * Returns the partition for the first segment of an epoch, whose metadata log has just answered.
   */
  int choosePartition(QuorumLogId metadataLogId);

  /** Returns the partition that a log in {@code partition} should be in, which may be the same. */
  int chooseDestination(int partition);
}
