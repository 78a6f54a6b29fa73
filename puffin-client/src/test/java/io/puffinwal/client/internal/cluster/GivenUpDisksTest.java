package io.puffinwal.client.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class GivenUpDisksTest {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final Membership FULL =
      new Membership(
          1,
          ZONES.stream().map(id -> new Member(id, 1, Member.State.VOTER, id)).toList(),
          List.of());
  private static final ClusterState HEALTHY = createState();
  private static final ClusterState GIVEN_UP =
      HEALTHY
          .withNode(HEALTHY.getNode("b").raiseMinDiskIncarnation(2))
          .withPartitions(List.of(FULL.markLost(1), FULL));

  @Test
  void ignoresRestartsAndLostDisks() {
    var partitions = List.of(FULL.markRestarted(0), FULL.markLost(1));

    assertThat(listAffectedPartitions(HEALTHY, HEALTHY.withPartitions(partitions))).isEmpty();
  }

  @Test
  void selectsAllPartitionsOnceForAGivenUpDisk() {
    var partitions = List.of(FULL.markLost(1).markRestarted(0), FULL.markRestarted(0));

    assertThat(listAffectedPartitions(HEALTHY, GIVEN_UP)).containsExactly(0, 1);
    assertThat(listAffectedPartitions(GIVEN_UP, GIVEN_UP.withPartitions(partitions))).isEmpty();
  }

  @Test
  void selectsAFurtherPartitionThatGivesUpTheSameDisk() {
    var partitions = List.of(FULL.markLost(1), FULL.markLost(1));

    assertThat(listAffectedPartitions(GIVEN_UP, GIVEN_UP.withPartitions(partitions)))
        .containsExactly(1);
  }

  @Test
  void followsOnlyTheHistoryNumberAtLevel7() {
    ClusterState previous = HEALTHY.withFeatureLevel(Release.RELEASE_041_FEATURE_LEVEL);
    ClusterState givenUp = GIVEN_UP.withFeatureLevel(Release.RELEASE_041_FEATURE_LEVEL);

    assertThat(listAffectedPartitions(previous, previous.startHistory())).containsExactly(0, 1);
    assertThat(listAffectedPartitions(previous, givenUp)).isEmpty();
  }

  private static List<Integer> listAffectedPartitions(ClusterState previous, ClusterState current) {
    return GivenUpDisks.selectAffectedPartitions(previous, current).stream().boxed().toList();
  }

  private static ClusterState createState() {
    SortedMap<String, NodeInfo> nodes = new TreeMap<>();
    for (String id : ZONES) {
      nodes.put(
          id, new NodeInfo(id, id, id + ":1", 1, NodeInfo.Mode.ACTIVE, NodeInfo.Condition.HEALTHY));
    }
    return new ClusterState(new UUID(0, 1), 1, 0, "a", ZONES, nodes, List.of(FULL, FULL))
        .withFeatureLevel(Release.RELEASE_040_FEATURE_LEVEL);
  }
}
