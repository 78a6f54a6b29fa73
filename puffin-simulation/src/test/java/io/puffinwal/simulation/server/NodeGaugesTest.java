package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NodeGaugesTest {
  @Test
  void reportsMissingVoterWhileZoneWithoutSubstituteIsDown() {
    var cluster = ScriptedCluster.startWithoutOracle(0, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE);
    SimulatedNode node = cluster.getNode("a0");
    assertThat(node.getGauges().countPartitionsShortOfVoters()).isZero();

    cluster.pauseNode("c0");
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(node.getGauges().countPartitionsShortOfVoters())
        .isEqualTo(ScriptedCluster.PARTITION_COUNT);

    cluster.restartNode("c0");
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(node.getGauges().countPartitionsShortOfVoters()).isZero();
  }

  @Test
  void reportsLostQuorumOnlyOnceTwoZonesAreSilent() {
    var cluster = ScriptedCluster.startWithoutOracle(0, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE);
    SimulatedNode node = cluster.getNode("a0");

    cluster.pauseNode("c0");
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(node.getGauges().countPartitionsWithoutQuorum("a0")).isZero();

    cluster.pauseNode("b0");
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(node.getGauges().countPartitionsWithoutQuorum("a0"))
        .isEqualTo(ScriptedCluster.PARTITION_COUNT);
  }
}
