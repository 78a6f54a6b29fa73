package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.server.admin.ClusterPoll;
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

  @RepeatedTest(SEED_COUNT)
  void acceptsAPreviewAfterUnrelatedStateChanges() {
    TrustPlan plan = previewTrust("a0", "b0");
    waitUntil(() -> cluster.getState().version() > plan.request().previewVersion());
    runMillis(1000);
    ClusterPoll poll = pollCluster();

    assertThat(poll.state().version()).isGreaterThan(plan.request().previewVersion());
    assertThat(plan.isValidFor(poll)).isTrue();
    admin.trustDisks(plan.request(), _ -> {}, _ -> {});
    waitUntil(() -> getMember(ZONE_C).isLost());
    assertThat(commitRecords(openWriter(), 1).getFirst().isAcknowledged()).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void invalidatesAPreviewWhenAMissingNodeAnswers() {
    TrustPlan plan = previewTrust("a0", "b0");
    getVoter(ZONE_C).start();
    waitUntil(cluster::hasAllVoters);

    assertThat(plan.isValidFor(pollCluster())).isFalse();
  }

  private void restartWithoutZoneC() {
    cluster.listNodes().forEach(node -> node.losePower());
    getVoter(ZONE_A).start();
    getVoter(ZONE_B).start();
    runMillis(1000);
  }

  private TrustPlan previewTrust(String... nodeIds) {
    TrustPlan plan = TrustPlan.fromPoll(pollCluster(), List.of(nodeIds));
    assertThat(plan.abandonedNodeIds()).containsExactly("c0");
    return plan;
  }

  private ClusterPoll pollCluster() {
    List<ClusterPoll> polls = new ArrayList<>();
    admin.pollCluster(polls::add, _ -> {});
    waitUntil(() -> !polls.isEmpty());
    return polls.getFirst();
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
