package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.hold.HeldSpace;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.ConsumerHistory;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedConsumer;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import java.util.Map;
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
        .containsEntry("feed", new HeldSpace(1, 180, 180 * RECORD_BYTES, 185));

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

  private void startCappedCluster(Map<String, Long> maxBytesByPrefix) {
    startCluster(createLargeSettings(1));
    double share = (double) CAP_RECORD_COUNT * RECORD_BYTES / (256 << 20);
    cluster.setRetentionLimits(new RetentionLimits(maxBytesByPrefix, share));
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
