package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.GetReleaseLimits;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Messages and connections that must not grow with the number of nodes or logs. */
@Tag("slow")
class MessageCountScenarioTest extends ConsumerScenario {
  @RepeatedTest(2)
  void idleNodesPingOnlyThePeersOfTheirPartitions() {
    startLargeCluster(8, 8);
    openAll(startClient(), listLogs(64));
    runMillis(20_000);

    List<Delivery> pings =
        collectDeliveries(
            matchType(MessageType.PING)
                .and(MessageCountScenarioTest::isFromNode)
                .and(delivery -> !sharesPartition(delivery)));
    List<Delivery> probes = collectDeliveries(matchType(MessageType.PROBE_NODE));
    runMillis(10_000);

    // The controller's frequent probes cause pings of their own.
    probes.forEach(probe -> pings.removeIf(ping -> ping.connection() == probe.connection()));
    long connectionCount = pings.stream().map(Delivery::connection).distinct().count();
    assertThat(connectionCount).isPositive();
    // The keepalive has a period of 5 s.
    assertThat((long) pings.size()).isLessThanOrEqualTo(3 * connectionCount);
  }

  @RepeatedTest(2)
  void nodesRarelyQueryTheMetadataLogsOfOpenSegments() {
    startLargeCluster(1, 1);
    openAll(startClient(), listLogs(8)).forEach(writer -> commitRecords(writer, 1));
    // The writer has renewed its leases by then.
    runMillis(25_000);

    List<Delivery> queries =
        collectDeliveries(matchMetadataQueries().and(MessageCountScenarioTest::isFromNode));
    runMillis(32_000);

    // Each of three nodes checks eight logs in two of its 32 cycles.
    assertThat(queries).isNotEmpty().hasSizeLessThanOrEqualTo(3 * 8 * 3);
  }

  @RepeatedTest(2)
  void tailRenewsItsGenerationWithoutAQueryOfTheSegment() {
    startLargeCluster(1, 1);
    SimulatedWriter writer = openWriter();
    SimulatedClient reader = startClient();
    RecordStream tail = reader.tailRecords(log, 0);
    runMillis(1000);

    List<Delivery> queries =
        collectDeliveries(matchType(MessageType.GET_STATUS).and(matchSender(reader)));
    for (int count = 0; count < 200; count++) {
      commitRecords(writer, 1);
      runMillis(200);
    }

    assertThat(tail.getNextSequence()).isEqualTo(200);
    assertThat(queries).isNotEmpty().noneMatch(Delivery::isSegmentRequest);
  }

  @RepeatedTest(2)
  void nodesAskTheirOwnZoneForCursorsAtAnIntervalThatGrowsWithIt() {
    startLargeCluster(20, 40);
    openConsumer(startClient()).close();
    List<SimulatedWriter> writers = openAll(startClient(), listLogs(32));
    writers.forEach(each -> commitRecords(each, 1));
    runMillis(5000);

    List<Delivery> requests =
        collectDeliveries(
            delivery ->
                delivery.message() instanceof GetReleaseLimits request
                    && !request.segmentIds().isEmpty());
    writers.forEach(each -> each.truncateLog(1));
    runMillis(10_000);

    // Each of three nodes holds the segments, and asks at most 20 nodes every 200 ms.
    assertThat(requests).isNotEmpty().hasSizeLessThanOrEqualTo(3 * 20 * 50);
    assertThat(requests.stream().filter(MessageCountScenarioTest::isWithinZone).count())
        .isGreaterThan(requests.size() * 2L / 3);
  }

  /** The nodes' first answers on append connections take 450 ms, as for a starved process. */
  @RepeatedTest(SEED_COUNT)
  void writerKeepsItsPartitionDuringSlowFirstHandshakes() {
    startLargeCluster(3, 64);
    SimulatedClient client = startClient();
    Predicate<Delivery> isAppendAnswer =
        matchReceiver(client)
            .and(delivery -> delivery.connection().getTrafficClass() == TrafficClass.APPEND);
    HeldMessages answers = holdMessages(isAppendAnswer);
    List<Operation<SimulatedWriter>> opens = new ArrayList<>();
    for (LogHistory shard : listLogs(45)) {
      opens.add(client.openWriter(shard, 0));
      runMillis(10);
    }

    answers.release();
    List<Delivery> acknowledgements =
        collectDeliveries(isAppendAnswer.and(matchType(MessageType.APPEND_RESPONSE)));
    opens.forEach(open -> commitRecords(waitForValue(open), 1));

    assertThat(acknowledgements.stream().map(Delivery::sender).distinct()).hasSize(3);
  }

  private void startLargeCluster(int nodesPerZone, int partitionCount) {
    expectsProgress = false;
    startCluster(createSettings(nodesPerZone).withPartitionCount(partitionCount));
  }

  private List<LogHistory> listLogs(int logCount) {
    return IntStream.range(0, logCount)
        .mapToObj(index -> cluster.getOracle().getLog("ledger" + index))
        .toList();
  }

  /** Returns a list that receives every later delivery that matches {@code filter}. */
  private List<Delivery> collectDeliveries(Predicate<Delivery> filter) {
    List<Delivery> deliveries = new ArrayList<>();
    dropMessages(delivery -> filter.test(delivery) && !deliveries.add(delivery));
    return deliveries;
  }

  private boolean sharesPartition(Delivery delivery) {
    return cluster.getState().partitions().stream()
        .anyMatch(
            membership ->
                membership.involvesNode(delivery.sender().getHost().name())
                    && membership.involvesNode(delivery.receiver().getHost().name()));
  }

  private static Predicate<Delivery> matchMetadataQueries() {
    return delivery -> delivery.message() instanceof GetStatus query && query.id().isMetadataLog();
  }

  private static boolean isFromNode(Delivery delivery) {
    return delivery.sender().getHost().isStorageNode();
  }

  private static boolean isWithinZone(Delivery delivery) {
    return delivery.sender().getHost().zoneIndex() == delivery.receiver().getHost().zoneIndex();
  }
}
