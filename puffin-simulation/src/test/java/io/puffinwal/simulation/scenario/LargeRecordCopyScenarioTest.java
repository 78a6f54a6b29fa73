package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.RangeCollector;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.session.SessionLimits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.SimulatedConnection;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Joins, relays and repair copy large records within a node's memory, however slow the link is. */
@Tag("slow")
class LargeRecordCopyScenarioTest extends Scenario {
  private static final int LOG_COUNT = 16;
  private static final long MAX_PARTIAL_TAIL_COUNT =
      SessionLimits.EMBEDDED.bufferBytes() / 2 / RangeCollector.MAX_RANGE_BYTES;

  @RepeatedTest(1)
  void joinCollectsOnlyTheTailsThatFitItsMemory() {
    List<AppendHistory> tailEnds = leaveTailsInZoneA();
    LongSummaryStatistics partialCounts = countPartialTails(tailEnds);

    restartZonesBAndC();
    waitUntilStoredInZoneB(tailEnds);

    assertThat(partialCounts.getMax()).isBetween(1L, MAX_PARTIAL_TAIL_COUNT);
  }

  @RepeatedTest(1)
  void relaysCollectOnlyTheTailsThatFitTheMemory() {
    List<AppendHistory> tailEnds = leaveTailsInZoneA();
    LongSummaryStatistics partialCounts = countPartialTails(tailEnds);

    network.heal();
    waitUntilStoredInZoneB(tailEnds);

    assertThat(partialCounts.getMax()).isBetween(1L, MAX_PARTIAL_TAIL_COUNT);
  }

  @RepeatedTest(1)
  void joinCopiesTailsWhoseReadsQueueForLongerThanTheirTimeout() {
    List<AppendHistory> tailEnds = leaveTailsInZoneA();
    ArrayDeque<Runnable> queuedResponses = new ArrayDeque<>();
    dropMessages(
        matchType(MessageType.RECORDS)
            .and(matchReceiverZones(ZONE_B))
            .and(delivery -> queuedResponses.add(delivery.captureReplay())));
    dropMessages(matchType(MessageType.RECORDS).and(matchReceiverZones(ZONE_C)));

    restartZonesBAndC();
    for (int count = 0; count < 8 * LOG_COUNT; count++) {
      scheduler.runFor(NodePool.PEER_REQUEST_TIMEOUT.dividedBy(LOG_COUNT / 2));
      if (!queuedResponses.isEmpty()) {
        queuedResponses.remove().run();
      }
    }

    assertThat(tailEnds).allMatch(append -> storesRecord(getVoter(ZONE_B), append));
  }

  @RepeatedTest(1)
  void repairRetainsOnlyTheResponsesThatFitItsMemory() {
    startCluster(createLargeSettings(1));
    List<SimulatedWriter> writers = openLogs(startClient());
    SimulatedNode returningNode = getVoter(ZONE_B);
    returningNode.crash();
    List<AppendHistory> appends = appendToEach(writers, Limits.MAX_RECORD_BYTES);
    waitUntil(() -> appends.stream().allMatch(AppendHistory::isAcknowledged));
    runMillis(1_000);
    List<RecordBatch> responses = new ArrayList<>();
    LongSummaryStatistics retainedBytes = new LongSummaryStatistics();
    network.addObserver(
        new SimulatedNetwork.Observer() {
          @Override
          public void observeHandled(Delivery delivery) {
            if (delivery.message() instanceof Records response) {
              responses.add(response.records());
              responses.removeIf(records -> records.data().refCnt() <= 1);
              retainedBytes.accept(responses.stream().mapToLong(RecordBatch::getSizeBytes).sum());
            }
          }
        });

    returningNode.setDiskLatency(Duration.ofMillis(20));
    returningNode.start();
    waitUntilStoredInZoneB(appends);

    assertThat(retainedBytes.getMax()).isBetween(1L, 2L * Read.WINDOW_BYTES);
  }

  /** Returns the last record of each log's tail, which takes two reads. Relays are suspended. */
  private List<AppendHistory> leaveTailsInZoneA() {
    startCluster(createLargeSettings(1));
    SimulatedClient client = startClient();
    List<SimulatedWriter> writers = openLogs(client);
    suspendRepair();
    disconnect(client, ZONE_B, ZONE_C);
    appendToEach(writers, 600_000);
    List<AppendHistory> tailEnds = appendToEach(writers, 600_000);
    waitUntil(() -> tailEnds.stream().allMatch(append -> storesRecord(getVoter(ZONE_A), append)));
    runMillis(100);
    killClient(client);
    return tailEnds;
  }

  private List<SimulatedWriter> openLogs(SimulatedClient client) {
    return openAll(
        client,
        IntStream.range(0, LOG_COUNT)
            .mapToObj(index -> cluster.getOracle().getLog("shard-" + index))
            .toList());
  }

  private static List<AppendHistory> appendToEach(List<SimulatedWriter> writers, int sizeBytes) {
    return writers.stream()
        .map(writer -> Objects.requireNonNull(writer.appendRecord(sizeBytes)))
        .toList();
  }

  private void restartZonesBAndC() {
    List<SimulatedNode> nodes = List.of(getVoter(ZONE_B), getVoter(ZONE_C));
    nodes.forEach(SimulatedNode::crash);
    nodes.forEach(SimulatedNode::start);
  }

  private void waitUntilStoredInZoneB(List<AppendHistory> appends) {
    waitUntil(() -> appends.stream().allMatch(append -> storesRecord(getVoter(ZONE_B), append)));
  }

  /** Samples the number of tails of which zone B holds the first record in memory. */
  private LongSummaryStatistics countPartialTails(List<AppendHistory> tailEnds) {
    SimulatedNode node = getVoter(ZONE_B);
    Set<AppendHistory> partialTails = new HashSet<>();
    LongSummaryStatistics counts = new LongSummaryStatistics();
    network.addObserver(
        new SimulatedNetwork.Observer() {
          @Override
          public void observeSend(SimulatedConnection connection, long requestId, Message message) {
            if (connection.getProcess().getHost().equals(node.getHost())
                && message instanceof Read read
                && read.startIndexInclusive() > 0) {
              tailEnds.stream()
                  .filter(append -> read.id().equals(append.getSegmentId()))
                  .forEach(partialTails::add);
              partialTails.removeIf(append -> storesRecord(node, append));
              counts.accept(partialTails.size());
            }
          }
        });
    return counts;
  }
}
