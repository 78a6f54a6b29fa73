package io.puffinwal.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.ClientGroup;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.SecurityFindings;
import io.puffinwal.server.lifecycle.InitialClusterState;
import io.puffinwal.server.lifecycle.NodeRegistration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FeatureLevelChangeTest {
  private static final Release OLD = new Release("1.0", 7);
  private static final Release NEW = new Release("1.1", 8);

  private final Map<String, NodeCheck> checks = new HashMap<>();
  private ClusterState state;

  @BeforeEach
  void createUpgradedCluster() {
    List<NodeRegistration> nodes =
        Stream.of("a", "b", "c").map(id -> new NodeRegistration(id, id, id + ":1")).toList();
    state = InitialClusterState.create(new UUID(1, 1), nodes, 1).withFeatureLevel(7);
    for (NodeRegistration node : nodes) {
      state = state.withNode(state.getNode(node.id()).withRelease(NEW));
      checks.put(node.id(), createCheck(NEW));
    }
  }

  @Test
  void raisesLevelOnceAndNeverLowersIt() {
    ClusterState raised = FeatureLevelChange.raiseLevel(state, 8, checks);

    assertThat(raised).isEqualTo(state.withFeatureLevel(8));
    assertThat(FeatureLevelChange.raiseLevel(raised, 8, Map.of())).isSameAs(raised);
    assertThatThrownBy(() -> FeatureLevelChange.raiseLevel(raised, 7, checks))
        .hasMessageContaining("cannot be lowered");
  }

  @Test
  void makesJoinsWaitForALostMemberFromTheRaiseOn() {
    ClusterState previous =
        state
            .withFeatureLevel(Release.MIN_FEATURE_LEVEL)
            .withPartitions(List.of(state.getMembership(0).markLost(0)));

    ClusterState raised =
        FeatureLevelChange.raiseLevel(previous, Release.RELEASE_040_FEATURE_LEVEL, checks);

    assertThat(raised.getMembership(0).members().getFirst().state())
        .isEqualTo(Member.State.LOST_AND_RESTARTED);
  }

  @Test
  void discardsFormerAddressesWithTheRaise() {
    ClusterState previous = state.withFormerAddresses(List.of("former:1"));

    assertThat(FeatureLevelChange.raiseLevel(previous, 8, checks).formerAddresses()).isEmpty();
  }

  @Test
  void namesEveryNodeAndClientThatWouldBreak() {
    state = state.withNode(state.getNode("a").withRelease(OLD));
    checks.remove("b");
    checks.put("c", createCheck(OLD));

    assertThatThrownBy(() -> FeatureLevelChange.raiseLevel(state, 8, checks))
        .hasMessageContainingAll(
            "node a has version 1.0",
            "node b does not answer",
            "a client has version 1.0: principal=ledger host=app-1");
  }

  private static NodeCheck createCheck(Release clientRelease) {
    var clients = List.of(new ClientGroup("ledger", clientRelease, "app-1", 2));
    return new NodeCheck(
        "",
        true,
        List.of(),
        SecurityFindings.NONE,
        false,
        List.of(),
        List.of(),
        clients,
        List.of(),
        "",
        List.of());
  }
}
