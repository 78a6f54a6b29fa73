package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.Network;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** A running consumer either receives every record or fails with the cause. */
@Tag("slow")
class ConsumerProgressScenarioTest extends DirectClientScenario {
  @RepeatedTest(SEED_COUNT)
  void findsALogAfterMoreInterruptedListingsThanQueryPermits() {
    startCluster(createSettings(1).withPartitionCount(16));
    SimulatedProcess process = startClient().getProcess();
    Runnable allowListings = dropMessages(matchType(MessageType.LIST_METADATA_LOGS));
    LogConsumer consumer = openFeed(connectClient(process));
    for (int round = 0; round < 100; round++) {
      String nodeHost = getVoter(round % 3).getHost().toString();
      network.resetConnections(
          connection ->
              connection.getProcess() == process && connection.getRemoteHost().equals(nodeHost));
      runMillis(300);
    }
    allowListings.run();

    appendToLogs(connectClient(), 1, 1);

    assertThat(pollSequence(consumer, 0, 1, TIMEOUT)).hasSize(1);
  }

  @RepeatedTest(SEED_COUNT)
  void findsItsFirstLogAfterTheNodesHaveClosedItsConnections() {
    startCluster(1);
    SimulatedProcess process = startClient().getProcess();
    LogConsumer consumer = openFeed(connectClient(process));
    runMillis(3_000);
    process.pause();
    runMillis(45_000);
    process.resume();

    appendToLogs(connectClient(), 1, 1);

    assertThat(pollSequence(consumer, 0, 1, TIMEOUT)).hasSize(1);
  }

  @RepeatedTest(SEED_COUNT)
  void ignoresTheFirstSequenceOfAnImportThatNeverCreatedItsLog() {
    startCluster(1);
    Runnable resumeRepair = suspendRepair();
    SimulatedClient importer = startClient();
    dropMessages(
        matchSender(importer)
            .and(matchType(MessageType.APPEND))
            .and(matchReceiverZones(ZONE_B, ZONE_C)));
    var _ =
        connectClient(
                importer.getProcess(),
                network.createEndpoint(importer.getProcess()),
                builder -> builder.setFirstSequences(Map.of("ledger/0", 1_000L)))
            .openWriter("ledger/0");
    runMillis(500);
    killClient(importer);
    SimulatedClient reader = startClient();
    Runnable reconnect = disconnect(reader, ZONE_C);
    LogConsumer consumer = openFeed(connectClient(reader.getProcess()));
    runMillis(2_000);

    SimulatedClient owner = startClient();
    disconnect(owner, ZONE_A);
    appendToLogs(connectClient(owner.getProcess()), 1, 1);
    reconnect.run();
    resumeRepair.run();

    assertThat(pollSequence(consumer, 0, 1, TIMEOUT)).hasSize(1);
  }

  @RepeatedTest(2)
  void commitSendsOneRequestToEachNode() {
    startCluster(createSettings(1).withPartitionCount(32));
    PuffinClient client = connectClient();
    LogConsumer consumer = openFeed(client);
    appendToLogs(client, 100, 1);
    List<LogPage> pages = pollSequence(consumer, 0, 100, TIMEOUT);
    HeldMessages requests = recordMessages(matchCursorRequests());

    waitForResult(consumer.commitPages(pages));
    runMillis(100);

    assertThat(requests.getCount()).isEqualTo(3);
    assertThat(waitForResult(client.listConsumerCursors("feed")))
        .hasSize(100)
        .allMatch(cursor -> cursor.sequence() == 1);
  }

  @RepeatedTest(SEED_COUNT)
  void failsWithoutLogsIfItLosesTheRightToReadItsPrefix() {
    checkRevocation(MessageType.Right.READ, "lacks the right READ for logPrefix=ledger/");
  }

  @RepeatedTest(SEED_COUNT)
  void failsWithoutLogsIfItLosesTheRightToConnect() {
    checkRevocation(MessageType.Right.CONNECT, "has no rights");
  }

  @RepeatedTest(SEED_COUNT)
  void failsWithTheLimitIfNoNodeAcceptsItsWatches() {
    startCluster(createSettings(1).withPartitionCount(12).withMaxRequestCount(64));
    PuffinClient client = connectClient();
    List<LogConsumer> consumers = IntStream.range(0, 14).mapToObj(_ -> openFeed(client)).toList();

    assertThatThrownBy(() -> pollSequence(consumers.getLast(), 0, 1, TIMEOUT))
        .hasCauseInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("nodeLimit=64");
    appendToLogs(connectClient(), 1, 1);
    assertThat(pollSequence(consumers.getFirst(), 0, 1, TIMEOUT)).hasSize(1);
  }

  @RepeatedTest(SEED_COUNT)
  void commitsAndFindsLogsAtTheSubscriptionLimit() {
    startCluster(createSettings(1).withMaxRequestCount(64));
    PuffinClient owner = connectClient();
    PuffinClient client = connectClient();
    appendToLogs(owner, 100, 1);
    LogConsumer consumer = openFeed(client);
    List<LogPage> pages = pollSequence(consumer, 0, 100, TIMEOUT);
    assertThat(pages).hasSize(100);
    runMillis(5_000);

    waitForResult(consumer.commitPages(pages));

    LogConsumer laterConsumer = waitForResult(client.openConsumer("cards", "cards/"));
    waitForResult(waitForResult(owner.openWriter("cards/0")).appendRecord(new byte[1]));
    assertThat(pollSequence(laterConsumer, 0, 1, TIMEOUT)).hasSize(1);
  }

  @RepeatedTest(SEED_COUNT)
  void namesTheProblemOfACommitThatTimesOut() {
    startCluster(1);
    appendToLogs(connectClient(), 1, 1);
    LogConsumer consumer = openFeed(connectClient());
    List<LogPage> pages = pollSequence(consumer, 0, 1, TIMEOUT);

    dropMessages(matchCursorRequests());

    assertThatThrownBy(() -> waitForResult(consumer.commitPages(pages)))
        .hasMessageContaining("request timed out");
  }

  @RepeatedTest(SEED_COUNT)
  void skipsDeletedSegmentsThatAnotherInstanceHasCommittedWithoutATimeout() {
    startCluster(1);
    int logCount = 10;
    PuffinClient owner = connectClient();
    LogConsumer active = openFeed(owner);
    appendToLogs(owner, logCount, 20_000);
    SimulatedProcess process = startClient().getProcess();
    LogConsumer paused =
        openFeed(
            connectClient(
                process,
                network.createEndpoint(process),
                builder -> builder.setReadAheadBytes(1024)));
    runMillis(1_000);
    waitForResult(active.commitPages(pollSequence(active, 0, logCount, TIMEOUT)));
    for (LogWriter successor : appendToLogs(owner, logCount, 1)) {
      waitForResult(successor.truncateLog(1));
    }
    runMillis(90_000);

    assertThat(pollSequence(paused, 1, logCount, Duration.ofSeconds(9))).hasSize(logCount);
  }

  @RepeatedTest(SEED_COUNT)
  void cancelsItsSubscriptionsAlthoughItsSendQueuesAreFull() {
    startCluster(1);
    appendToLogs(connectClient(), 1, 1);
    var isFull = new AtomicBoolean();
    SimulatedProcess process = startClient().getProcess();
    Network endpoint = network.createEndpoint(process);
    Network congestedEndpoint =
        (address, trafficClass, listener) ->
            simulateFullQueue(endpoint.connect(address, trafficClass, listener), isFull);
    LogConsumer consumer =
        openFeed(connectClient(process, congestedEndpoint, UnaryOperator.identity()));
    runMillis(1_000);
    pollSequence(consumer, 0, 1, TIMEOUT);
    runMillis(1_000);
    HeldMessages cancellations =
        recordMessages(matchType(MessageType.CANCEL).and(delivery -> delivery.sender() == process));

    isFull.set(true);
    consumer.close();
    runMillis(100);

    assertThat(cancellations.getCount()).as("watch, metadata log and segment").isEqualTo(3);
  }

  private void checkRevocation(MessageType.Right revokedRight, String expectedMessage) {
    startCluster(1);
    SimulatedProcess process = startClient().getProcess();
    LogConsumer consumer = openFeed(connectClient(process));
    runMillis(1_000);

    rights = (right, _) -> right != revokedRight;
    network.resetConnections(connection -> connection.getProcess() == process);

    assertThatThrownBy(() -> pollSequence(consumer, 0, 1, TIMEOUT))
        .hasCauseInstanceOf(RequestRefusedException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static Connection simulateFullQueue(Connection connection, AtomicBoolean isFull) {
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, method, arguments) ->
                isFull.get() && method.getName().equals("getQueuedBytes")
                    ? (Object) (1L << 30)
                    : method.invoke(connection, arguments));
  }
}
