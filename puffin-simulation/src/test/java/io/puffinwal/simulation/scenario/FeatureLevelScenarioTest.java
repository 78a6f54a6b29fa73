package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

class FeatureLevelScenarioTest extends Scenario {
  @BeforeEach
  void startOldCluster() {
    cluster =
        new SimulatedCluster(
            scheduler,
            createSettings(1),
            NodeOverrides.NONE,
            new Installations(new RandomSource(0), 1, Duration.ZERO));
    network = cluster.getNetwork();
    log = cluster.getOracle().getLog("ledger");
    waitUntil(cluster::hasAllVoters);
  }

  @RepeatedTest(SEED_COUNT)
  void levelRisesOnlyAfterAllUpgradesAndThenRefusesOldNodes() {
    SimulatedWriter oldWriter = openWriter();
    cluster.getInstallations().withdrawOldRelease();
    for (Release release : List.of(Release.CURRENT, Installations.OLD_RELEASE, Release.CURRENT)) {
      for (SimulatedNode node : cluster.listNodes()) {
        assertThat(raiseLevel()).contains("Cannot raise");
        restartNode(node, release);
        assertThat(commitRecords(oldWriter, 1).getFirst().getTimestampMillis()).isZero();
      }
    }
    assertThat(raiseLevel()).contains("a client has version").doesNotContain("node a0");

    disconnect(oldWriter.getClient(), ZONE_A, ZONE_B, ZONE_C);
    cluster.listNodes().forEach(node -> restartNode(node, Release.CURRENT));
    assertThat(raiseLevel()).isEqualTo("4");

    killClient(oldWriter.getClient());

    restartNode(getVoter(ZONE_A), Installations.OLD_RELEASE);
    assertThat(countPath(RarePath.OLD_NODE_REFUSED)).isOne();
    long timestampMillis = commitRecords(openWriter(), 1).getFirst().getTimestampMillis();
    assertThat(waitForValue(startClient().findSequence(log, timestampMillis))).isEqualTo(9);
  }

  @RepeatedTest(SEED_COUNT)
  void openerWithAStaleLevelKeepsTheTimestampsOfItsPredecessor() {
    cluster.getInstallations().withdrawOldRelease();
    cluster.listNodes().forEach(node -> restartNode(node, Release.CURRENT));
    SimulatedClient staleClient = openWriter().getClient();
    Runnable resumeStates =
        dropMessages(
            matchReceiver(staleClient)
                .and(
                    matchType(MessageType.CLUSTER_STATE_RESPONSE)
                        .or(matchType(MessageType.CLUSTER_DELTA))));
    assertThat(raiseLevel()).isEqualTo("4");
    runMillis(1_000);
    long timestampMillis = commitRecords(openWriter(), 1).getFirst().getTimestampMillis();
    assertThat(timestampMillis).isPositive();
    SimulatedWriter successor = waitForValue(staleClient.openWriter(log, 0));
    assertThat(commitRecords(successor, 1).getFirst().getTimestampMillis())
        .isGreaterThanOrEqualTo(timestampMillis);
    resumeStates.run();
  }

  private void restartNode(SimulatedNode node, Release release) {
    cluster.getInstallations().installRelease(node.getHost(), release);
    node.crash();
    node.start();
    waitUntil(cluster::hasAllVoters);
    runMillis(1_000);
  }

  /** Returns the new level, or the refusal. */
  private String raiseLevel() {
    AdminClient admin = cluster.getOperator().createAdminClient();
    List<String> results = new ArrayList<>();
    admin.raiseFeatureLevel(
        Release.TIMESTAMP_FEATURE_LEVEL,
        state -> results.add(String.valueOf(state.featureLevel())),
        failure -> results.add(failure.description()));
    waitUntil(() -> !results.isEmpty());
    admin.close();
    return results.getFirst();
  }
}
