package io.puffinwal.server.replica;

import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Removes the cursors of dropped consumers outside a commit. */
public final class DroppedCursors {
  private final Set<Long> consumerIds;
  private final long stateVersion;

  /** {@code consumerIds} are dropped in {@code state}. */
  public DroppedCursors(ClusterState state, Collection<Long> consumerIds) {
    this.consumerIds = new HashSet<>(consumerIds);
    stateVersion = state.version();
  }

  public ReplicaState removeFrom(ReplicaState state) {
    return state.cursors().isEmpty()
        ? state
        : state.withCursors(state.cursors().removeIf(consumerIds::contains, stateVersion));
  }
}
