package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** PROGRESS-1: a record that needs 9 s on a reader's link reaches that reader. */
class SlowLinkTailScenarioTest extends DirectClientScenario {
  private static final int RECORD_BYTES = 2 << 20;

  /** Simulated time. A hedged read of one copy from each voter needs 26 s. */
  private static final int DELIVERY_TIMEOUT_MILLIS = 40_000;

  private final SequenceSubscriber subscriber = new SequenceSubscriber();
  private LogWriter writer;
  private SlowDownlink slowDownlink;

  @RepeatedTest(1)
  void newTailReceivesALargeRecord() {
    PuffinClient client = startSlowReader();
    waitForResult(writer.appendRecord(new byte[RECORD_BYTES]));
    client.openReader("ledger/0").tailRecords(1).subscribe(subscriber);
    runMillis(DELIVERY_TIMEOUT_MILLIS);

    assertThat(subscriber.sequences).containsExactly(1L);
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  void establishedTailReceivesALargeRecord() {
    startSlowReader().openReader("ledger/0").tailRecords(0).subscribe(subscriber);
    runMillis(2_000);
    assertThat(subscriber.sequences).containsExactly(0L);

    waitForResult(writer.appendRecord(new byte[RECORD_BYTES]));
    runMillis(DELIVERY_TIMEOUT_MILLIS);

    assertThat(subscriber.sequences).as("after the large record").containsExactly(0L, 1L);
  }

  @RepeatedTest(1)
  void tailLeavesAVoterWhosePathAloneIsSlow() {
    startCluster(createLargeSettings(1));
    writer = appendToLogs(connectClient(), 1, 1).getFirst();
    SimulatedProcess process = startClient().getProcess();
    var downlink =
        new SlowDownlink(
            process, network.createEndpoint(process), getVoter(ZONE_A).getAddress()::equals);
    String zone = cluster.getState().zones().get(ZONE_A);
    connectClient(process, downlink, builder -> builder.setZone(zone))
        .openReader("ledger/0")
        .tailRecords(0)
        .subscribe(subscriber);
    runMillis(2_000);

    waitForResult(writer.appendRecord(new byte[RECORD_BYTES]));
    runMillis(2_000);

    assertThat(subscriber.sequences).containsExactly(0L, 1L);
  }

  @RepeatedTest(1)
  void tailLeavesTheLastVoterIfThatBecomesSlowLater() {
    startCluster(createLargeSettings(1));
    writer = appendToLogs(connectClient(), 1, 1).getFirst();
    SimulatedClient reader = startClient();
    SimulatedProcess process = reader.getProcess();
    var downlink =
        new SlowDownlink(
            process, network.createEndpoint(process), getVoter(ZONE_C).getAddress()::equals);
    String zone = cluster.getState().zones().get(ZONE_A);
    connectClient(process, downlink, builder -> builder.setZone(zone))
        .openReader("ledger/0")
        .tailRecords(0)
        .subscribe(subscriber);
    runMillis(2_000);
    disconnect(reader, ZONE_A);
    runMillis(2_000);
    Runnable reconnect = disconnect(reader, ZONE_B);
    runMillis(1_000);
    reconnect.run();
    waitForResult(writer.appendRecord(new byte[1]));
    runMillis(3_000);

    waitForResult(writer.appendRecord(new byte[RECORD_BYTES]));
    runMillis(2_000);

    assertThat(subscriber.sequences).containsExactly(0L, 1L, 2L);
  }

  @RepeatedTest(SEED_COUNT)
  void tailOnASlowLinkStaysWithTheLastVoter() {
    int recordCount = 40;
    int recordBytes = 100_000;
    startSlowReader().openReader("ledger/0").tailRecords(0).subscribe(subscriber);
    runMillis(2_000);

    for (int count = 0; count < recordCount; count++) {
      waitForResult(writer.appendRecord(new byte[recordBytes]));
    }
    waitUntil(() -> subscriber.sequences.size() == 1 + recordCount);
    runMillis(10_000);

    assertThat(slowDownlink.getTransferredBytes()).isLessThan(recordCount * recordBytes * 3 / 2);
  }

  @RepeatedTest(SEED_COUNT)
  void tailLeavesTheLastVoterAfterTheOtherPathsHaveRecovered() {
    checkTailsAfterRecovery(1, 400_000, Set.of(ZONE_C));
  }

  @RepeatedTest(1)
  void tailFindsTheOnlyPathThatHasRecovered() {
    checkTailsAfterRecovery(1, 400_000, Set.of(ZONE_A, ZONE_C));
  }

  @RepeatedTest(1)
  void tailsWithUnusedCreditLeaveTheLastVoter() {
    checkTailsAfterRecovery(20, 20_000, Set.of(ZONE_C));
  }

  /** All paths are slow for 4 s, and then only those to {@code slowZones}. */
  private void checkTailsAfterRecovery(int logCount, int recordBytes, Set<Integer> slowZones) {
    int recordCount = 40;
    startCluster(createLargeSettings(1));
    List<LogWriter> writers = appendToLogs(connectClient(), logCount, 1);
    SimulatedProcess process = startClient().getProcess();
    var downlink = new SlowDownlink(process, network.createEndpoint(process));
    String zone = cluster.getState().zones().get(ZONE_A);
    PuffinClient client = connectClient(process, downlink, builder -> builder.setZone(zone));
    List<SequenceSubscriber> subscribers = new ArrayList<>();
    for (int index = 0; index < logCount; index++) {
      subscribers.add(new SequenceSubscriber());
      client.openReader("ledger/" + index).tailRecords(0).subscribe(subscribers.getLast());
    }
    runMillis(2_000);

    for (int count = 0; count < recordCount; count++) {
      if (count == 4) {
        Stream.of(ZONE_A, ZONE_B, ZONE_C)
            .filter(zoneIndex -> !slowZones.contains(zoneIndex))
            .forEach(zoneIndex -> downlink.removeLimit(getVoter(zoneIndex).getAddress()));
      }
      writers.forEach(logWriter -> waitForResult(logWriter.appendRecord(new byte[recordBytes])));
      runMillis(1_000);
    }

    assertThat(subscribers)
        .allSatisfy(tail -> assertThat(tail.sequences).hasSizeGreaterThan(recordCount - 2));
  }

  private PuffinClient startSlowReader() {
    startCluster(createLargeSettings(1));
    writer = appendToLogs(connectClient(), 1, 1).getFirst();
    SimulatedProcess process = startClient().getProcess();
    slowDownlink = new SlowDownlink(process, network.createEndpoint(process));
    return connectClient(process, slowDownlink, UnaryOperator.identity());
  }
}
