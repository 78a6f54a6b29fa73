package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.RandomSource;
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
        commitRecords(oldWriter, 1);
      }
    }
    assertThat(raiseLevel()).contains("a client has version").doesNotContain("node a0");

    disconnect(oldWriter.getClient(), ZONE_A, ZONE_B, ZONE_C);
    cluster.listNodes().forEach(node -> restartNode(node, Release.CURRENT));
    assertThat(raiseLevel()).isEqualTo(String.valueOf(Release.CURRENT.maxFeatureLevel()));

    killClient(oldWriter.getClient());

    restartNode(getVoter(ZONE_A), Installations.OLD_RELEASE);
    assertThat(countPath(RarePath.OLD_NODE_REFUSED)).isOne();
    assertThat(commitRecords(openWriter(), 1).getFirst().getSequence()).isEqualTo(9);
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
        Release.CURRENT.maxFeatureLevel(),
        state -> results.add(String.valueOf(state.featureLevel())),
        failure -> results.add(failure.description()));
    waitUntil(() -> !results.isEmpty());
    admin.close();
    return results.getFirst();
  }
}
