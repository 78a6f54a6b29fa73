package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogPage;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.ChangeConsumer;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ReplicaPage;
import io.puffinwal.protocol.message.ReplicaSummary;
import io.puffinwal.protocol.message.Synchronize;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.ConsumerHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedConsumer;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** Cursors count against the replica limit and the size of a page. */
class CursorLimitScenarioTest extends ConsumerScenario {
  private static final int LOG_COUNT = 24;

  /** The logs use about 73% of it, and each consumer's cursors 0.7%. */
  private static final int MAX_REPLICA_COUNT = 68;

  /** Their cursors exceed the cursors' own quarter and the rest below 7/8 of the limit. */
  private static final int CONSUMER_COUNT = 64;

  @RepeatedTest(2)
  void nodesRefuseFurtherCursorsAndConsumersUntilADrop() {
    startCluster(createLargeSettings(1).withMaxReplicaCount(MAX_REPLICA_COUNT));
    SimulatedClient client = startClient();
    List<SimulatedWriter> writers = openAll(client, listLogs(LOG_COUNT));
    writers.forEach(writer -> commitRecords(writer, 1));
    List<SimulatedConsumer> consumers = new ArrayList<>();
    for (int index = 0; index < CONSUMER_COUNT; index++) {
      consumers.add(waitForValue(client.openConsumer(getConsumer(index), _ -> {})));
    }

    List<Operation<Integer>> commits = new ArrayList<>();
    for (SimulatedConsumer consumer : consumers) {
      commits.add(commitAllLogs(consumer));
      runMillis(100);
    }
    List<Throwable> failures = commits.stream().map(this::waitForFailure).toList();

    assertThat(failures.getFirst()).isNull();
    assertThat(failures.getLast())
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("Too many cursors");
    assertThat(getVoter(ZONE_A).getGauges().replicaLimitUsedRatio()).isBetween(0.875, 0.9);
    assertThat(sendRequest(new ChangeConsumer(ChangeConsumer.Operation.OPEN, 0, 5, 0, "x", "", 0)))
        .isInstanceOfSatisfying(
            Failure.class,
            failure -> assertThat(failure.description()).contains("Too many consumers"));
    writers.forEach(writer -> commitRecords(writer, 1));
    waitForValue(commitAllLogs(consumers.getFirst()));

    consumers.forEach(SimulatedConsumer::close);
    IntStream.range(0, CONSUMER_COUNT)
        .forEach(index -> waitForValue(client.dropConsumer(getConsumer(index))));

    waitUntil(
        () ->
            cluster.listNodes().stream()
                .allMatch(node -> node.getGauges().replicaLimitUsedRatio() < 0.75));
    waitForValue(commitAllLogs(openConsumer(client)));
    // The final check would register all consumers again, which exceeds the replica limit.
    expectsProgress = false;
  }

  @RepeatedTest(2)
  void refusedFirstCursorDelaysNoCommitInAnotherLog() {
    startCluster(createLargeSettings(1).withMaxReplicaCount(MAX_REPLICA_COUNT));
    SimulatedClient client = startClient();
    List<SimulatedWriter> writers = openAll(client, listLogs(LOG_COUNT));
    writers.subList(0, 2).forEach(writer -> commitRecords(writer, 1));
    SimulatedConsumer previousConsumer = openConsumer(client);
    waitForValue(commitNextRecords(previousConsumer, 2));
    previousConsumer.close();
    SimulatedConsumer consumer = openConsumer(client);
    commitRecords(writers.get(2), 1);
    waitForValue(commitNextRecords(consumer, 1));
    commitRecords(writers.getLast(), 1);
    storeUnregisteredCursors(140);
    assertThat(waitForFailure(commitNextRecords(consumer, 1)))
        .hasMessageContaining("Too many cursors");

    // One log has the cursor of the previous instance, and the other one of this instance.
    List.of(writers.get(0), writers.get(2)).forEach(writer -> commitRecords(writer, 1));

    assertThat(waitForFailure(commitNextRecords(consumer, 2))).isNull();
    // The final check would commit the refused cursor.
    expectsProgress = false;
  }

  @RepeatedTest(2)
  void commitsOfOneFlushReportTheirOwnOutcomes() {
    startCluster(createLargeSettings(1).withMaxReplicaCount(MAX_REPLICA_COUNT));
    SimulatedClient client = startClient();
    List<SimulatedWriter> writers = openAll(client, listLogs(LOG_COUNT));
    SimulatedConsumer consumer = openConsumer(client);
    commitRecords(writers.getFirst(), 1);
    waitForValue(commitNextRecords(consumer, 1));
    commitRecords(writers.getFirst(), 1);
    List<LogPage> storedPages = waitForValue(consumer.pollPages());
    commitRecords(writers.getLast(), 1);
    List<LogPage> refusedPages = waitForValue(consumer.pollPages());
    storeUnregisteredCursors(140);

    // The first commit flushes at once, and the other two wait for the next flush.
    consumer.commitPages(storedPages);
    var refusedCommit = consumer.commitPages(refusedPages);
    var storedCommit = consumer.commitPages(storedPages);

    assertThat(waitForFailure(refusedCommit)).hasMessageContaining("Too many cursors");
    assertThat(waitForFailure(storedCommit)).isNull();
    // The final check would commit the refused cursor.
    expectsProgress = false;
  }

  @RepeatedTest(2)
  void consumerWithoutCursorsReleasesTheSegmentsThatFillTheLimit() {
    startCluster(createLargeSettings(1).withMaxReplicaCount(112));
    SimulatedClient client = startClient();
    SimulatedConsumer stoppedConsumer = openConsumer(client);
    List<SimulatedWriter> writers = openAll(client, listLogs(LOG_COUNT));
    writers.forEach(writer -> commitRecords(writer, 1));
    for (int round = 0; round < 2; round++) {
      writers = openAll(client, listLogs(LOG_COUNT));
      for (SimulatedWriter writer : writers) {
        commitRecords(writer, 1);
        waitForValue(writer.truncateLog(writer.getCommittedEndSequence()));
      }
    }
    storeUnregisteredCursors(60);
    assertThat(getVoter(ZONE_A).getGauges().replicaLimitUsedRatio()).isGreaterThan(7.0 / 8);

    waitForValue(commitAllLogs(stoppedConsumer));

    waitUntil(() -> getVoter(ZONE_A).getGauges().replicaLimitUsedRatio() < 0.75);
  }

  @RepeatedTest(2)
  void cursorsWithinTheirBudgetStopNoTakeoverAppendOrNewLog() {
    startCluster(createLargeSettings(1).withMaxReplicaCount(60));
    SimulatedClient client = startClient();
    openAll(client, listLogs(LOG_COUNT)).forEach(writer -> commitRecords(writer, 1));
    double usedRatio = getVoter(ZONE_A).getGauges().replicaLimitUsedRatio();

    storeUnregisteredCursors(29);

    openAll(client, listLogs(1)).forEach(writer -> commitRecords(writer, 1));
    commitRecords(openWriter(), 1);
    assertThat(usedRatio).isGreaterThan(0.8);
    // The final check would add a segment to every log, which exceeds the replica limit.
    expectsProgress = false;
  }

  @RepeatedTest(SEED_COUNT)
  void votersRemoveADroppedCursorThatAPeerSends() {
    startCluster(1);
    commitAndDropConsumer();
    waitUntil(() -> cluster.listNodes().stream().noneMatch(this::storesDroppedCursor));
    runMillis(10_000);
    Cursors cursors = Cursors.of(cluster.getState().consumers().getLastDroppedId(), 1);
    QuorumLogId id = cluster.getState().getMetadataLogId(LogName.of(log.getName()));

    sendRequest(
        new Synchronize(
            0, 0, List.of(new ReplicaSummary(id, ReplicaState.EMPTY.withCursors(cursors)))));

    assertThat(cluster.listNodes()).noneMatch(this::storesDroppedCursor);
  }

  @RepeatedTest(1)
  void pagesOfSynchronizationsListingsAndJoinsCountTheCursors() {
    startCluster(createLargeSettings(1));
    List<LogHistory> logs = listLogs(100);
    openAll(startClient(), logs);
    runMillis(1000);
    List<Integer> pageSizesBytes = new ArrayList<>();
    dropMessages(
        delivery -> {
          if (delivery.message() instanceof Synchronize
              || delivery.message() instanceof ReplicaPage) {
            pageSizesBytes.add(delivery.frameBytes());
          }
          return false;
        });
    Cursors cursors =
        IntStream.rangeClosed(1, 2000)
            .mapToObj(consumerId -> Cursors.of(consumerId, 1L << 50))
            .reduce(Cursors::mergeWith)
            .orElseThrow();

    Runnable resumeRepair = suspendSynchronization();
    for (LogHistory target : logs) {
      QuorumLogId id = cluster.getState().getMetadataLogId(LogName.of(target.getName()));
      sendRequest(
          new Synchronize(
              0, 0, List.of(new ReplicaSummary(id, ReplicaState.EMPTY.withCursors(cursors)))));
    }
    resumeRepair.run();
    waitUntil(() -> countLogsWithCursors(getVoter(ZONE_B)) == logs.size());
    assertThat(waitForValue(startClient().listLogs())).hasSize(logs.size());
    getVoter(ZONE_C).crash();
    getVoter(ZONE_C).start();
    runMillis(3000);
    waitUntil(cluster::hasAllVoters);

    assertThat(pageSizesBytes).isNotEmpty().allMatch(sizeBytes -> sizeBytes < 5 << 18);
  }

  /** Bypasses the limit, as a peer with a larger heap does. */
  private void storeUnregisteredCursors(int cursorCountPerLog) {
    Cursors cursors =
        IntStream.rangeClosed(1, cursorCountPerLog)
            .mapToObj(consumerId -> Cursors.of(consumerId, 1))
            .reduce(Cursors::mergeWith)
            .orElseThrow();
    for (LogHistory target : listLogs(LOG_COUNT)) {
      QuorumLogId id = cluster.getState().getMetadataLogId(LogName.of(target.getName()));
      sendRequest(
          new Synchronize(
              0, 0, List.of(new ReplicaSummary(id, ReplicaState.EMPTY.withCursors(cursors)))));
    }
    waitUntil(
        () ->
            cluster.listNodes().stream().allMatch(node -> countLogsWithCursors(node) == LOG_COUNT));
  }

  private void commitAndDropConsumer() {
    commitRecords(openWriter(), 1);
    SimulatedConsumer consumer = openConsumer(startClient());
    waitForValue(consumer.commitPages(pollUntil(consumer, 1)));
    consumer.close();
    waitForValue(startClient().dropConsumer(getFeed()));
  }

  private boolean storesDroppedCursor(SimulatedNode node) {
    List<Long> droppedIds = cluster.getState().consumers().droppedIds();
    return node.getStore().listLogs().stream()
        .anyMatch(stored -> stored.getState().cursors().getPosition(droppedIds).sequence() > 0);
  }

  private Runnable suspendSynchronization() {
    return dropMessages(
        delivery ->
            delivery.message() instanceof Synchronize
                && delivery.sender().getHost().isStorageNode());
  }

  private static long countLogsWithCursors(SimulatedNode node) {
    return node.getStore().listLogs().stream()
        .filter(stored -> !stored.getState().cursors().isEmpty())
        .count();
  }

  private ConsumerHistory getConsumer(int index) {
    return cluster.getOracle().getConsumer("feed" + index, "ledger");
  }

  private List<LogHistory> listLogs(int logCount) {
    return IntStream.range(0, logCount)
        .mapToObj(index -> cluster.getOracle().getLog("ledger" + index))
        .toList();
  }

  private Operation<Integer> commitAllLogs(SimulatedConsumer consumer) {
    List<LogPage> pages = new ArrayList<>();
    while (listLogs(LOG_COUNT).stream()
        .anyMatch(
            target ->
                consumer.getHistory().getNextSequence(target) < target.getBounds().endSequence())) {
      pages.addAll(waitForValue(consumer.pollPages()));
    }
    return consumer.commitPages(pages);
  }

  private Message sendRequest(Message request) {
    SimulatedProcess process = cluster.createProcess(new Host("sender", ZONE_A, false));
    NodePool nodes =
        new NodePool(
            process, network.createEndpoint(process), cluster.getState(), new ChannelListener() {});
    List<Message> responses = new ArrayList<>();
    nodes
        .getChannel(getMember(ZONE_A).nodeId(), TrafficClass.CONTROL)
        .request(request, TIMEOUT, responses::add);
    waitUntil(() -> !responses.isEmpty());
    nodes.close();
    return responses.getFirst();
  }
}
