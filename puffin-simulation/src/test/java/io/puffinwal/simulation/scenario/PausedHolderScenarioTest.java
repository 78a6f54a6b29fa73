package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.runtime.CpuCost;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/** Zone A is paused during a takeover, and a voter lacks part of the uncommitted tail. */
@Tag("slow")
class PausedHolderScenarioTest extends Scenario {
  private static final Duration MAX_OPEN_DURATION = Duration.ofSeconds(1);

  /** Zones A and C store the tail, and zone C's grant arrives after the marker was chosen. */
  @RepeatedTest(SEED_COUNT)
  void copiesTheTailFromAnotherVoterWhenTheHolderPausesAfterItsGrant() {
    startCluster(1);
    suspendRepair();
    SimulatedWriter writer = openWriter();
    disconnect(writer.getClient(), ZONE_B);
    dropMessages(matchReceiver(writer.getClient()));
    sendRecords(writer, 6);
    runMillis(20);
    killClient(writer.getClient());
    HeldMessages seals =
        holdMessages(matchSegmentRequests(MessageType.SEAL).and(matchReceiverZones(ZONE_C)));
    HeldMessages markers =
        holdMessages(matchSegmentRequests(MessageType.APPEND).and(matchReceiverZones(ZONE_A)));
    dropMessages(matchType(MessageType.READ).and(matchReceiverZones(ZONE_A)));

    Operation<SimulatedWriter> open = startClient().openWriter(log, 0);
    waitUntil(() -> markers.getCount() > 0);
    getVoter(ZONE_A).getProcess().pause();
    seals.release();

    assertThat(measureDuration(() -> waitForValue(open))).isLessThan(MAX_OPEN_DURATION);
    assertThat(open.getValue().getSettledEndSequence()).isEqualTo(6);
  }

  /** The repetition number also sets the delay from the opens to the pause, in 0.25 ms steps. */
  @RepeatedTest(40)
  void completesEveryOpenWhenAZonePausesDuringAMassTakeover(RepetitionInfo repetition) {
    expectsProgress = false;
    startCluster(createLargeSettings(1).withPartitionCount(4));
    List<LogHistory> logs =
        IntStream.range(0, 200)
            .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
            .toList();
    SimulatedClient owner = startClient();
    SimulatedClient successor = cluster.startClient(ZONE_B, builder -> {});
    waitForValue(successor.openWriter(log, 0));
    List<SimulatedWriter> writers = openAll(owner, logs);
    disconnect(owner, ZONE_B);
    dropMessages(matchReceiver(owner));
    writers.forEach(writer -> sendRecords(writer, 2));
    runMillis(20);
    owner.getProcess().pause();
    // Zone C's grants arrive last.
    getVoter(ZONE_C).getProcess().setCpuCost(CpuCost.ONE_CORE.multiplyBy(20));

    List<Operation<SimulatedWriter>> opens =
        logs.stream().map(shard -> successor.openWriter(shard, 0)).toList();
    scheduler.runFor(Duration.ofNanos(250_000L * (repetition.getCurrentRepetition() - 1)));
    getVoter(ZONE_A).getProcess().pause();

    assertThat(measureDuration(() -> opens.forEach(this::waitForValue)))
        .isLessThan(MAX_OPEN_DURATION);
  }
}
