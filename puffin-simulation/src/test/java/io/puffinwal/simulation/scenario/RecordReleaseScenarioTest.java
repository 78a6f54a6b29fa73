package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.StoreCursors;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedConsumer;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** R26: when nodes release truncated records. */
class RecordReleaseScenarioTest extends ConsumerScenario {
  @RepeatedTest(SEED_COUNT)
  void nodeThatMissesARegistrationReleasesNothing() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitRecords(writer, 3).getFirst();
    SimulatedNode stale = getVoter(ZONE_C);
    cluster.getMetadata().addOutage(stale.getHost()::equals);
    dropMessages(matchType(MessageType.NODE_METADATA).and(matchReceiverZones(ZONE_C)));
    openConsumer(startClient()).close();

    waitForValue(writer.truncateLog(3));
    runMillis(3000);

    assertThat(stale.getGauges().clusterState().consumers().registrations()).isEmpty();
    assertThat(findReplica(stale, append).getState().commit().truncationIndex()).isEqualTo(3);
    assertThat(cluster.listNodes()).allMatch(node -> storesRecord(node, append));
  }

  @RepeatedTest(SEED_COUNT)
  void answersDoNotApplyToATruncationThatFollowsTheirRequest() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    List<AppendHistory> appends = commitRecords(writer, 6);
    HeldMessages answers = holdMessages(matchType(MessageType.RELEASE_LIMITS));
    waitForValue(writer.truncateLog(2));
    waitUntil(() -> answers.getCount() == 6);
    openConsumer(startClient()).close();

    waitForValue(writer.truncateLog(5));
    runMillis(200);
    answers.release();
    runMillis(1000);

    SimulatedConsumer consumer = openConsumer(startClient());
    assertThat(cluster.listNodes()).noneMatch(node -> storesRecord(node, appends.get(1)));
    assertThat(listSequences(pollUntil(consumer, 6))).containsExactly(2L, 3L, 4L, 5L);
    consumer.close();
  }

  @RepeatedTest(SEED_COUNT)
  void openWaitsForAQuorumOfEveryPartition() {
    startCluster(createSettings(1).withPartitionCount(2));
    Runnable heal =
        dropMessages(
            delivery ->
                delivery.message() instanceof StoreCursors request
                    && request.partition() == 1
                    && matchReceiverZones(ZONE_A, ZONE_B).test(delivery));

    Operation<SimulatedConsumer> open = startClient().openConsumer(getFeed(), consumer -> {});
    runMillis(2000);

    assertThat(open.isDone()).isFalse();
    heal.run();
    waitForValue(open).close();
  }

  @RepeatedTest(SEED_COUNT)
  void commitReleasesRecordsWithoutAnOwnerOrTheMetadataStore() {
    startCluster(1);
    openConsumer(startClient()).close();
    List<AppendHistory> appends = holdRecordsOfTwoExitedOwners();
    assertThat(getVoter(ZONE_A).getGauges().heldSpaceByConsumer().get("feed").recordCount())
        .isEqualTo(6);
    cluster.getMetadata().addOutage(host -> true);

    SimulatedConsumer consumer = openConsumer(startClient());
    waitForValue(consumer.commitPages(pollUntil(consumer, 6)));

    appends.forEach(this::waitUntilReleased);
    assertThat(getVoter(ZONE_A).getGauges().heldSpaceByConsumer().get("feed").sizeBytes()).isZero();
    consumer.close();
  }

  @RepeatedTest(SEED_COUNT)
  void dropReleasesRecordsWithoutAnOwner() {
    startCluster(1);
    openConsumer(startClient()).close();
    List<AppendHistory> appends = holdRecordsOfTwoExitedOwners();

    waitForValue(startClient().dropConsumer(getFeed()));

    appends.forEach(this::waitUntilReleased);
  }

  @RepeatedTest(SEED_COUNT)
  void releaseNeedsNoQuorumInAnotherPartition() {
    startCluster(createSettings(2).withPartitionCount(2));
    int index = 0;
    while (cluster.getState().getMetadataLogId(LogName.of("ledger" + index)).partition() == 0) {
      index++;
    }
    log = cluster.getOracle().getLog("ledger" + index);
    SimulatedWriter writer = openWriter();
    writer.rollSegment(1);
    runMillis(500);
    AppendHistory append = commitRecords(writer, 3).getFirst();
    List.of(getVoter(ZONE_A), getVoter(ZONE_B)).forEach(SimulatedNode::losePower);

    waitForValue(writer.truncateLog(3));

    waitUntil(
        () ->
            cluster.listNodes().stream()
                .noneMatch(node -> node.isUp() && storesRecord(node, append)));
  }

  @RepeatedTest(SEED_COUNT)
  void ownerAsksNothingForAStoppedConsumer() {
    startCluster(1);
    openConsumer(startClient()).close();
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 3);
    HeldMessages requests =
        recordMessages(
            matchSender(writer.getClient())
                .and(
                    matchType(MessageType.LIST_METADATA_LOGS)
                        .or(matchCursorRequests())
                        .or(matchType(MessageType.GET_STATUS))));

    waitForValue(writer.truncateLog(3));
    runMillis(3000);

    assertThat(requests.getCount()).isZero();
  }

  private List<AppendHistory> holdRecordsOfTwoExitedOwners() {
    List<AppendHistory> appends = new ArrayList<>(commitRecords(openWriter(), 3));
    SimulatedWriter successor = openWriter();
    appends.addAll(commitRecords(successor, 3));
    waitForValue(successor.truncateLog(6));
    runMillis(1000);
    List.copyOf(cluster.listClients()).forEach(this::killClient);
    runMillis(20_000);
    assertThat(cluster.listNodes())
        .allMatch(node -> appends.stream().allMatch(append -> storesRecord(node, append)));
    return appends;
  }
}
