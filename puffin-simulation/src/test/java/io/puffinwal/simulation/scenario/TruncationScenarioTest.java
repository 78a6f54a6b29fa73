package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.SimulatedWriter;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Trims that get no response (R14). */
@Tag("slow")
class TruncationScenarioTest extends Scenario {

  @RepeatedTest(SEED_COUNT)
  void trimThatReachesOneVoterIsCopiedToTheOthers() {
    truncateWithoutTrims(ZONE_B, ZONE_C);
  }

  @RepeatedTest(SEED_COUNT)
  void trimThatReachesNoVoterIsAppliedFromTheEntry() {
    truncateWithoutTrims(ZONE_A, ZONE_B, ZONE_C);
  }

  private void truncateWithoutTrims(int... zoneIndexes) {
    startCluster(1);
    AppendHistory append = commitRecords(openWriter(), 4).getLast();
    SimulatedWriter writer = openWriter();
    HeldMessages trims =
        holdMessages(matchType(MessageType.TRIM).and(matchReceiverZones(zoneIndexes)));
    waitForValue(writer.truncateLog(2));
    waitUntil(() -> trims.getCount() == zoneIndexes.length);
    runMillis(10);
    killClient(writer.getClient());

    waitUntil(
        () ->
            cluster.listNodes().stream()
                .allMatch(node -> findReplica(node, append).getState().trimIndex() == 2));

    assertThat(cluster.listNodes()).allMatch(node -> storesRecord(node, append));
  }
}
