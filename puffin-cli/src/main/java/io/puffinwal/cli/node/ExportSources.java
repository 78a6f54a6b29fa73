package io.puffinwal.cli.node;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.CommitSet;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.storage.engine.OfflineStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Judges by their copies of the cluster state whether directories suffice for an export. */
final class ExportSources {
  private final Map<Path, OfflineStore> stores;
  private final Map<Path, StoredClusterState> states = new LinkedHashMap<>();
  private final @Nullable ClusterState latestState;

  /** By partition: the nodes of the quorums whose state the directories may lack. */
  private final List<List<String>> missingNodeIds;

  ExportSources(Map<Path, OfflineStore> stores) {
    this.stores = stores;
    stores.forEach(
        (directory, store) -> {
          StoredClusterState state = StoredClusterState.decodeCopy(store.getNodeMetadata());
          if (state != null) {
            states.put(directory, state);
          }
        });
    latestState =
        states.values().stream()
            .map(StoredClusterState::state)
            .max(Comparator.comparingLong(ClusterState::version))
            .orElse(null);
    ClusterState state = latestState;
    missingNodeIds =
        state == null
            ? List.of()
            : state.partitions().stream()
                .map(membership -> listMissingNodes(membership, state))
                .toList();
  }

  /**
   * R23: returns the directories of each history. There are several after a fork, and a directory
   * from before the fork is in all of them.
   */
  List<List<Path>> listHistories() {
    List<List<Path>> histories =
        states.values().stream()
            .map(
                state ->
                    states.keySet().stream()
                        .filter(directory -> isAncestor(directory, state))
                        .toList())
            .distinct()
            .toList();
    return histories.stream()
        .filter(
            history ->
                histories.stream()
                    .noneMatch(
                        other -> other.size() > history.size() && other.containsAll(history)))
        .toList();
  }

  /** Returns the consumers of the latest cluster state. There must be one history. */
  ConsumerRegistry getConsumers() {
    return latestState == null ? ConsumerRegistry.EMPTY : latestState.consumers();
  }

  private boolean isAncestor(Path directory, StoredClusterState state) {
    return state.includesState(Objects.requireNonNull(states.get(directory)));
  }

  /**
   * Describes the partitions of which a quorum may have acknowledged records that no directory
   * knows. There must be one history.
   */
  List<String> listCoverageProblems() {
    if (latestState == null) {
      return List.of(
          "No directory has a copy of the cluster state, so it is unknown which nodes hold records");
    }
    Map<List<String>, List<Integer>> partitionsByRequirement = new LinkedHashMap<>();
    for (int partition = 0; partition < missingNodeIds.size(); partition++) {
      if (!missingNodeIds.get(partition).isEmpty()) {
        partitionsByRequirement
            .computeIfAbsent(missingNodeIds.get(partition), _ -> new ArrayList<>())
            .add(partition);
      }
    }
    return partitionsByRequirement.entrySet().stream()
        .map(
            entry ->
                "Logs and records of partitions=%s may be missing: they need the intact, current directories of nodeIds=%s"
                    .formatted(entry.getValue(), entry.getKey()))
        .toList();
  }

  /**
   * Returns false if the other directories are complete for the partition, and a restart of the
   * cluster would not read this one.
   */
  boolean isSource(OfflineStore store, int partition) {
    if (latestState == null || !missingNodeIds.get(partition).isEmpty()) {
      return true;
    }
    Membership membership = latestState.getMembership(partition);
    return isCurrent(store, latestState)
        && membership.members().stream()
            .anyMatch(member -> !member.isLost() && member.nodeId().equals(store.getNodeId()));
  }

  /**
   * R21, as after a restart of every node: a disk proves nothing about its own age, so each quorum
   * of the commit set needs all its directories, intact and from the node's last start.
   */
  private List<String> listMissingNodes(Membership stored, ClusterState state) {
    Membership membership = stored.isInitialized() ? stored : stored.includeLastVoters();
    for (CommitSet.Entry entry : membership.commitSet().entries()) {
      membership = membership.restartNode(entry.zoneIndex(), entry.nodeId(), /* isLost= */ false);
    }
    return membership.listUncoveredNodes(nodeId -> hasCurrentDirectory(nodeId, state)).stream()
        .filter(nodeId -> stored.isLostMember(nodeId) || !hasCurrentDirectory(nodeId, state))
        .toList();
  }

  private boolean hasCurrentDirectory(String nodeId, ClusterState state) {
    return stores.values().stream()
        .anyMatch(store -> store.getNodeId().equals(nodeId) && isCurrent(store, state));
  }

  private static boolean isCurrent(OfflineStore store, ClusterState state) {
    NodeInfo node = state.nodes().get(store.getNodeId());
    return node != null && !store.hasLostState() && store.getIncarnation() >= node.incarnation();
  }
}
