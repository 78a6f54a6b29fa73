package io.puffinwal.server.replica;

import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Release;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Removes the cursors of dropped consumers outside a commit. It removes none while the cluster has
 * a node of version 0.3.0, which would keep them, so that its digests would never match (R19).
 */
public final class DroppedCursors {
  private final Set<Long> consumerIds;
  private final long stateVersion;

  /** {@code consumerIds} are dropped in {@code state}. */
  public DroppedCursors(ClusterState state, Collection<Long> consumerIds) {
    this.consumerIds = isSupported(state) ? new HashSet<>(consumerIds) : Set.of();
    stateVersion = state.version();
  }

  public static boolean isSupported(ClusterState state) {
    return state.nodes().values().stream()
        .allMatch(node -> node.release().maxFeatureLevel() >= Release.RELEASE_031_FEATURE_LEVEL);
  }

  public ReplicaState removeFrom(ReplicaState state) {
    return state.cursors().isEmpty()
        ? state
        : state.withCursors(state.cursors().removeIf(consumerIds::contains, stateVersion));
  }
}
