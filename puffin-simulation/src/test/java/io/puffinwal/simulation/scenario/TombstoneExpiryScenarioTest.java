package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.SimulatedWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class TombstoneExpiryScenarioTest extends Scenario {
  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "R15: a tombstone's stamp is not stored, so each start and join renews it",
      withExceptions = AssertionError.class)
  void tombstoneExpiresWhileNodesRestartInTurn() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitRecords(writer, 1).getFirst();
    waitForValue(writer.deleteLog());

    // Twelve tombstone generations.
    for (int round = 0; round < 24; round++) {
      runMillis(5_000);
      getVoter(round % 3).crash();
      getVoter(round % 3).start();
    }

    assertThat(cluster.listNodes()).allMatch(node -> findReplica(node, append) == null);
  }
}
