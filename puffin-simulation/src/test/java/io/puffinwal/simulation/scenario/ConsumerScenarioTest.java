package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.message.ChangeConsumer;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedConsumer;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

/** R26: opens, commits and drops of consumers. */
class ConsumerScenarioTest extends ConsumerScenario {
  /** No voter would learn of its trim, and they might later hold the records for a new consumer. */
  @RepeatedTest(SEED_COUNT)
  void formerMemberTrimsNothing() {
    startCluster(createSettings(2).withPartitionCount(1));
    SimulatedWriter writer = openWriter();
    List<AppendHistory> appends = commitRecords(writer, 3);
    SimulatedNode former = getVoter(ZONE_A);
    Runnable resumeReleases = dropMessages(matchType(MessageType.RELEASE_LIMITS));
    Runnable resumeChecks = dropMessages(matchType(MessageType.CHECK_RANGES));
    waitForValue(writer.truncateLog(3));
    runMillis(500);
    cluster.moveVoter(0, getSpare(ZONE_A));
    waitUntil(
        () -> getMember(ZONE_A).isVoter() && !getMember(ZONE_A).nodeId().equals(former.getId()));

    resumeReleases.run();
    waitUntil(() -> !storesRecord(getVoter(ZONE_B), appends.getFirst()));
    runMillis(8000);

    assertThat(storesRecord(former, appends.getFirst())).isTrue();
    resumeChecks.run();
  }

  @RepeatedTest(SEED_COUNT)
  void consumerOutlastsARestoredStateThatLacksItsRegistration() {
    startCluster(createSettings(1).withTombstoneGenerationInterval(Duration.ofMillis(200)));
    SimulatedNode nodeA = getVoter(ZONE_A);
    SimulatedNode nodeB = getVoter(ZONE_B);
    SimulatedNode nodeC = getVoter(ZONE_C);
    nodeC.losePower();
    var snapshot = nodeB.getDisk().createSnapshot();
    var backup = cluster.getMetadata().copyValues();
    SimulatedConsumer consumer = openConsumer(startClient());
    long lostVersion = cluster.getState().version();
    nodeA.losePower();
    nodeB.losePower();
    nodeB.rollBackDisk(snapshot);
    cluster.restoreMetadata(backup);
    nodeB.start();
    nodeC.start();
    waitUntil(() -> cluster.getState().version() > lostVersion);
    runMillis(5_000);

    nodeA.start();
    waitUntil(cluster::hasAllVoters);
    commitRecords(openWriter(), 1);

    assertThat(pollUntil(consumer, 1)).isNotEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void restartedConsumerResumesAtItsCursorAfterTruncationsByTwoOwners() {
    startCluster(1);
    SimulatedClient firstClient = startClient();
    SimulatedConsumer first = openConsumer(firstClient);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 3);
    waitForValue(first.commitPages(pollUntil(first, 3)));
    AppendHistory held = commitRecords(writer, 3).getFirst();
    pollUntil(first, 6);
    killClient(firstClient);
    waitForValue(writer.truncateLog(6));
    SimulatedWriter successor = openWriter();
    commitRecords(successor, 3);
    waitForValue(successor.truncateLog(8));
    runMillis(30_000);

    assertThat(waitForValue(startClient().listConsumerCursors(getFeed())))
        .containsExactly(new ConsumerCursor("feed", "ledger", 3, 8, 9));
    assertThat(waitForFailure(startClient().readRecords(log, 3, 9, 1000)))
        .isInstanceOf(TruncatedException.class);
    SimulatedConsumer second = openConsumer(startClient());
    List<LogPage> pages = pollUntil(second, 9);
    assertThat(listSequences(pages)).containsExactly(3L, 4L, 5L, 6L, 7L, 8L);

    waitForValue(second.commitPages(pages));
    second.close();
    waitUntilReleased(held);
  }

  @RepeatedTest(SEED_COUNT)
  void deletionNamesTheLaggingConsumerAndSucceedsAfterItsCommit() {
    startCluster(1);
    SimulatedConsumer consumer = openConsumer(startClient());
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 3);
    assertThat(waitForFailure(writer.deleteLog()))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("consumer=feed cursor=0 endSequence=3");

    Operation<Long> deletion = openWriter().deleteLog();
    waitForValue(consumer.commitPages(pollUntil(consumer, 3)));
    waitForValue(deletion);
    runMillis(5000);

    commitRecords(openWriter(), 2);
    assertThat(listSequences(pollUntil(consumer, 5))).containsExactly(3L, 4L);
    consumer.close();
  }

  @RepeatedTest(SEED_COUNT)
  void dropReleasesRecordsAndStopsTheRunningConsumer() {
    startCluster(1);
    SimulatedConsumer consumer = openConsumer(startClient());
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitRecords(writer, 3).getFirst();
    waitForValue(writer.truncateLog(3));

    waitForValue(startClient().dropConsumer(getFeed()));

    waitUntilReleased(append);
    assertThat(waitForFailure(consumer.pollPages())).isInstanceOf(ConsumerNotFoundException.class);
    assertThat(waitForFailure(startClient().dropConsumer(getFeed())))
        .isInstanceOf(ConsumerNotFoundException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void instanceOfADroppedConsumerCannotCommitForItsSuccessor() {
    startCluster(1);
    commitRecords(openWriter(), 3);
    SimulatedClient staleClient = startClient();
    SimulatedConsumer stale = openConsumer(staleClient);
    List<LogPage> pages = pollUntil(stale, 3);
    dropMessages(matchType(MessageType.GET_CLUSTER_DELTA).and(matchSender(staleClient)));
    waitForValue(startClient().dropConsumer(getFeed()));
    openConsumer(startClient()).close();

    Operation<Integer> commit = stale.commitPages(pages);
    runMillis(1000);
    network.heal();
    assertThat(waitForFailure(commit)).isInstanceOf(ConsumerNotFoundException.class);
    assertThat(waitForValue(startClient().listConsumerCursors(getFeed())))
        .containsExactly(new ConsumerCursor("feed", "ledger", 0, 0, 3));
  }

  @RepeatedTest(SEED_COUNT)
  void commitAfterADropFails() {
    startCluster(1);
    commitRecords(openWriter(), 3);
    SimulatedClient client = startClient();
    SimulatedConsumer consumer = openConsumer(client);
    List<LogPage> pages = pollUntil(consumer, 3);

    waitForValue(startClient().dropConsumer(getFeed()));

    assertThat(waitForFailure(consumer.commitPages(pages)))
        .isInstanceOf(ConsumerNotFoundException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void newInstanceCommitsThePagesOfItsPredecessorBeforeItHasFoundTheirLog() {
    startCluster(1);
    commitRecords(openWriter(), 3);
    SimulatedConsumer first = openConsumer(startClient());
    List<LogPage> pages = pollUntil(first, 3);
    first.close();

    waitForValue(openConsumer(startClient()).commitPages(pages));

    assertThat(waitForValue(startClient().listConsumerCursors(getFeed())))
        .containsExactly(new ConsumerCursor("feed", "ledger", 3, 0, 3));
  }

  @RepeatedTest(SEED_COUNT)
  void failedDropCannotTakeEffectAfterALaterOpen() {
    startCluster(1);
    openConsumer(startClient()).close();
    HeldMessages lastStep =
        holdMessages(
            delivery ->
                delivery.message() instanceof ChangeConsumer change
                    && change.operation() == ChangeConsumer.Operation.FINISH_DROP);
    dropMessages(matchType(MessageType.CANCEL));
    assertThat(waitForFailure(startClient().dropConsumer(getFeed())))
        .isInstanceOf(UnavailableException.class);

    SimulatedConsumer consumer = openConsumer(startClient());
    lastStep.release();
    commitRecords(openWriter(), 3);

    waitForValue(consumer.commitPages(pollUntil(consumer, 3)));
    assertThat(cluster.getState().consumers().registrations()).hasSize(1);
  }

  @RepeatedTest(SEED_COUNT)
  void ownerThatMissesARegistrationDoesNotDeleteItsLog() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 3);
    Runnable heal =
        dropMessages(matchType(MessageType.GET_CLUSTER_DELTA).and(matchSender(writer.getClient())));
    openConsumer(startClient()).close();

    Operation<Long> deletion = writer.deleteLog();
    runMillis(1000);
    heal.run();

    assertThat(waitForFailure(deletion)).hasMessageContaining("consumer=feed cursor=0");
  }

  @RepeatedTest(SEED_COUNT)
  void instanceThatMissesItsDropDoesNotSkipReleasedRecords() {
    startCluster(1);
    SimulatedClient client = startClient();
    SimulatedConsumer consumer = openConsumer(client);
    dropMessages(matchType(MessageType.GET_CLUSTER_DELTA).and(matchSender(client)));
    runMillis(500);
    client.getProcess().pause();
    waitForValue(startClient().dropConsumer(getFeed()));
    SimulatedWriter writer = openWriter();
    AppendHistory released = commitRecords(writer, 6).getFirst();
    waitForValue(writer.truncateLog(3));
    waitUntilReleased(released);

    client.getProcess().resume();
    Operation<List<LogPage>> poll = consumer.pollPages();
    runMillis(3000);

    assertThat(poll.isDone()).isFalse();
    network.heal();
    waitUntil(poll::isDone);
    assertThat(waitForFailure(consumer.pollPages())).isInstanceOf(ConsumerNotFoundException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void instanceThatMissesItsDropDoesNotRepeatCommittedRecords() {
    startCluster(1);
    commitRecords(openWriter(), 3);
    SimulatedConsumer first = openConsumer(startClient());
    waitForValue(first.commitPages(pollUntil(first, 3)));
    first.close();
    SimulatedClient client = startClient();
    Runnable allowListing =
        dropMessages(matchType(MessageType.LIST_METADATA_LOGS).and(matchSender(client)));
    SimulatedConsumer stale = openConsumer(client);
    dropMessages(matchType(MessageType.GET_CLUSTER_DELTA).and(matchSender(client)));
    waitForValue(startClient().dropConsumer(getFeed()));
    SimulatedConsumer successor = openConsumer(startClient());
    waitForValue(successor.commitPages(pollUntil(successor, 3)));

    allowListing.run();

    assertThat(waitForValue(stale.pollPages())).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void instanceWhoseDropIsUnconfirmedDoesNotRepeatCommittedRecords() {
    startCluster(1);
    commitRecords(openWriter(), 3);
    SimulatedConsumer first = openConsumer(startClient());
    waitForValue(first.commitPages(pollUntil(first, 3)));
    first.close();
    SimulatedClient client = startClient();
    Runnable allowListing =
        dropMessages(matchType(MessageType.LIST_METADATA_LOGS).and(matchSender(client)));
    SimulatedConsumer stale = openConsumer(client);
    Runnable allowConfirmation = dropMessages(matchCursorRequests().and(matchSender(client)));
    waitForValue(startClient().dropConsumer(getFeed()));
    SimulatedConsumer successor = openConsumer(startClient());
    waitForValue(successor.commitPages(pollUntil(successor, 3)));

    allowListing.run();

    assertThat(waitForValue(stale.pollPages())).isEmpty();
    allowConfirmation.run();
    runMillis(10_000);
    assertThat(waitForFailure(stale.pollPages())).isInstanceOf(ConsumerNotFoundException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void failedOpenCannotRegisterTheConsumerAfterALaterDrop() {
    startCluster(1);
    SimulatedClient client = startClient();
    HeldMessages requests =
        holdMessages(matchType(MessageType.CHANGE_CONSUMER).and(matchSender(client)));
    assertThat(waitForFailure(client.openConsumer(getFeed(), consumer -> {})))
        .isInstanceOf(UnavailableException.class);
    openConsumer(startClient()).close();
    waitForValue(startClient().dropConsumer(getFeed()));

    requests.release();
    runMillis(1000);

    assertThat(cluster.getState().consumers().registrations()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void findsNewLogsWithoutListingAgain() {
    startCluster(createSettings(1).withPartitionCount(4));
    SimulatedConsumer consumer = openConsumer(startClient());
    runMillis(1000);
    HeldMessages listings = recordMessages(matchType(MessageType.LIST_METADATA_LOGS));

    for (int count = 1; count <= 3; count++) {
      SimulatedWriter writer = openWriter();
      commitRecords(writer, 1);
      waitForValue(consumer.commitPages(pollUntil(consumer, count)));
      waitForValue(writer.deleteLog());
      runMillis(5000);
    }

    assertThat(listings.getCount()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void concurrentInstancesCommitWithOneRequestPerVoter() {
    startCluster(1);
    commitRecords(openWriter(), 3);
    List<SimulatedConsumer> instances =
        Stream.generate(() -> openConsumer(startClient())).limit(4).toList();
    List<List<LogPage>> pages = instances.stream().map(instance -> pollUntil(instance, 3)).toList();
    HeldMessages requests = recordMessages(matchCursorRequests().or(matchType(MessageType.SEAL)));

    IntStream.range(0, 4)
        .mapToObj(index -> instances.get(index).commitPages(pages.get(index)))
        .toList()
        .forEach(this::waitForValue);
    runMillis(1000);

    assertThat(requests.getCount()).isEqualTo(4 * 3);
  }

  @RepeatedTest(SEED_COUNT)
  void cursorSurvivesTheLossOfOneOfItsTwoCopies() {
    startCluster(1);
    commitRecords(openWriter(), 3);
    SimulatedClient client = startClient();
    SimulatedConsumer consumer = openConsumer(client);
    List<LogPage> pages = pollUntil(consumer, 3);
    suspendRepair();
    disconnect(client, ZONE_C);
    waitForValue(consumer.commitPages(pages));
    killClient(client);

    getVoter(ZONE_A).wipeDisk();
    getVoter(ZONE_A).start();
    runMillis(1000);
    waitUntil(cluster::hasAllVoters);
    getVoter(ZONE_B).losePower();

    assertThat(waitForValue(startClient().listConsumerCursors(getFeed())))
        .containsExactly(new ConsumerCursor("feed", "ledger", 3, 0, 3));
  }

  @RepeatedTest(SEED_COUNT)
  void closeFinishesPendingCommits() {
    startCluster(1);
    commitRecords(openWriter(), 3);
    SimulatedConsumer consumer = openConsumer(startClient());
    Operation<Integer> commit = consumer.commitPages(pollUntil(consumer, 3));

    consumer.close();

    waitForValue(commit);
    assertThat(waitForValue(startClient().listConsumerCursors(getFeed())))
        .containsExactly(new ConsumerCursor("feed", "ledger", 3, 0, 3));
  }
}
