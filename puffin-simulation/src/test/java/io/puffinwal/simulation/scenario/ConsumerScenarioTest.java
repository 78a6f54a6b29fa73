package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.ConsumerHistory;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedConsumer;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** R26: what owners retain for consumers, and when they release it. */
class ConsumerScenarioTest extends Scenario {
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
  void truncationDoesNotUseARegistryReadThatStartedBeforeIt() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 6);
    HeldMessages emptyRegistry =
        holdMessages(matchType(MessageType.REPLICA_PAGE).and(matchReceiver(writer.getClient())));
    writer.truncateLog(2);
    waitUntil(() -> emptyRegistry.getCount() == 3);
    openConsumer(startClient()).close();
    Operation<Long> truncation = writer.truncateLog(5);
    runMillis(60);
    emptyRegistry.release();
    waitForValue(truncation);
    runMillis(1000);

    SimulatedConsumer consumer = openConsumer(startClient());
    assertThat(listSequences(pollUntil(consumer, 6))).containsExactly(2L, 3L, 4L, 5L);
    consumer.close();
  }

  @RepeatedTest(SEED_COUNT)
  void truncationSucceedsWithoutTheRegistryAndReleasesLater() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitRecords(writer, 3).getFirst();
    Runnable heal = dropMessages(matchType(MessageType.LIST_METADATA_LOGS));
    waitForValue(writer.truncateLog(2));
    runMillis(15_000);
    assertThat(cluster.listNodes()).allMatch(node -> storesRecord(node, append));

    heal.run();
    waitUntilReleased(append);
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
    dropMessages(matchType(MessageType.GET_STATUS).and(matchSender(staleClient)));
    waitForValue(startClient().dropConsumer(getFeed()));
    openConsumer(startClient()).close();

    assertThat(waitForFailure(stale.commitPages(pages)))
        .isInstanceOf(ConsumerNotFoundException.class);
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
    dropMessages(matchType(MessageType.GET_STATUS).and(matchSender(client)));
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

  private ConsumerHistory getFeed() {
    return cluster.getOracle().getConsumer("feed", "ledger");
  }

  private SimulatedConsumer openConsumer(SimulatedClient client) {
    return waitForValue(client.openConsumer(getFeed(), consumer -> {}));
  }

  private List<LogPage> pollUntil(SimulatedConsumer consumer, long endSequence) {
    List<LogPage> pages = new ArrayList<>();
    while (consumer.getHistory().getNextSequence(log) < endSequence) {
      List<LogPage> polled = waitForValue(consumer.pollPages());
      assertThat(polled).isNotEmpty();
      pages.addAll(polled);
    }
    return pages;
  }

  private static List<Long> listSequences(List<LogPage> pages) {
    return pages.stream()
        .flatMap(page -> page.records().stream())
        .map(LogRecord::sequence)
        .toList();
  }

  private Throwable waitForFailure(Operation<?> operation) {
    waitUntil(operation::isDone);
    return operation.getFailure();
  }

  private void waitUntilReleased(AppendHistory append) {
    waitUntil(() -> cluster.listNodes().stream().noneMatch(node -> storesRecord(node, append)));
  }
}
