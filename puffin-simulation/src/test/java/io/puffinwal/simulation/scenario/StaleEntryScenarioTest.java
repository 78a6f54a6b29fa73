package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Position;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import org.junit.jupiter.api.RepeatedTest;

/** What a node concludes from a metadata entry that later ones have replaced. */
class StaleEntryScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void successorsTruncationProvesNoCommitInTheSegmentsOwnEpoch() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 2);
    runMillis(200);
    suspendRepair();
    disconnect(writer.getClient(), ZONE_B, ZONE_C);
    AppendHistory append = sendRecords(writer, 2).getLast();
    waitUntil(() -> append.getSegmentId() != null && storesRecord(getVoter(ZONE_A), append));
    killClient(writer.getClient());
    SimulatedClient client = startClient();
    disconnect(client, ZONE_C);

    waitForValue(waitForValue(client.openWriter(log, 2)).truncateLog(3));
    waitUntil(
        () -> findReplica(getVoter(ZONE_C), append).getState().commit().truncationIndex() == 3);

    assertThat(findReplica(getVoter(ZONE_C), append).getState().commit())
        .isEqualTo(new Position(2, 4, 3));
  }
}
