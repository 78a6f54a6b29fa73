package io.puffinwal.cli.node;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.storage.engine.OfflineStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Judges by their copies of the cluster state whether directories suffice for an export. */
final class ExportSources {
  private final Map<Path, OfflineStore> stores;
  private final Map<Path, StoredClusterState> states = new LinkedHashMap<>();

  ExportSources(Map<Path, OfflineStore> stores) {
    this.stores = stores;
    stores.forEach(
        (directory, store) -> {
          StoredClusterState state = StoredClusterState.decodeCopy(store.getNodeMetadata());
          if (state != null) {
            states.put(directory, state);
          }
        });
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

  private boolean isAncestor(Path directory, StoredClusterState state) {
    return state.includesState(Objects.requireNonNull(states.get(directory)));
  }

  /**
   * Describes the partitions of which a quorum may have acknowledged records that no directory
   * knows. There must be one history.
   */
  List<String> listCoverageProblems() {
    ClusterState state =
        states.values().stream()
            .map(StoredClusterState::state)
            .max(Comparator.comparingLong(ClusterState::version))
            .orElse(null);
    if (state == null) {
      return List.of(
          "No directory has a copy of the cluster state, so it is unknown which nodes hold records");
    }
    Map<String, List<Integer>> partitionsByRequirement = new LinkedHashMap<>();
    for (int partition = 0; partition < state.partitions().size(); partition++) {
      Membership membership = state.getMembership(partition);
      List<String> absentNodeIds =
          membership.members().stream()
              .filter(member -> !hasCurrentDirectory(member, state))
              .map(Member::nodeId)
              .toList();
      int missingCount =
          membership.getQuorumSize() - (membership.members().size() - absentNodeIds.size());
      if (missingCount > 0) {
        partitionsByRequirement
            .computeIfAbsent(missingCount + " of nodeIds=" + absentNodeIds, _ -> new ArrayList<>())
            .add(partition);
      }
    }
    return partitionsByRequirement.entrySet().stream()
        .map(
            entry ->
                "Logs and records of partitions=%s may be missing: they need the intact, current directories of %s"
                    .formatted(entry.getValue(), entry.getKey()))
        .toList();
  }

  private boolean hasCurrentDirectory(Member member, ClusterState state) {
    return !member.isLost()
        && stores.values().stream()
            .anyMatch(
                store ->
                    store.getNodeId().equals(member.nodeId())
                        && !store.hasLostState()
                        && store.getIncarnation() >= state.getNode(member.nodeId()).incarnation());
  }
}
