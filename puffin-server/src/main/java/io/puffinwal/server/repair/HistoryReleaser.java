package io.puffinwal.server.repair;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Synchronize;
import io.puffinwal.protocol.message.SynchronizeResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Frees a partition's records on a former member once every zone's voter holds all of its own. The
 * voter of this zone joined after this node left, so its logs include every record committed here.
 */
final class HistoryReleaser {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_REMOVALS_PER_TASK = 256;

  /**
   * Confirmed partitions wait this long for others, because each new state goes to every client.
   */
  private static final Duration RELEASE_BATCH_DELAY = Duration.ofMillis(500);

  private final NodeContext context;
  private final String nodeId;
  private final Set<Partition> checkedPartitions = new HashSet<>();

  /** For each partition index, the generation in which all its voters were complete. */
  private Map<Integer, Long> confirmedGenerations = new TreeMap<>();

  HistoryReleaser(NodeContext context) {
    this.context = context;
    nodeId = context.table().getNodeId();
  }

  void scanPartition(Partition partition) {
    Membership membership = partition.getMembership();
    if (!membership.involvesNode(nodeId)) {
      removeReplicas(partition);
    } else if (membership.formerNodeIds().contains(nodeId)
        && membership.countVoters() == membership.members().size()
        && checkedPartitions.add(partition)) {
      checkVoter(partition, membership, 0);
    }
  }

  private void checkVoter(Partition partition, Membership membership, int zoneIndex) {
    if (zoneIndex == membership.members().size()) {
      checkedPartitions.remove(partition);
      if (confirmedGenerations.isEmpty()) {
        context.loop().schedule(RELEASE_BATCH_DELAY.toNanos(), this::releaseConfirmedPartitions);
      }
      confirmedGenerations.put(partition.getIndex(), membership.generation());
      return;
    }
    Member voter = membership.members().get(zoneIndex);
    context
        .peers()
        .getChannel(voter.nodeId(), TrafficClass.BULK)
        .request(
            new Synchronize(partition.getIndex(), context.table().getEra(), List.of()),
            TIMEOUT,
            message -> {
              if (message instanceof SynchronizeResponse response
                  && response.result() == Result.OK
                  && response.memberId() == voter.memberId()
                  && response.missingRecordCount() == 0) {
                checkVoter(partition, membership, zoneIndex + 1);
              } else {
                checkedPartitions.remove(partition);
              }
            });
  }

  private void releaseConfirmedPartitions() {
    Map<Integer, Long> batch = confirmedGenerations;
    confirmedGenerations = new TreeMap<>();
    context.cluster().update(state -> removeFromFormerNodes(state, batch), () -> {});
  }

  private ClusterState removeFromFormerNodes(ClusterState state, Map<Integer, Long> generations) {
    List<Membership> partitions = new ArrayList<>(state.partitions());
    generations.forEach(
        (index, generation) -> {
          if (partitions.get(index).generation() == generation) {
            partitions.set(index, partitions.get(index).removeFormerNode(nodeId));
          }
        });
    return partitions.equals(state.partitions()) ? state : state.withPartitions(partitions);
  }

  private void removeReplicas(Partition partition) {
    if (partition.getMembership().involvesNode(nodeId)) {
      return;
    }
    List<Replica> replicas = new ArrayList<>();
    for (Replica replica : partition.getReplicasAfter(null)) {
      if (replicas.size() == MAX_REMOVALS_PER_TASK) {
        context.loop().execute(() -> removeReplicas(partition));
        break;
      }
      replicas.add(replica);
    }
    replicas.forEach(context.table()::remove);
  }
}
