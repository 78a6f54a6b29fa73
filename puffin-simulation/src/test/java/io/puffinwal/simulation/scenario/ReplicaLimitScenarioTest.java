package io.puffinwal.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.StorageFullException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.replica.ReplicaLimit;
import io.puffinwal.server.session.SessionLimits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Constant takeovers keep the replicas of a node within its limit. */
@Tag("slow")
class ReplicaLimitScenarioTest extends ConsumerScenario {
  private static final int MAX_REPLICA_COUNT = 200;
  private static final int SMALL_HEAP_REPLICA_COUNT = 40;

  private SimulatedClient client;
  private long peakReplicaCount;

  @RepeatedTest(2)
  void ownersThatCloseAtOnceLeaveNoSegmentsOrTombstonesDuringAZoneOutage() {
    startLimitedCluster(Duration.ofSeconds(1));
    getVoter(ZONE_C).setStartAllowed(false);
    getVoter(ZONE_C).crash();

    for (int count = 0; count < 2 * MAX_REPLICA_COUNT; count++) {
      assertThat(tryTakeOverLog(log)).as("takeover %d", count).isTrue();
      runMillis(150);
    }

    assertThat(peakReplicaCount).isLessThan(MAX_REPLICA_COUNT / 2);
    getVoter(ZONE_C).setStartAllowed(true);
  }

  @RepeatedTest(2)
  void abandonedConsumerStopsOnlyTheAppendsOfItsLogs() {
    startLimitedCluster(Duration.ofSeconds(1));
    LogHistory otherLog = cluster.getOracle().getLog("other");
    openConsumer(client).close();
    int takeoverCount = 0;
    while (takeoverCount < 2 * MAX_REPLICA_COUNT && tryTakeOverLog(log)) {
      takeoverCount++;
    }
    assertThat(takeoverCount).isBetween(MAX_REPLICA_COUNT / 2, MAX_REPLICA_COUNT);

    for (int count = 0; count < 30; count++) {
      assertThat(tryTakeOverLog(log)).isFalse();
      assertThat(tryTakeOverLog(otherLog)).isTrue();
      runMillis(500);
    }
    SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
    AppendHistory pending = sendRecords(writer, 1).getFirst();
    runMillis(1000);
    assertThat(writer.appendRecord(100)).isNull();
    assertThat(writer.getLastRefusal()).isInstanceOf(StorageFullException.class);
    waitForValue(writer.truncateLog(writer.getCommittedEndSequence()));

    waitForValue(client.dropConsumer(getFeed()));

    waitUntil(pending::isAcknowledged);
    assertThat(peakReplicaCount).isLessThan(MAX_REPLICA_COUNT);
  }

  @RepeatedTest(2)
  void takeoversWaitWhileTombstonesFillTheHeap() {
    startLimitedCluster(Duration.ofSeconds(2));

    for (int count = 0; count < 3 * MAX_REPLICA_COUNT; count++) {
      waitForValue(client.openWriter(log, 0)).close();
      recordReplicaCount();
    }

    assertThat(peakReplicaCount).isBetween(200L, 230L);
  }

  @RepeatedTest(2)
  void takeoverReserveLetsOwnersDeleteLogsFarAboveTheLimit() {
    startCluster(
        createLargeSettings(1)
            .withSessionLimits(
                SessionLimits.EMBEDDED.withMaxReplicaCount(30).withTakeoverReserveCount(20)));
    client = startClient();
    commitRecords(waitForValue(client.openWriter(log, 0)), 1);

    while (peakReplicaCount < 50) {
      waitForValue(client.openWriter(log, 0)).close();
      recordReplicaCount();
      assertThat(cluster.getState().tombstoneGeneration()).isLessThan(2);
    }

    waitForValue(waitForValue(client.openWriter(log, 0)).deleteLog());
    waitUntil(() -> getVoter(ZONE_A).getGauges().replicaLimitUsedRatio() < 0.75);
  }

  @RepeatedTest(2)
  void nodeWithASmallerHeapKeepsItsLimitWithoutAReader() {
    startClusterWithLargerHeapInZoneA();

    assertZoneBKeepsItsLimitDuringTakeovers();
  }

  @RepeatedTest(2)
  void nodeWithASmallerHeapKeepsItsLimitWithoutAReaderOrHeapUsage() {
    startClusterWithLargerHeapInZoneA();
    dropHeapUsage();

    assertZoneBKeepsItsLimitDuringTakeovers();
  }

  @RepeatedTest(2)
  void nodeWithASmallerHeapKeepsItsLimitWithATail() {
    startClusterWithLargerHeapInZoneA();
    startClient().tailRecords(log, 0);

    assertZoneBKeepsItsLimitDuringTakeovers();
  }

  @RepeatedTest(2)
  void nodeWithASmallerHeapKeepsItsLimitWithATailAndNoHeapUsage() {
    startClusterWithLargerHeapInZoneA();
    dropHeapUsage();
    startClient().tailRecords(log, 0);

    assertZoneBKeepsItsLimitDuringTakeovers();
  }

  @RepeatedTest(2)
  void queryCompletesBesideANodeAtItsLimitDuringAZoneOutage() {
    startClusterWithLargerHeapInZoneA();

    assertQueryCompletesDuringAZoneOutage();
  }

  @RepeatedTest(2)
  void queryCompletesBesideANodeAtItsLimitDuringAZoneOutageWithoutHeapUsage() {
    startClusterWithLargerHeapInZoneA();
    dropHeapUsage();

    assertQueryCompletesDuringAZoneOutage();
  }

  private void assertQueryCompletesDuringAZoneOutage() {
    startClient().tailRecords(log, 0);
    takeOverWithoutTruncation();
    Runnable reconnectZone = isolateZone(ZONE_C);
    // The barrier after the zone's removal copies the tails that precede it.
    runMillis(20_000);
    sendRecords(waitForValue(client.openWriter(log, 0)), 1);
    runMillis(100);

    boolean isDone = scheduler.runUntil(startClient().getRange(log)::isDone, Duration.ofSeconds(9));
    reconnectZone.run();
    takeOverAndTruncate();

    assertThat(isDone).isTrue();
  }

  @RepeatedTest(2)
  void relaysCreateNoReplicaBeyondTheBoundOfCopiesDuringAZoneOutage() {
    int maxCopyCount = 3 * SMALL_HEAP_REPLICA_COUNT / 2;
    startClusterWithLargerHeapInZoneA(
        SessionLimits.EMBEDDED.withMaxReplicaBytes(
            (long) maxCopyCount * ReplicaLimit.HEAP_BYTES_PER_REPLICA));
    dropHeapUsage();
    expectsProgress = false;
    startClient().tailRecords(log, 0);
    isolateZone(ZONE_C);

    for (int count = 0; count < 2 * SMALL_HEAP_REPLICA_COUNT; count++) {
      Operation<SimulatedWriter> open = client.openWriter(log, 0);
      waitUntil(open::isDone);
      if (!open.isSuccessful()) {
        break;
      }
      sendRecords(open.getValue(), 1);
      runMillis(2100);
    }

    assertThat(getVoter(ZONE_B).getGauges().replicaCount())
        .isBetween(SMALL_HEAP_REPLICA_COUNT, maxCopyCount);
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  void queryCompletesBesideANodeAtItsLimitWhileAZoneIsUnreachable() {
    startClusterWithLargerHeapInZoneA();
    startClient().tailRecords(log, 0);
    takeOverWithoutTruncation();
    SimulatedClient reader = startClient();
    disconnect(reader, ZONE_C);

    boolean isDone = scheduler.runUntil(reader.getRange(log)::isDone, Duration.ofSeconds(10));
    takeOverAndTruncate();

    assertThat(isDone).isTrue();
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  void takeoversCompleteAtTheBoundOfCopiesDuringAZoneOutage() {
    startClusterWithLargerHeapInZoneA(
        SessionLimits.EMBEDDED.withMaxReplicaBytes(
            3L * SMALL_HEAP_REPLICA_COUNT / 2 * ReplicaLimit.HEAP_BYTES_PER_REPLICA));
    expectsProgress = false;
    startClient().tailRecords(log, 0);
    isolateZone(ZONE_C);

    for (int count = 0; count < 2 * SMALL_HEAP_REPLICA_COUNT; count++) {
      Operation<SimulatedWriter> open = client.openWriter(log, 0);
      waitUntil(open::isDone);
      assertThat(open.isSuccessful()).as("takeover %d", count).isTrue();
      sendRecords(open.getValue(), 1);
      runMillis(2100);
    }
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "A node counts only its own segments, so it accepts a record that its peers refuse",
      withExceptions = AssertionError.class)
  void queryCompletesIfOnlyTheNodeWithoutEarlierSegmentsAcceptsARecord() {
    startLimitedCluster(Duration.ofSeconds(1));
    expectsProgress = false;
    for (int index = 0; index < 52; index++) {
      LogHistory filler = cluster.getOracle().getLog("filler" + index);
      commitRecords(waitForValue(client.openWriter(filler, 0)), 1);
    }
    // Zone A misses the first segment, like a node that is no member of its partition.
    dropMessages(matchType(MessageType.SYNCHRONIZE));
    Runnable reconnectZone = disconnect(client, ZONE_A);
    SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
    commitRecords(writer, 1);
    writer.rollSegment(0);
    runMillis(1000);
    for (int zoneIndex : new int[] {ZONE_B, ZONE_C}) {
      SimulatedNode node = getVoter(zoneIndex);
      // A usage of 1.08 is above the margin of relays, and below the refusal of segments.
      double usedCount = node.getGauges().replicaLimitUsedRatio() * MAX_REPLICA_COUNT;
      node.setMaxReplicaCount((long) (usedCount / 1.08));
      node.crash();
      node.start();
      runMillis(5000);
    }
    reconnectZone.run();
    runMillis(5000);
    sendRecords(writer, 1);
    runMillis(1000);
    SimulatedClient reader = startClient();
    disconnect(reader, ZONE_C);

    Operation<?> query = reader.getRange(log);
    waitUntil(query::isDone);

    assertThat(query.isSuccessful()).isTrue();
  }

  @RepeatedTest(2)
  void nodeAcceptsRecordsOnceAnotherVoterHasHeapForThem() {
    startClusterWithLargerHeapInZoneA();
    takeOverWithoutTruncation();
    isolateZone(ZONE_C);
    AppendHistory append = sendRecords(waitForValue(client.openWriter(log, 0)), 1).getFirst();
    runMillis(5000);
    assertThat(storesRecord(getVoter(ZONE_A), append)).isFalse();

    SimulatedNode node = getVoter(ZONE_B);
    node.setMaxReplicaCount(MAX_REPLICA_COUNT);
    node.crash();
    node.start();

    waitUntil(append::isAcknowledged);
  }

  /** The simulator discards logs unless {@code slf4j.provider} names this provider. */
  @RepeatedTest(2)
  @EnabledIfSystemProperty(
      named = "slf4j.provider",
      matches = "org.slf4j.simple.SimpleServiceProvider")
  @ResourceLock(Resources.SYSTEM_ERR)
  void repairLogsItsRefusalsOncePerTombstoneGeneration() {
    startCluster(
        createLargeSettings(1).withSessionLimits(SessionLimits.EMBEDDED.withMaxReplicaBytes(1)));
    expectsProgress = false;
    client = startClient();
    disconnect(client, ZONE_B);
    long startGeneration = cluster.getState().tombstoneGeneration();
    var output = new ByteArrayOutputStream();
    PrintStream originalStream = System.err;

    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      commitRecords(waitForValue(client.openWriter(log, 0)), 1);
      runMillis(20_000);
    } finally {
      System.setErr(originalStream);
    }

    long generationCount = cluster.getState().tombstoneGeneration() - startGeneration + 1;
    assertThat(output.toString(UTF_8).lines().filter(line -> line.contains("repair wait")).count())
        .isBetween(1L, generationCount);
  }

  /** Without these messages, as below feature level 6, each node has only its own limits. */
  private void dropHeapUsage() {
    dropMessages(matchType(MessageType.HEAP_USAGE));
  }

  private void startClusterWithLargerHeapInZoneA() {
    startClusterWithLargerHeapInZoneA(SessionLimits.EMBEDDED);
  }

  private void startClusterWithLargerHeapInZoneA(SessionLimits limits) {
    startCluster(
        createLargeSettings(1)
            .withSessionLimits(limits)
            .withMaxReplicaCount(SMALL_HEAP_REPLICA_COUNT)
            .withTombstoneGenerationInterval(Duration.ofSeconds(1)));
    getVoter(ZONE_A).setMaxReplicaCount(MAX_REPLICA_COUNT);
    getVoter(ZONE_A).crash();
    getVoter(ZONE_A).start();
    runMillis(5000);
    waitUntil(cluster::hasAllVoters);
    client = startClient();
    commitRecords(waitForValue(client.openWriter(log, 0)), 1);
  }

  private void assertZoneBKeepsItsLimitDuringTakeovers() {
    takeOverWithoutTruncation();
    long replicaCount = getVoter(ZONE_B).getGauges().replicaCount();
    takeOverAndTruncate();

    assertThat(replicaCount).isLessThanOrEqualTo(SMALL_HEAP_REPLICA_COUNT);
  }

  private void takeOverWithoutTruncation() {
    for (int count = 0; count < 3 * SMALL_HEAP_REPLICA_COUNT / 2; count++) {
      sendRecords(waitForValue(client.openWriter(log, 0)), 1);
      runMillis(2100);
    }
  }

  /** Lets the final progress check append. */
  private void takeOverAndTruncate() {
    SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
    waitForValue(writer.truncateLog(writer.getCommittedEndSequence()));
    writer.close();
  }

  private void startLimitedCluster(Duration tombstoneGenerationInterval) {
    startCluster(
        createLargeSettings(1)
            .withMaxReplicaCount(MAX_REPLICA_COUNT)
            .withTombstoneGenerationInterval(tombstoneGenerationInterval));
    client = startClient();
  }

  /** Opens, appends, truncates and closes. Returns false if the append is not acknowledged. */
  private boolean tryTakeOverLog(LogHistory target) {
    SimulatedWriter writer = waitForValue(client.openWriter(target, 0));
    AppendHistory append = sendRecords(writer, 1).getFirst();
    boolean isAcknowledged = scheduler.runUntil(append::isAcknowledged, Duration.ofSeconds(1));
    waitForValue(writer.truncateLog(writer.getCommittedEndSequence()));
    writer.close();
    recordReplicaCount();
    return isAcknowledged;
  }

  private void recordReplicaCount() {
    peakReplicaCount = Math.max(peakReplicaCount, getVoter(ZONE_A).getGauges().replicaCount());
  }
}
