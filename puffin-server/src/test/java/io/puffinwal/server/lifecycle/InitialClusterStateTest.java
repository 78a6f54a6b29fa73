package io.puffinwal.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.CommitSet;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.fixture.ClusterStates;
import io.puffinwal.server.metadata.JoinOrigins;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.metadata.StoredClusterState;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.client.ZKClientConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InitialClusterStateTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void balancesNodesAndSharesPartitionsWithManyPeers(int zoneCount) {
    ClusterState state = ClusterStates.createInitial(zoneCount, 12, 1024);
    for (String nodeId : state.nodes().keySet()) {
      List<Integer> partitions = ClusterStates.listPartitions(state, nodeId);
      assertThat(partitions).hasSizeBetween(85, 86);
      assertThat(
              partitions.stream()
                  .flatMap(partition -> state.getMembership(partition).members().stream())
                  .map(Member::nodeId)
                  .distinct())
          .hasSizeGreaterThan(11 * (zoneCount - 1));
    }
  }

  /**
   * The longest names, counters of 2^40, and in every partition four pending sets, and four former
   * members and four nodes of the commit set per zone, with a full lineage, consumers and delta.
   */
  @ParameterizedTest
  @CsvSource({"3,1024", "3,4096", "5,4096", "5,2600", "7,1024", "7,2048", "7,4096"})
  void keepsLargestStateWithinOneZooKeeperRequest(int zoneCount, int partitionCount) {
    long counter = 1L << 40;
    List<String> zones = IntStream.range(0, zoneCount).mapToObj("%063d"::formatted).toList();
    var nodes = new TreeMap<String, NodeInfo>();
    int nodeCount = NodeRegistration.computeMaxNodeCount(zoneCount, partitionCount);
    for (int index = 0; index < nodeCount; index++) {
      String id = "%063d".formatted(index);
      nodes.put(
          id,
          new NodeInfo(
              id,
              zones.getFirst(),
              "[%0255d]:65535".formatted(index),
              counter,
              NodeInfo.Mode.ACTIVE,
              NodeInfo.Condition.HEALTHY));
    }
    String lastId = nodes.lastKey();
    int entryCount = 4 * zoneCount;
    long fullMask = (1L << entryCount) - 1;
    var membership =
        new Membership(
            counter,
            Collections.nCopies(
                zones.size(), new Member(lastId, counter, Member.State.VOTER, lastId)),
            Collections.nCopies(4 * zones.size(), lastId),
            new CommitSet(
                Collections.nCopies(entryCount, new CommitSet.Entry(0, lastId, true)),
                fullMask,
                Collections.nCopies(4, fullMask)),
            0,
            false);
    var state =
        new ClusterState(
            ClusterStates.CLUSTER_ID,
            counter,
            counter,
            lastId,
            zones,
            nodes,
            Collections.nCopies(partitionCount, membership));

    var write = new Lineage.Write(-1, counter);
    var lineage =
        new Lineage(counter, Collections.nCopies(256 + 4 * nodeCount, write), write, List.of());
    StoredClusterState first = StoredClusterState.createFirst(state);
    var origins =
        new JoinOrigins(
            IntStream.range(0, partitionCount)
                .mapToObj(
                    partition ->
                        new Lineage.Write(partition % JoinOrigins.MAX_WRITE_COUNT, counter))
                .map(origin -> new JoinOrigins.Entry(origin, origin))
                .toList());
    var stored = new StoredClusterState(state, first.ages(), lineage, origins, first.rollback(), 0);
    int consumerBytes = 128 << 10;
    int deltaBytes = 40_000;
    int requestOverheadBytes = 2000;

    assertThat(stored.encodeValue().length + consumerBytes + deltaBytes + requestOverheadBytes)
        .isLessThan(ZKClientConfig.CLIENT_MAX_PACKET_LENGTH_DEFAULT);
    assertThat(nodeCount).isGreaterThan(250);
  }

  @Test
  void refusesANodeBeyondTheLimit() {
    ClusterState state = ClusterStates.createInitial(3, Limits.MAX_NODE_COUNT / 3, 8);
    ClusterState fullState = new NodeRegistration("last", "a", "last:7400").addTo(state);

    assertThat(fullState.nodes()).hasSize(Limits.MAX_NODE_COUNT);
    assertThatThrownBy(() -> new NodeRegistration("extra", "a", "extra:7400").addTo(fullState))
        .hasMessageContaining("at most 1024 nodes");
    assertThatThrownBy(() -> ClusterStates.createInitial(3, Limits.MAX_NODE_COUNT / 3 + 1, 8))
        .hasMessageContaining("at most 1024 nodes");
    assertThatThrownBy(() -> ClusterStates.createInitial(7, 50, Limits.MAX_PARTITION_COUNT))
        .hasMessageContaining("at most 278 nodes");
  }

  @ParameterizedTest
  @CsvSource({
    "1,8,1 zones",
    "4,8,4 zones",
    "9,8,9 zones",
    "3,0,partition count 0",
    "3,4097,partition count 4097"
  })
  void refusesInvalidCounts(int zoneCount, int partitionCount, String expectedMessage) {
    assertThatThrownBy(() -> ClusterStates.createInitial(zoneCount, 1, partitionCount))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesDuplicateNodeId() {
    List<NodeRegistration> nodes =
        Stream.of("a1", "b1", "c1", "a1").map(ClusterStates::createRegistration).toList();
    assertThatThrownBy(() -> InitialClusterState.create(ClusterStates.CLUSTER_ID, nodes, 8))
        .hasMessageContaining("a1 is listed twice");
  }

  @Test
  void refusesAnAddressThatClientsCannotParse() {
    assertThatThrownBy(() -> new NodeRegistration("a1", "a", "::1:7400"))
        .hasMessageContaining("[IPV6]:PORT");
    assertThat(new NodeRegistration("a1", "a", "[::1]:7400").address()).isEqualTo("[::1]:7400");
  }
}
