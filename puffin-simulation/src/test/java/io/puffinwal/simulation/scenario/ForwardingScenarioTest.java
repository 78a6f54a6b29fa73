package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.internal.cluster.ForwardingSettings;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.SimulatedConnection;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Control calls through home nodes. */
@Tag("slow")
class ForwardingScenarioTest extends Scenario {
  private static final int LARGE_ZONE_NODE_COUNT = 8;

  @RepeatedTest(SEED_COUNT)
  void clientTakesOverLogsWhoseVotersItCannotHear() {
    startZones(2);
    List<LogHistory> logs = listLogs(20);
    openAll(startClient(), logs).forEach(writer -> commitRecords(writer, 1));
    SimulatedClient client = startClient();
    openAll(client, logs);
    Set<String> lostNodeIds = Set.of(getVoter(ZONE_B).getId(), getVoter(ZONE_C).getId());
    assertThat(logs).anyMatch(shard -> listVoterIds(shard).containsAll(lostNodeIds));

    dropInput(client, lostNodeIds);
    runMillis(2000);

    for (LogHistory shard : logs) {
      assertThat(measureDuration(() -> commitRecords(waitForValue(client.openWriter(shard, 0)), 1)))
          .isLessThan(Duration.ofSeconds(3));
    }
  }

  /** The first log's partition becomes the preferred one, but the segment must not go there. */
  @RepeatedTest(SEED_COUNT)
  void newClientAppendsToALogWhoseVotersItCannotHear() {
    startZones(LARGE_ZONE_NODE_COUNT);
    SimulatedClient client = startClient();
    dropInput(client, Set.copyOf(listVoterIds(log)));

    commitRecords(waitForValue(client.openWriter(log, 0)), 1);
  }

  @RepeatedTest(SEED_COUNT)
  void writerKeepsNineConnections() {
    startZones(LARGE_ZONE_NODE_COUNT);
    List<SimulatedClient> clients = IntStream.range(0, 8).mapToObj(_ -> startClient()).toList();
    List<LogHistory> logs = listLogs(30 * clients.size());
    for (int index = 0; index < clients.size(); index++) {
      openAll(clients.get(index), logs.subList(30 * index, 30 * (index + 1)));
    }

    // Writers move apart, and their idle logs follow.
    runMillis(55_000);

    assertThat(clients).anyMatch(client -> client.getMetrics().rollCount() > 0);
    assertThat(clients).allSatisfy(client -> assertThat(listConnections(client)).hasSize(9));
  }

  @RepeatedTest(SEED_COUNT)
  void spareAnswersWhileTheHomeNodeIsPausedAndAZoneIsDown() {
    startZones(LARGE_ZONE_NODE_COUNT);
    SimulatedClient client = startClient();
    openAll(client, listLogs(1));
    isolateZone(ZONE_C);
    runMillis(3000);
    String homeId = findForwarder(client, ZONE_B).name();
    LogHistory shard =
        listLogs(64).stream()
            .filter(each -> !listVoterIds(each).contains(homeId))
            .filter(each -> !isConnected(client, listVoterIds(each).get(ZONE_B)))
            .findFirst()
            .orElseThrow();

    cluster.getNode(homeId).getProcess().pause();

    // A retry would follow the request's timeout of 400 ms.
    assertThat(measureDuration(() -> waitForValue(client.openWriter(shard, 0))))
        .isLessThan(Duration.ofMillis(200));
  }

  @RepeatedTest(SEED_COUNT)
  void clientCallsDirectlyIfNoForwarderReachesTheNode() {
    startZones(LARGE_ZONE_NODE_COUNT);
    network.addPartition(
        (source, destination) ->
            source.isStorageNode()
                && destination.isStorageNode()
                && source.zoneIndex() == destination.zoneIndex());

    openAll(startClient(), listLogs(20)).forEach(writer -> commitRecords(writer, 1));

    assertThat(countPath(RarePath.FORWARDER_LACKS_LINK)).isPositive();
  }

  /** R29. */
  @RepeatedTest(SEED_COUNT)
  void writerForwardsNothingOnAnUnconfirmedConnection() {
    startZones(LARGE_ZONE_NODE_COUNT);
    SimulatedClient client = startClient();
    List<SimulatedWriter> writers = openAll(client, listLogs(20));
    runMillis(500);
    Runnable answerPings =
        dropMessages(
            matchSender(client)
                .and(matchType(MessageType.PING))
                .and(delivery -> delivery.requestId() != 0));
    network.resetConnections(
        connection ->
            connection.getProcess() == client.getProcess()
                && connection.getTrafficClass() == TrafficClass.CONTROL);
    runMillis(1000);
    HeldMessages entries = recordMessages(matchType(MessageType.APPEND).and(matchSender(client)));

    writers.forEach(writer -> writer.rollSegment(0));
    runMillis(2000);

    assertThat(listConnections(client)).hasSizeGreaterThanOrEqualTo(9);
    assertThat(entries.getCount()).isZero();
    answerPings.run();
    writers.forEach(writer -> commitRecords(writer, 1));
  }

  @RepeatedTest(SEED_COUNT)
  void idleConnectionsCloseButThoseOfTailsAndOpenSegmentsStay() {
    startZones(LARGE_ZONE_NODE_COUNT);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 3);
    SimulatedClient reader = startClient();
    RecordStream tail = reader.tailRecords(log, 0);
    waitUntil(() -> tail.getNextSequence() == 3);
    // The tail subscribes after it has read those.
    runMillis(500);
    assertThat(listConnections(reader)).anyMatch(end -> end.getTrafficClass() == TrafficClass.BULK);
    HeldMessages handshakes =
        recordMessages(
            matchType(MessageType.HELLO)
                .and(delivery -> delivery.connection().getTrafficClass() != TrafficClass.BULK)
                .and(matchSender(reader).or(matchSender(writer.getClient()))));

    runMillis(30_000);

    assertThat(listConnections(reader))
        .noneMatch(end -> end.getTrafficClass() == TrafficClass.BULK);
    commitRecords(writer, 1);
    waitUntil(() -> tail.getNextSequence() == 4);
    assertThat(handshakes.getCount()).isZero();
  }

  @RepeatedTest(1)
  void defaultClientForwardsToAZoneOfSeventeenNodes() {
    expectsProgress = false;
    startZones(17);
    SimulatedClient client = super.startClient();

    openAll(client, listLogs(40));

    assertThat(listConnections(client)).hasSizeLessThanOrEqualTo(15);
  }

  @RepeatedTest(2)
  void clusterAtLevel5DoesNotForward() {
    cluster =
        new SimulatedCluster(
            scheduler,
            createSettings(LARGE_ZONE_NODE_COUNT).withPartitionCount(32),
            NodeOverrides.NONE,
            new Installations(new RandomSource(0), /* oldFraction= */ 1, Duration.ZERO));
    network = cluster.getNetwork();
    waitUntil(cluster::hasAllVoters);
    HeldMessages forwards = recordMessages(matchType(MessageType.FORWARD));
    SimulatedClient client = startClient();

    openAll(client, listLogs(64)).forEach(writer -> commitRecords(writer, 1));
    runMillis(15_000);

    assertThat(forwards.getCount()).isZero();
    assertThat(listConnections(client)).hasSizeGreaterThan(20);
  }

  /** By default a zone must have more nodes to count as large. */
  @Override
  SimulatedClient startClient() {
    ForwardingSettings defaults = ForwardingSettings.DEFAULT;
    return cluster.startClient(
        ZONE_A,
        builder ->
            builder.setForwarding(
                LARGE_ZONE_NODE_COUNT - 1, defaults.homeNodeCount(), defaults.idleTimeout()));
  }

  private void startZones(int nodesPerZone) {
    startCluster(createSettings(nodesPerZone).withPartitionCount(32));
  }

  private List<LogHistory> listLogs(int logCount) {
    return IntStream.range(0, logCount)
        .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
        .toList();
  }

  private List<String> listVoterIds(LogHistory shard) {
    int partition = cluster.getState().getMetadataLogId(LogName.of(shard.getName())).partition();
    return cluster.getState().getMembership(partition).members().stream()
        .map(Member::nodeId)
        .toList();
  }

  private void dropInput(SimulatedClient client, Set<String> nodeIds) {
    network.addPartition(
        (source, destination) ->
            destination.equals(client.getProcess().getHost()) && nodeIds.contains(source.name()));
  }

  /** Returns the node that forwards the client's calls to the zone. */
  private Host findForwarder(SimulatedClient client, int zoneIndex) {
    Set<Host> forwarders = new HashSet<>();
    Predicate<Delivery> isForward =
        matchType(MessageType.FORWARD).and(matchSender(client)).and(matchReceiverZones(zoneIndex));
    Runnable stopObserving =
        dropMessages(
            delivery -> {
              if (isForward.test(delivery)) {
                forwarders.add(delivery.receiver().getHost());
              }
              return false;
            });
    listLogs(16).forEach(shard -> waitForValue(client.openWriter(shard, 0)));
    stopObserving.run();
    assertThat(forwarders).hasSize(1);
    return forwarders.iterator().next();
  }

  private boolean isConnected(SimulatedClient client, String nodeId) {
    return listConnections(client).stream()
        .anyMatch(end -> end.getPeerProcess().getHost().name().equals(nodeId));
  }

  private List<SimulatedConnection> listConnections(SimulatedClient client) {
    return network.listConnections(client.getProcess());
  }
}
