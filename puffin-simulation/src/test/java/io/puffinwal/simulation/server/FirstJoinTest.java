package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.TrustDisks;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R21: a restore can make a cluster that has committed records look new. */
class FirstJoinTest extends RebuildFixture {
  @Test
  void waitsForThirdZoneUnlessOperatorTrustsTheOthers() {
    cluster = ScriptedCluster.createUnstarted(1);
    killNodes(List.of("c0"));

    cluster.runFor(SETTLING_DURATION);
    assertThat(ScriptedCluster.streamMembers(cluster.getState())).noneMatch(Member::isVoter);

    trustDisks(new TrustDisks(List.of("a0", "b0"), List.of("c0"), List.of(), false));
    appendToAllLogs();
    startNodes(List.of("c0"));
    assertAllRecordsSurvive();
  }
}
