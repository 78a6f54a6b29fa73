package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.server.admin.TrustPlan;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** A trust-disks command that no longer describes the cluster is refused. */
class StaleCommandScenarioTest extends Scenario {
  private AdminClient admin;

  @BeforeEach
  void blockJoins() {
    startCluster(1);
    commitRecords(openWriter(), 1);
    restartWithoutZoneC();
    admin = cluster.getOperator().createAdminClient();
  }

  @RepeatedTest(SEED_COUNT)
  void refusesToGiveUpANodeThatHasReturnedSinceThePreview() {
    TrustPlan plan = previewTrust("a0", "b0");
    getVoter(ZONE_C).start();
    waitUntil(cluster::hasAllVoters);
    restartWithoutZoneC();

    assertRefused(plan, "has started since the preview");
  }

  @RepeatedTest(SEED_COUNT)
  void refusesToGiveUpANodeThatItTrusts() {
    assertRefused(previewTrust("a0", "b0", "c0"), "c0 did not answer");
  }

  private void restartWithoutZoneC() {
    cluster.listNodes().forEach(node -> node.losePower());
    getVoter(ZONE_A).start();
    getVoter(ZONE_B).start();
    runMillis(1000);
  }

  private TrustPlan previewTrust(String... nodeIds) {
    List<TrustPlan> plans = new ArrayList<>();
    admin.pollCluster(poll -> plans.add(TrustPlan.fromPoll(poll, List.of(nodeIds))), _ -> {});
    waitUntil(() -> !plans.isEmpty());
    assertThat(plans.getFirst().abandonedNodeIds()).containsExactly("c0");
    return plans.getFirst();
  }

  private void assertRefused(TrustPlan plan, String expectedCause) {
    List<Object> results = new ArrayList<>();
    admin.trustDisks(plan.request(), results::add, results::add);
    waitUntil(() -> !results.isEmpty());

    assertThat(results.getFirst())
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.description()).contains(expectedCause));
    assertThat(getMember(ZONE_C).isLost()).isFalse();
  }
}
