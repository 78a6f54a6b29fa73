package io.puffinwal.client.internal.cluster;

import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.BitSet;

/** Receives the periodic and cluster-wide events of a {@link ClusterView}. */
public interface Watcher {
  /** Called at every {@link NodeChannel#TICK}. */
  default void handleTick() {}

  /** Called after the cluster state and all routes have been replaced. */
  default void handleStateChange() {}

  /** R22: called before {@link #handleStateChange} if {@code partitions} may have lost state. */
  default void handleGivenUpDisk(BitSet partitions) {}

  /** Called after {@code channel} has connected again; earlier messages to it may be lost. */
  default void handleReconnect(NodeChannel channel) {}

  /** R29: called once writers may send on the new connection of {@code channel}. */
  default void handleConfirmedConnection(NodeChannel channel) {}

  /** R29: called when this process may be a clone, before any further connection is confirmed. */
  default void handleContinuityLoss() {}
}
