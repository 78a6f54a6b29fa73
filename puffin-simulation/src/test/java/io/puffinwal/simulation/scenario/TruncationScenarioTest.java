package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Trims that get no response (R14), and more truncations than a client runs at once. */
@Tag("slow")
class TruncationScenarioTest extends Scenario {
  private static final int MAX_RUNNING_COUNT = 1024;

  @RepeatedTest(SEED_COUNT)
  void trimThatReachesOneVoterIsCopiedToTheOthers() {
    truncateWithoutTrims(ZONE_B, ZONE_C);
  }

  @RepeatedTest(SEED_COUNT)
  void trimThatReachesNoVoterIsAppliedFromTheEntry() {
    truncateWithoutTrims(ZONE_A, ZONE_B, ZONE_C);
  }

  @RepeatedTest(2)
  void excessTruncationsWaitForPermitsButNotWhenADeletionCarriesThem() {
    startCluster(createLargeSettings(1));
    List<SimulatedWriter> writers =
        openAll(
            startClient(),
            IntStream.range(0, MAX_RUNNING_COUNT + 50)
                .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
                .toList());
    writers.forEach(writer -> writer.appendRecord(100));
    waitUntil(() -> writers.stream().allMatch(writer -> writer.getCommittedEndSequence() == 1));
    HeldMessages entries =
        holdMessages(
            matchType(MessageType.APPEND)
                .and(matchReceiverZones(ZONE_A, ZONE_B))
                .and(delivery -> !delivery.isSegmentRequest()));

    List<Operation<Long>> truncations =
        writers.stream().map(writer -> writer.truncateLog(1)).toList();
    Operation<Long> deletion = writers.getLast().deleteLog();
    runMillis(200);

    assertThat(entries.getCount()).isEqualTo(2 * (MAX_RUNNING_COUNT + 1));
    entries.release();
    truncations.forEach(this::waitForValue);
    waitForValue(deletion);
  }

  private void truncateWithoutTrims(int... zoneIndexes) {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitRecords(writer, 4).getLast();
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
