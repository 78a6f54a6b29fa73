package io.puffinwal.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ClusterStateCodec;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.server.fixture.ClusterStates;
import java.util.List;
import java.util.stream.Stream;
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

  @Test
  void keepsLargestStateWithinOneZooKeeperRequest() {
    ClusterState state =
        ClusterStates.createInitial(Limits.MAX_ZONE_COUNT, 43, Limits.MAX_PARTITION_COUNT);
    assertThat(Wire.encode(out -> ClusterStateCodec.encode(state, out))).hasSizeLessThan(256 << 10);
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
