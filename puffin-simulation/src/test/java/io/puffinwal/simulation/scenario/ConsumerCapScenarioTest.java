package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.client.LogPage;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.hold.HeldSpace;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.ConsumerHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedConsumer;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;

/** R26: the cap on what a consumer holds. The oracle takes an expiry for a drop. */
class ConsumerCapScenarioTest extends ConsumerScenario {
  private static final int CAP_RECORD_COUNT = 200;

  /** The payload, the header and the timestamp. */
  private static final int RECORD_BYTES = 116;

  /** The final check opens every consumer. */
  @AfterEach
  void dropExpiredConsumers() {
    cluster.setRetentionLimits(RetentionLimits.NONE);
    for (String name : listExpiredNames()) {
      waitForValue(startClient().dropConsumer(cluster.getOracle().getConsumer(name, "ledger")));
    }
  }

  @RepeatedTest(SEED_COUNT)
  void stoppedConsumerExpiresAndFailsUntilItIsDropped() {
    startCappedCluster(Map.of());
    openConsumer(startClient()).close();
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitAndTruncate(writer, CAP_RECORD_COUNT - 20);
    commitRecords(writer, 5);
    runMillis(2000);
    assertThat(getVoter(ZONE_A).getGauges().heldSpaceByConsumer())
        .containsEntry("feed", new HeldSpace(0, 180, 180 * RECORD_BYTES, 185));

    ConsumerHistory.Call expiry = getFeed().startDrop();
    commitAndTruncate(writer, 40);

    waitUntilReleased(append);
    assertThat(waitForFailure(startClient().openConsumer(getFeed(), consumer -> {})))
        .isInstanceOf(ConsumerExpiredException.class);
    waitUntilReleased(commitAndTruncate(writer, 1));
    expiry.finishDrop(/* isAcknowledged= */ true);
    waitForValue(startClient().dropConsumer(getFeed()));
    SimulatedConsumer successor = openConsumer(startClient());
    commitRecords(writer, 1);
    assertThat(listSequences(pollUntil(successor, 227))).containsExactly(226L);
  }

  @RepeatedTest(SEED_COUNT)
  void instanceThatMissesItsExpiryFailsInsteadOfSkipping() {
    startCappedCluster(Map.of());
    SimulatedClient client = startClient();
    SimulatedConsumer consumer = openConsumer(client);
    dropMessages(matchType(MessageType.GET_CLUSTER_DELTA).and(matchSender(client)));
    runMillis(500);
    client.getProcess().pause();
    getFeed().startDrop();
    SimulatedWriter writer = openWriter();
    waitUntilReleased(commitAndTruncate(writer, 2 * CAP_RECORD_COUNT));
    commitRecords(writer, 1);

    client.getProcess().resume();

    assertThat(waitForValue(consumer.pollPages())).isEmpty();
    network.heal();
    assertThat(waitForFailure(consumer.pollPages())).isInstanceOf(ConsumerExpiredException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void currentConsumerOutlastsATruncationAboveTheCapAndAnotherConsumersExpiry() {
    startCappedCluster(Map.of());
    ConsumerHistory stopped = cluster.getOracle().getConsumer("stopped", "ledger");
    waitForValue(startClient().openConsumer(stopped, consumer -> {})).close();
    stopped.startDrop();
    SimulatedConsumer consumer = openConsumer(startClient());
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitRecords(writer, 3 * CAP_RECORD_COUNT).getFirst();
    waitForValue(consumer.commitPages(pollUntil(consumer, 3 * CAP_RECORD_COUNT)));

    waitForValue(writer.truncateLog(3 * CAP_RECORD_COUNT));

    waitUntilReleased(append);
    runMillis(2000);
    assertThat(listExpiredNames()).containsExactly("stopped");
  }

  @RepeatedTest(SEED_COUNT)
  void consumerThatCatchesUpDuringAMetadataOutageDoesNotExpire() {
    startCappedCluster(Map.of());
    SimulatedConsumer consumer = openConsumer(startClient());
    SimulatedWriter writer = openWriter();
    Runnable endOutage = cluster.getMetadata().addOutage(host -> true);
    AppendHistory append = commitAndTruncate(writer, 2 * CAP_RECORD_COUNT);
    runMillis(2000);
    waitForValue(consumer.commitPages(pollUntil(consumer, 2 * CAP_RECORD_COUNT)));
    waitUntilReleased(append);

    endOutage.run();

    runMillis(10_000);
    assertThat(listExpiredNames()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void heldRecordsBelowTheCapDoNotCountAgainstTheLimitOfTheirLog() {
    startCappedCluster(Map.of("ledger", 50L * RECORD_BYTES));
    openConsumer(startClient()).close();

    for (int ownerIndex = 0; ownerIndex < 3; ownerIndex++) {
      SimulatedWriter writer = openWriter();
      for (int round = 0; round < 3; round++) {
        commitAndTruncate(writer, 20);
        runMillis(1000);
      }
    }

    assertThat(listSequences(pollUntil(openConsumer(startClient()), 180))).hasSize(180);
  }

  @RepeatedTest(SEED_COUNT)
  void consumerThatHoldsTooManySegmentsExpires() {
    startCluster(createLargeSettings(1).withMaxReplicaCount(40));
    cluster.setRetentionLimits(new RetentionLimits(Map.of(), 0.25));
    openConsumer(startClient()).close();
    getFeed().startDrop();

    for (int ownerIndex = 0; ownerIndex < 50; ownerIndex++) {
      commitAndTruncate(openWriter(), 1);
      runMillis(1000);
    }

    assertThat(listExpiredNames()).containsExactly("feed");
  }

  @RepeatedTest(SEED_COUNT)
  void largeRecordsOutsideTheHeldRangeDoNotCount() {
    startCappedCluster(Map.of());
    SimulatedConsumer consumer = openConsumer(startClient());
    SimulatedWriter writer = openWriter();
    commitRecord(writer, 100_000);
    waitForValue(consumer.commitPages(pollUntil(consumer, 1)));
    consumer.close();
    commitRecords(writer, 20);
    commitRecord(writer, 100_000);

    waitForValue(writer.truncateLog(21));
    runMillis(3000);

    assertThat(listExpiredNames()).isEmpty();
    assertThat(getHeldSpace(getVoter(ZONE_A)).sizeBytes()).isEqualTo(20 * RECORD_BYTES);
  }

  @RepeatedTest(SEED_COUNT)
  void largeHeldRecordCountsDespiteManySmallRetainedOnes() {
    startCappedCluster(Map.of());
    openConsumer(startClient()).close();
    SimulatedWriter writer = openWriter();
    commitRecord(writer, CAP_RECORD_COUNT * RECORD_BYTES);
    commitRecords(writer, 50);

    waitForValue(writer.truncateLog(1));

    waitUntil(() -> !listExpiredNames().isEmpty());
  }

  @RepeatedTest(SEED_COUNT)
  void consumerExpiresOnlyAboveTheExactCap() {
    startCappedCluster(Map.of());
    openConsumer(startClient()).close();
    SimulatedWriter writer = openWriter();
    for (int round = 0; round < CAP_RECORD_COUNT / 2; round++) {
      commitRecord(writer, 100 - round % 90);
      commitRecord(writer, 100 + round % 90);
    }
    commitRecord(writer, 50_000);

    waitForValue(writer.truncateLog(CAP_RECORD_COUNT));
    runMillis(3000);

    assertThat(listExpiredNames()).isEmpty();
    setCap(Map.of(), CAP_RECORD_COUNT * RECORD_BYTES - 1);
    waitUntil(() -> !listExpiredNames().isEmpty());
  }

  @RepeatedTest(SEED_COUNT)
  void openSegmentsDoNotCountAgainstTheReplicaLimit() {
    startCluster(createLargeSettings(1).withMaxReplicaCount(100));
    cluster.setRetentionLimits(new RetentionLimits(Map.of(), 0.1));
    openConsumer(startClient()).close();

    openAll(startClient(), listLogs(20)).forEach(writer -> commitAndTruncate(writer, 1));
    runMillis(3000);

    assertThat(listExpiredNames()).isEmpty();
    assertThat(getHeldSpace(getVoter(ZONE_A)).recordCount()).isEqualTo(20);
  }

  @RepeatedTest(SEED_COUNT)
  void voterThatMissesACommitCausesNoExpiry() {
    startCappedCluster(Map.of());
    SimulatedConsumer consumer = openConsumer(startClient());
    SimulatedWriter writer = openWriter();
    suspendRepair();
    dropMessages(matchCursorRequests().and(matchReceiverZones(ZONE_C)));

    for (int round = 1; round <= 5; round++) {
      commitRecords(writer, 2 * CAP_RECORD_COUNT);
      waitForValue(consumer.commitPages(pollUntil(consumer, writer.getCommittedEndSequence())));
      waitForValue(writer.truncateLog(writer.getCommittedEndSequence()));
      runMillis(1000);
    }

    assertThat(listExpiredNames()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void newConsumerIsNotChargedForRecordsThatAQuorumHasReleased() {
    startCappedCluster(Map.of());
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitRecords(writer, 2 * CAP_RECORD_COUNT).getFirst();
    runMillis(500);
    suspendRepair();
    Runnable heal =
        dropMessages(matchType(MessageType.RELEASE_LIMITS).and(matchReceiverZones(ZONE_C)));
    waitForValue(writer.truncateLog(2 * CAP_RECORD_COUNT));
    runMillis(1000);
    openConsumer(startClient()).close();

    heal.run();
    runMillis(10_000);

    assertThat(storesRecord(getVoter(ZONE_C), append)).isTrue();
    assertThat(listExpiredNames()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void formerMemberChargesNothingAfterTheCommit() {
    startCluster(createLargeSettings(2));
    SimulatedConsumer consumer = openConsumer(startClient());
    AppendHistory append = commitAndTruncate(openWriter(), 2 * CAP_RECORD_COUNT);
    SimulatedNode former = getVoter(ZONE_A);
    SimulatedNode target = getSpare(ZONE_A);
    waitUntil(() -> getHeldSpace(former).recordCount() > 0);
    dropMessages(matchType(MessageType.CHECK_RANGES));
    cluster.moveVoter(0, target);
    waitUntil(() -> cluster.hasAllVoters() && getVoter(ZONE_A) == target);
    waitForValue(consumer.commitPages(pollUntil(consumer, 2 * CAP_RECORD_COUNT)));
    runMillis(1000);

    setCap(Map.of(), CAP_RECORD_COUNT * RECORD_BYTES);
    runMillis(3000);

    assertThat(storesRecord(former, append)).isTrue();
    assertThat(listExpiredNames()).isEmpty();
    assertThat(getHeldSpace(former).sizeBytes()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void overlappingConsumersAreEachChargedForAllThatTheyHold() {
    startCappedCluster(Map.of());
    List<LogHistory> logs = listLogs(2);
    List<SimulatedWriter> writers = openAll(startClient(), logs);
    for (int index = 0; index < 2; index++) {
      SimulatedConsumer consumer =
          waitForValue(
              startClient()
                  .openConsumer(
                      cluster.getOracle().getConsumer("feed" + index, "ledger"), _ -> {}));
      log = logs.get(index);
      String logName = log.getName();
      commitRecords(writers.get(index), 1);
      List<LogPage> pages = pollUntil(consumer, 1);
      waitForValue(
          consumer.commitPages(
              pages.stream().filter(page -> page.logName().equals(logName)).toList()));
      consumer.close();
    }

    writers.forEach(writer -> commitAndTruncate(writer, 3 * CAP_RECORD_COUNT / 4));

    waitUntil(() -> listExpiredNames().size() == 2);
  }

  @RepeatedTest(SEED_COUNT)
  void archivedSegmentsCountFromEachConsumersCursor() {
    startCappedCluster(Map.of());
    ConsumerHistory stopped = cluster.getOracle().getConsumer("stopped", "ledger");
    waitForValue(startClient().openConsumer(stopped, _ -> {})).close();
    SimulatedConsumer consumer = openConsumer(startClient());
    SimulatedClient client =
        cluster.startClient(ZONE_A, builder -> builder.setMaxEntryItemCount(1));
    for (int ownerIndex = 0; ownerIndex < 8; ownerIndex++) {
      SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
      commitRecords(writer, 5);
      if (ownerIndex == 1) {
        waitForValue(consumer.commitPages(pollUntil(consumer, 10)));
      }
      commitRecords(writer, 1);
    }

    waitForValue(waitForValue(client.openWriter(log, 0)).truncateLog(48));
    runMillis(5000);

    assertThat(getVoter(ZONE_A).getGauges().heldSpaceByConsumer())
        .containsEntry("stopped", new HeldSpace(8, 48, 48 * RECORD_BYTES, 48))
        .containsEntry("feed", new HeldSpace(7, 37, 37 * RECORD_BYTES, 37));
  }

  @RepeatedTest(SEED_COUNT)
  void largeHeldRecordsDoNotCountAgainstTheLimitOfTheirLog() {
    startCappedCluster(Map.of("ledger", 20_000L));
    openConsumer(startClient()).close();
    SimulatedWriter writer = openWriter();
    commitRecord(writer, 18_000);
    waitForValue(writer.truncateLog(1));

    for (int round = 0; round < 15; round++) {
      commitRecords(writer, 10);
      runMillis(200);
    }

    assertThat(cluster.listNodes()).allMatch(node -> node.getGauges().refusedLogCount() == 0);
    commitRecords(writer, 30);
    waitUntil(() -> getVoter(ZONE_A).getGauges().refusedLogCount() == 1);
  }

  private void startCappedCluster(Map<String, Long> maxBytesByPrefix) {
    startCluster(createLargeSettings(1));
    setCap(maxBytesByPrefix, CAP_RECORD_COUNT * RECORD_BYTES);
  }

  private void setCap(Map<String, Long> maxBytesByPrefix, long maxHeldBytes) {
    cluster.setRetentionLimits(
        new RetentionLimits(maxBytesByPrefix, (double) maxHeldBytes / (256 << 20)));
  }

  private List<LogHistory> listLogs(int logCount) {
    return IntStream.range(0, logCount)
        .mapToObj(index -> cluster.getOracle().getLog("ledger" + index))
        .toList();
  }

  private void commitRecord(SimulatedWriter writer, int payloadBytes) {
    waitUntil(writer.appendRecord(payloadBytes)::isAcknowledged);
  }

  private static HeldSpace getHeldSpace(SimulatedNode node) {
    return node.getGauges().heldSpaceByConsumer().get("feed");
  }

  /** Returns the first of the records. */
  private AppendHistory commitAndTruncate(SimulatedWriter writer, int recordCount) {
    AppendHistory append = commitRecords(writer, recordCount).getFirst();
    waitForValue(writer.truncateLog(writer.getCommittedEndSequence()));
    return append;
  }

  private List<String> listExpiredNames() {
    return cluster.getState().consumers().registrations().stream()
        .filter(ConsumerRegistration::isExpired)
        .map(consumer -> consumer.name().name())
        .toList();
  }
}
