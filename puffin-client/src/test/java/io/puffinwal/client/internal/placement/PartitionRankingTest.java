package io.puffinwal.client.internal.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.NodeLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class PartitionRankingTest {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final int WRITER_KIB_PER_SECOND = 12_000;

  @Test
  void spreads100WritersEvenlyOver36Nodes() {
    assertThat(balanceWriters(12, 100).values())
        .hasSize(36)
        .allMatch(count -> count >= 7 && count <= 9);
  }

  @Test
  void spreads4WritersOverAll9Nodes() {
    assertThat(balanceWriters(3, 4).values())
        .hasSize(9)
        .allMatch(count -> count == 1 || count == 2);
  }

  @Test
  void prefersNoOtherPartitionDuringAZoneOutage() {
    ClusterState state = createState(3);
    Map<String, NodeLoad> loads = new HashMap<>();
    for (String nodeId : List.of("a0", "a1", "a2", "b0", "b1", "b2")) {
      loads.put(
          nodeId,
          new NodeLoad(
              nodeId.equals(state.getMembership(0).members().get(0).nodeId()) ? 1_000_000 : 0,
              0,
              false,
              0,
              0,
              0));
    }
    PartitionRanking ranking = new PartitionRanking(state, loads, 1024);
    PartitionRanking.Score current = ranking.computeScore(0);
    PartitionRanking.Score best = ranking.findBest(0, 0, partition -> true);

    assertThat(best.degradedCount()).isEqualTo(current.degradedCount()).isEqualTo(1);
    assertThat(ranking.improvesBalance(current, best)).isFalse();
  }

  /** Starts all writers in one partition, and moves them in turn until none gains from a move. */
  private static Map<String, Integer> balanceWriters(int nodesPerZone, int writerCount) {
    ClusterState state = createState(nodesPerZone);
    int[] partitionByWriter = new int[writerCount];
    Map<String, Integer> countByNodeId = new TreeMap<>();
    state.partitions().forEach(membership -> addWriters(countByNodeId, membership, 0));
    addWriters(countByNodeId, state.getMembership(0), writerCount);
    for (boolean hasMoved = true; hasMoved; ) {
      hasMoved = false;
      for (int writer = 0; writer < writerCount; writer++) {
        addWriters(countByNodeId, state.getMembership(partitionByWriter[writer]), -1);
        Map<String, NodeLoad> loads = new HashMap<>();
        countByNodeId.forEach(
            (nodeId, count) ->
                loads.put(
                    nodeId, new NodeLoad((long) count * WRITER_KIB_PER_SECOND, 0, false, 0, 0, 0)));
        PartitionRanking ranking = new PartitionRanking(state, loads, WRITER_KIB_PER_SECOND);
        PartitionRanking.Score current = ranking.computeScore(partitionByWriter[writer]);
        PartitionRanking.Score best =
            ranking.findBest(partitionByWriter[writer], writer, partition -> true);
        if (ranking.improvesBalance(current, best)) {
          partitionByWriter[writer] = best.partition();
          hasMoved = true;
        }
        addWriters(countByNodeId, state.getMembership(partitionByWriter[writer]), 1);
      }
    }
    return countByNodeId;
  }

  private static void addWriters(
      Map<String, Integer> countByNodeId, Membership membership, int count) {
    membership
        .members()
        .forEach(member -> countByNodeId.merge(member.nodeId(), count, Integer::sum));
  }

  private static ClusterState createState(int nodesPerZone) {
    Random random = new Random(1);
    List<Membership> partitions = new ArrayList<>();
    for (int partition = 0; partition < 1024; partition++) {
      List<Member> members =
          ZONES.stream()
              .map(zone -> zone + random.nextInt(nodesPerZone))
              .map(nodeId -> new Member(nodeId, 1, Member.State.VOTER, nodeId))
              .toList();
      partitions.add(new Membership(1, members, List.of()));
    }
    return new ClusterState(new UUID(1, 1), 1, 0, "", ZONES, new TreeMap<>(), partitions);
  }
}
