package io.puffinwal.simulation.cluster;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.simulation.oracle.Oracle;
import io.puffinwal.simulation.oracle.RarePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Passes the cluster states that the metadata store accepts to the oracle, across restores. */
final class MetadataHistory {
  private final Oracle oracle;

  /** The last state of each history, with the stored one last. */
  private final List<StoredClusterState> heads = new ArrayList<>();

  private final List<ClusterState> rebuiltStates = new ArrayList<>();

  /** For each address in {@link #listRetiredAddresses}, the first state without it. */
  private final Map<String, StoredClusterState> retiringStateByAddress = new TreeMap<>();

  /** The addresses that nodes have left between a restore and its rebuild. */
  private final List<String> addressesRetiredInRollback = new ArrayList<>();

  private boolean isInRollback;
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
      addressesRetiredInRollback.forEach(retiringStateByAddress::remove);
      addressesRetiredInRollback.clear();
      isInRollback = false;
    } else if (!heads.isEmpty()) {
      recordRetiredAddresses(heads.removeLast().state(), written);
    }
    heads.add(written);
    oracle.checkClusterState(written.state());
  }

  private void recordRetiredAddresses(ClusterState previous, StoredClusterState written) {
    if (written.state().version() != previous.version() + 1) {
      return;
    }
    for (NodeInfo node : previous.nodes().values()) {
      NodeInfo successor = written.state().nodes().get(node.id());
      if (successor == null || !successor.address().equals(node.address())) {
        retiringStateByAddress.put(node.address(), written);
        if (isInRollback) {
          addressesRetiredInRollback.add(node.address());
        }
      }
    }
  }

  /**
   * Returns the addresses that nodes have left, except in a write that a rollback has undone or a
   * rebuild has merged. Independent of the state's own former addresses.
   */
  List<String> listRetiredAddresses() {
    return retiringStateByAddress.entrySet().stream()
        .filter(entry -> heads.getLast().includesState(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the state that {@code cluster init} has written. */
  byte[] getFirstValue() {
    return firstValue;
  }

  void observeRestore(StoredClusterState restored) {
    isInRollback = true;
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
