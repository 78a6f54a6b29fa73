package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.RecordJoins;
import io.puffinwal.protocol.message.RecordStart;
import java.util.ArrayList;
import java.util.List;

/** The changes that a node makes to the cluster state, itself or through a peer. Pure functions. */
public final class NodeTransitions {
  private NodeTransitions() {}

  /** R21: raises the node's incarnation to the next version, and vacates its voters. */
  static ClusterState applyStart(ClusterState state, RecordStart start) {
    return vacateVoters(state, start.nodeId(), isLost(state, start))
        .requireAnswers(start.nodeId())
        .withNode(
            state
                .getNode(start.nodeId())
                .withIncarnation(state.version() + 1, start.address())
                .withRelease(start.release()));
  }

  static ClusterState vacateVoters(ClusterState state, String nodeId, boolean isLost) {
    int zoneIndex = state.getZoneIndex(nodeId);
    return state.withPartitions(
        state.partitions().stream()
            .map(membership -> membership.restartNode(zoneIndex, nodeId, isLost))
            .toList());
  }

  /** R18, R21: completes those of the node's joins and barriers whose generation is current. */
  public static ClusterState applyJoins(
      ClusterState state, String nodeId, List<RecordJoins.Join> joins) {
    int zoneIndex = state.getZoneIndex(nodeId);
    List<Membership> partitions = new ArrayList<>(state.partitions());
    for (RecordJoins.Join join : joins) {
      Membership membership = partitions.get(join.partition());
      if (membership.generation() == join.generation()
          && membership.members().get(zoneIndex).targetNodeId().equals(nodeId)) {
        Membership result =
            membership.canJoin(zoneIndex)
                ? membership.completeJoin(zoneIndex)
                : membership.completeBarrier(zoneIndex);
        partitions.set(
            join.partition(),
            state.featureLevel() >= Release.RELEASE_040_FEATURE_LEVEL
                ? result
                : result.clearLostEntries());
      }
    }
    return state.withPartitions(partitions);
  }

  /** R20. An empty disk is detected without a mark too, which a rebuilt metadata store lacks. */
  static boolean isLost(ClusterState state, RecordStart start) {
    return start.isLost()
        || (start.isDiskEmpty()
            && state.partitions().stream()
                .flatMap(membership -> membership.members().stream())
                .anyMatch(
                    member -> member.nodeId().equals(start.nodeId()) && member.memberId() > 0));
  }
}
