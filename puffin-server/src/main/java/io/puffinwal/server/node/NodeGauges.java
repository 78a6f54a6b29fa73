package io.puffinwal.server.node;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ClientGroup;
import io.puffinwal.server.hold.HeldSpace;
import io.puffinwal.server.quota.QuotaUsage;
import io.puffinwal.server.replica.RepairStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A snapshot of a serving node.
 *
 * @param replicaCount quorum log replicas, tombstones included
 * @param waitingResponseCount responses that wait for a group commit
 * @param journalBacklogBytes bytes that are written but not durable yet
 * @param refusedLogCount logs that have reached their limit on retained bytes
 */
public record NodeGauges(
    ClusterState clusterState,
    Set<String> unresponsivePeerIds,
    RepairStatus repair,
    int replicaCount,
    double replicaLimitUsedRatio,
    int sessionCount,
    List<ClientGroup> clients,
    int waitingResponseCount,
    long journalBacklogBytes,
    int refusedLogCount,
    Map<String, QuotaUsage> usageByQuotaPrefix,
    Map<String, Long> appendedBytesByPrincipal,
    Map<String, HeldSpace> heldSpaceByConsumer) {
  /**
   * Counts the partitions that lack a majority of voters. Where {@code localNodeId} votes, its
   * unresponsive peers do not count: the controller removes no voter while a majority is down.
   */
  public long countPartitionsWithoutQuorum(String localNodeId) {
    return clusterState.partitions().stream()
        .filter(
            membership -> countUsableVoters(membership, localNodeId) < membership.getQuorumSize())
        .count();
  }

  /**
   * Counts the partitions with a zone that is vacant or whose voter is down. A node that is down
   * stays a voter while its zone has no substitute.
   */
  public long countPartitionsShortOfVoters() {
    return clusterState.partitions().stream()
        .filter(membership -> !membership.members().stream().allMatch(this::isLiveVoter))
        .count();
  }

  private boolean isLiveVoter(Member member) {
    return member.isVoter()
        && clusterState.getNode(member.nodeId()).condition() != NodeInfo.Condition.DOWN;
  }

  private long countUsableVoters(Membership membership, String localNodeId) {
    List<String> voterIds =
        membership.members().stream().filter(Member::isVoter).map(Member::nodeId).toList();
    return voterIds.contains(localNodeId)
        ? voterIds.stream().filter(nodeId -> !unresponsivePeerIds.contains(nodeId)).count()
        : voterIds.size();
  }
}
