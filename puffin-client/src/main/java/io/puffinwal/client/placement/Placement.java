package io.puffinwal.client.placement;

import io.puffinwal.protocol.QuorumLogId;

/** Chooses the partition of each new segment. */
public final class Placement {
  /** Returns the partition for the next segment of the log with {@code directoryId}. */
  public int choosePartition(QuorumLogId directoryId) {
    return directoryId.partition();
  }
}
