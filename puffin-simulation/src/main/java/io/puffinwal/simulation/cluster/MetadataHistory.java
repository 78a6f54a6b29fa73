package io.puffinwal.simulation.cluster;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.simulation.oracle.Oracle;
import io.puffinwal.simulation.oracle.RarePath;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the cluster states that the metadata store accepts to the oracle, across restores. */
final class MetadataHistory {
  private final Oracle oracle;

  /** The last state of each history, with the stored one last. */
  private final List<StoredClusterState> heads = new ArrayList<>();

  private final List<ClusterState> rebuiltStates = new ArrayList<>();

  private byte[] firstValue = new byte[0];

  MetadataHistory(Oracle oracle) {
    this.oracle = oracle;
  }

  void observeWrite(StoredClusterState written) {
    if (written.rollback() != StoredClusterState.Rollback.NONE) {
      oracle.countPathIf(
          written.rollback() == StoredClusterState.Rollback.FORKED, RarePath.METADATA_FORKED);
      observeRestore(written);
      return;
    }
    if (heads.isEmpty()) {
      firstValue = written.encodeValue();
    }
    boolean isRebuilt =
        !heads.isEmpty() && !written.lineage().gaps().equals(heads.getLast().lineage().gaps());
    if (isRebuilt) {
      rebuiltStates.add(written.state());
    } else if (!heads.isEmpty()) {
      heads.removeLast();
    }
    heads.add(written);
    oracle.checkClusterState(written.state());
  }

  /** Returns the state that {@code cluster init} has written. */
  byte[] getFirstValue() {
    return firstValue;
  }

  void observeRestore(StoredClusterState restored) {
    heads.add(restored);
    oracle.restoreClusterState(restored.state());
  }

  /** Returns true if two histories exist, and {@code known} does not supersede both. */
  boolean hasUnresolvedFork(@Nullable StoredClusterState known) {
    return heads.stream()
        .filter(head -> known == null || !known.includesState(head))
        .anyMatch(
            head ->
                heads.stream()
                    .anyMatch(other -> !head.includesState(other) && !other.includesState(head)));
  }

  /** Returns true if a rebuild has ended {@code incarnation}, or a history lacks the node since. */
  boolean isRevoked(String nodeId, long incarnation) {
    return heads.stream()
            .map(StoredClusterState::state)
            .anyMatch(state -> state.version() >= incarnation && !state.nodes().containsKey(nodeId))
        || rebuiltStates.stream()
            .filter(state -> state.version() > incarnation)
            .map(state -> state.nodes().get(nodeId))
            .anyMatch(node -> node == null || node.incarnation() != incarnation);
  }
}
