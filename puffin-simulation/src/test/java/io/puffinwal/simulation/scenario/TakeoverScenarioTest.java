package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** The steps that an open overlaps or omits (R9). */
@Tag("slow")
class TakeoverScenarioTest extends Scenario {
  private SimulatedWriter oldWriter;
  private SimulatedClient successor;

  @BeforeEach
  void createIdleLog() {
    startCluster(1);
    oldWriter = openWriter();
    commitRecords(oldWriter, 3);
    successor = startClient();
    waitForValue(successor.getRange(log));
    runMillis(500);
  }

  @RepeatedTest(SEED_COUNT)
  void idleLogIsSealedInOneRoundAndNeedsNoMarker() {
    HeldMessages markers =
        recordMessages(matchSender(successor).and(matchSegmentRequests(MessageType.APPEND)));
    HeldMessages segmentSeals = recordMessages(matchSegmentRequests(MessageType.SEAL));
    HeldMessages metadataSeals = holdMessages(TakeoverScenarioTest::isSecondMetadataSeal);
    Operation<SimulatedWriter> open = successor.openWriter(log, 0);

    waitUntil(() -> metadataSeals.getCount() == 3 && segmentSeals.getCount() == 3);
    metadataSeals.release();

    assertThat(waitForValue(open).getSettledEndSequence()).isEqualTo(3);
    assertThat(markers.getCount()).isZero();
  }

  /** Without a marker, the second opener would recover the record after a reader saw the end. */
  @RepeatedTest(SEED_COUNT)
  void agreeingQuorumNeedsAMarkerWhileOneZoneIsSilent() {
    suspendRepair();
    disconnect(oldWriter.getClient(), ZONE_A, ZONE_B);
    sendRecords(oldWriter, 1);
    runMillis(10);
    killClient(oldWriter.getClient());
    dropMessages(matchSender(successor).and(matchReceiverZones(ZONE_C)));
    dropMessages(
        matchSender(successor)
            .and(matchReceiverZones(ZONE_B))
            .and(matchType(MessageType.APPEND))
            .and(delivery -> !delivery.isSegmentRequest()));
    successor.openWriter(log, 0);
    runMillis(40);
    killClient(successor);

    SimulatedClient third = startClient();
    disconnect(third, ZONE_A);

    assertThat(waitForValue(third.openWriter(log, 0)).getSettledEndSequence()).isEqualTo(3);
  }

  @RepeatedTest(SEED_COUNT)
  void openSucceedsAfterAnOpenerSealedOnlyTheSegment() {
    dropMessages(matchSender(successor).and(TakeoverScenarioTest::isSecondMetadataSeal));
    successor.openWriter(log, 0);
    runMillis(40);
    killClient(successor);

    SimulatedWriter writer = openWriter();

    assertThat(writer.getEpoch()).isEqualTo(2);
    assertThat(writer.getSettledEndSequence()).isEqualTo(3);
  }

  /** The successor misses the new state, and a version check may go to the isolated node. */
  @RepeatedTest(4 * SEED_COUNT)
  void openKeepsCheckingForTheStateThatItsVotesRequire() {
    waitForValue(successor.openWriter(log, 0));
    Runnable allowNotices =
        dropMessages(matchReceiver(successor).and(matchType(MessageType.STATE_NOTICE)));
    isolateZone(ZONE_C);
    waitUntil(() -> !getMember(ZONE_C).isVoter());
    runMillis(1000);
    allowNotices.run();

    // The ping of an idle connection would take 1 s, and a busy connection sends none.
    assertThat(measureDuration(() -> waitForValue(successor.openWriter(log, 0))))
        .isLessThan(Duration.ofMillis(800));
  }

  @RepeatedTest(SEED_COUNT)
  void openRepeatsADroppedFetchOfTheStateThatItsVotesRequire() {
    Predicate<Delivery> isFetch =
        matchSender(successor).and(matchType(MessageType.GET_CLUSTER_DELTA));
    HeldMessages fetches = recordMessages(isFetch);
    Runnable allowFetches = dropMessages(isFetch);
    isolateZone(ZONE_C);
    waitUntil(() -> !getMember(ZONE_C).isVoter());
    runMillis(200);
    Operation<SimulatedWriter> open = successor.openWriter(log, 0);
    runMillis(500);
    assertThat(fetches.getCount()).isPositive();
    assertThat(open.isDone()).isFalse();

    allowFetches.run();

    // The dropped fetches time out only after 5 s.
    assertThat(measureDuration(() -> waitForValue(open))).isLessThan(Duration.ofMillis(450));
  }

  @RepeatedTest(SEED_COUNT)
  void tailOfOneVoterIsCopiedWithoutPassingThroughTheOpener() {
    AppendHistory last = storeTailInZoneAOnly();
    disconnect(successor, ZONE_C);
    HeldMessages records =
        recordMessages(matchReceiver(successor).and(matchType(MessageType.RECORDS)));

    assertThat(waitForValue(successor.openWriter(log, 0)).getSettledEndSequence()).isEqualTo(8);

    assertThat(storesRecord(getVoter(ZONE_B), last)).isTrue();
    assertThat(records.getCount()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void openChoosesAShorterTailWhenItsDonorStopsAfterTheMarker() {
    storeTailInZoneAOnly();
    HeldMessages seals =
        holdMessages(matchSegmentRequests(MessageType.SEAL).and(matchReceiverZones(ZONE_C)));
    HeldMessages reads = holdMessages(matchType(MessageType.READ));
    Operation<SimulatedWriter> open = successor.openWriter(log, 2);
    waitUntil(() -> reads.getCount() > 0);

    seals.release();

    assertThat(waitForValue(open).getSettledEndSequence()).isEqualTo(3);
  }

  private AppendHistory storeTailInZoneAOnly() {
    suspendRepair();
    disconnect(oldWriter.getClient(), ZONE_B, ZONE_C);
    AppendHistory last = sendRecords(oldWriter, 5).getLast();
    runMillis(10);
    killClient(oldWriter.getClient());
    return last;
  }

  private static boolean isSecondMetadataSeal(Delivery delivery) {
    return delivery.message() instanceof Seal seal
        && seal.id().isMetadataLog()
        && seal.epoch() == 2;
  }
}
