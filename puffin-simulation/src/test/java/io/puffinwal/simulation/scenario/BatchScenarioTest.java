package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedStandby;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** R30: batches that exceed a frame, a chunk and a page take each path that moves a position. */
class BatchScenarioTest extends Scenario {
  private static final List<Integer> LARGE_BATCH = Collections.nCopies(30, 50_000);

  private SimulatedWriter writer;

  @RepeatedTest(2)
  void markerCopiesABatchThatOnlyOneZoneHas() {
    startWriter();
    suspendRepair();
    List<AppendHistory> batch = sendBatchToZoneA();
    SimulatedClient successor = startClient();
    dropMessages(matchSender(successor).and(matchReceiverZones(ZONE_C)));

    assertThat(waitForValue(successor.openWriter(log, 0)).getSettledEndSequence()).isEqualTo(32);
    assertOutcome(batch, AppendOutcome.COMMITTED);
    assertThat(replayLog()).isEqualTo(32);
  }

  @RepeatedTest(2)
  void markerDiscardsABatchThatItsQuorumLacks() {
    startWriter();
    suspendRepair();
    List<AppendHistory> batch = sendBatchToZoneA();
    SimulatedClient successor = startClient();
    disconnect(successor, ZONE_A);

    assertThat(waitForValue(successor.openWriter(log, 0)).getSettledEndSequence()).isEqualTo(2);
    assertOutcome(batch, AppendOutcome.ABSENT);
  }

  @RepeatedTest(2)
  void relayCompletesABatchForATail() {
    startWriter();
    RecordStream tail = startClient().tailRecords(log, 0);
    sendBatchToZoneA();

    waitUntil(() -> tail.getNextSequence() == 32);
  }

  @RepeatedTest(2)
  void joinCopiesAnUncommittedBatch() {
    startWriter();
    suspendRepair();
    List<AppendHistory> batch = sendBatchToZoneA();
    SimulatedNode node = getVoter(ZONE_B);

    node.crash();
    node.start();

    waitUntil(() -> node.isUp() && cluster.hasAllVoters() && storesRecord(node, batch.getLast()));
  }

  @RepeatedTest(2)
  void restartRecoversAllChunksOfAnUncommittedBatch() {
    startWriter();
    suspendRepair();
    List<AppendHistory> batch = sendBatchToZoneA();
    SimulatedNode node = getVoter(ZONE_A);

    node.losePower();
    node.start();
    waitUntil(node::isUp);
    runMillis(1000);

    assertThat(findReplica(node, batch.getLast()).getState().position().end()).isIn(2L, 32L);
  }

  @RepeatedTest(2)
  void laggingVoterSkipsAndRepairsBatches() {
    startWriter();
    Runnable restoreFrames = dropMessages(matchFrames().and(matchReceiverZones(ZONE_C)));
    List<AppendHistory> missed = writer.appendBatch(LARGE_BATCH);
    waitUntil(missed.getLast()::isAcknowledged);
    restoreFrames.run();

    waitUntil(writer.appendBatch(List.of(8, 8, 8)).getLast()::isAcknowledged);

    waitUntil(() -> missed.stream().allMatch(append -> storesRecord(getVoter(ZONE_C), append)));
  }

  @RepeatedTest(2)
  void rollKeepsEachBatchInOneSegment() {
    startWriter();
    List<List<AppendHistory>> batches =
        IntStream.range(0, 4).mapToObj(_ -> writer.appendBatch(LARGE_BATCH)).toList();
    waitUntil(() -> batches.getFirst().getLast().getSegmentId() != null);

    writer.rollSegment(0);
    waitUntil(() -> writer.getPendingCount() == 0);

    assertThat(batches.getLast().getLast().getSegmentId())
        .isNotEqualTo(batches.getFirst().getFirst().getSegmentId());
    assertThat(batches)
        .allMatch(batch -> batch.getFirst().getSegmentId().equals(batch.getLast().getSegmentId()));
    assertThat(replayLog()).isEqualTo(122);
  }

  @RepeatedTest(2)
  void writerRecoveryComparesABatchOfSeveralPages() {
    startWriter();
    SimulatedClient client = writer.getClient();
    Runnable allowResponses =
        dropMessages(matchReceiver(client).and(matchType(MessageType.APPEND_RESPONSE)));
    List<AppendHistory> stored = writer.appendBatch(LARGE_BATCH);
    waitUntil(
        () -> cluster.listNodes().stream().allMatch(node -> storesRecord(node, stored.getLast())));
    dropMessages(matchFrames().and(_ -> !stored.getLast().isAcknowledged()));
    List<AppendHistory> lost = writer.appendBatch(List.of(8, 8, 8));
    runMillis(10);

    network.resetConnections(end -> end.getProcess() == client.getProcess());
    allowResponses.run();

    waitUntil(lost.getLast()::isAcknowledged);
    assertThat(lost.getFirst().getSegmentId()).isNotEqualTo(stored.getLast().getSegmentId());
    assertThat(replayLog()).isEqualTo(35);
  }

  @RepeatedTest(2)
  void standbyReceivesWholeBatches() {
    startWriter();
    SimulatedStandby standby = startClient().openStandby(log, 0);
    waitUntil(writer.appendBatch(LARGE_BATCH).getLast()::isAcknowledged);
    writer.appendBatch(LARGE_BATCH);

    assertThat(waitForValue(standby.takeOverLog()).getSettledEndSequence()).isIn(32L, 62L);
  }

  /** Commits a first batch, so that the next one is sent at once. */
  private void startWriter() {
    startCluster(createLargeSettings(1));
    writer = openWriter();
    waitUntil(writer.appendBatch(List.of(8, 8)).getLast()::isAcknowledged);
  }

  private List<AppendHistory> sendBatchToZoneA() {
    dropMessages(
        matchSender(writer.getClient()).and(matchFrames()).and(matchReceiverZones(ZONE_B, ZONE_C)));
    List<AppendHistory> batch = writer.appendBatch(LARGE_BATCH);
    waitUntil(() -> storesRecord(getVoter(ZONE_A), batch.getLast()));
    runMillis(20);
    killClient(writer.getClient());
    return batch;
  }

  private static Predicate<Delivery> matchFrames() {
    return delivery -> delivery.message() instanceof AppendFrame;
  }

  private void assertOutcome(List<AppendHistory> batch, AppendOutcome expected) {
    SimulatedClient client = startClient();
    for (AppendHistory append : List.of(batch.getFirst(), batch.get(1), batch.getLast())) {
      assertThat(waitForValue(client.resolveAppend(append))).isEqualTo(expected);
    }
  }
}
