package io.puffinwal.client.internal.placement;

import io.puffinwal.protocol.QuorumLogId;

/** Chooses the partitions of one event loop's segments. Not thread-safe. */
public interface Placement {
  /**
   * Returns the partition for the first segment of an epoch, whose metadata log has just answered.
   */
  int choosePartition(QuorumLogId metadataLogId);

  /** Returns the partition that a log in {@code partition} should be in, which may be the same. */
  int chooseDestination(int partition);

  /** Records that appends in {@code partition} have stalled. Call it in each tick of the stall. */
  default void recordStall(int partition) {}

  /**
   * Returns true if moving even the logs without appends is worth the connections that it saves.
   */
  default boolean movesIdleLogs() {
    return false;
  }
}
