package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** One client replays many logs at once. */
class ReplayScenarioTest extends Scenario {
  private static final int LOG_COUNT = 500;

  @RepeatedTest(1)
  void readsPagesBeforeAllLogsAreQueried() {
    List<LogHistory> logs = writeLogs();
    SimulatedClient reader = startClient();
    HeldMessages queries =
        recordMessages(
            matchSender(reader)
                .and(matchReceiverZones(ZONE_A))
                .and(matchType(MessageType.GET_STATUS)));

    List<RecordStream> replays = startReplays(reader, logs);
    waitUntil(() -> replays.stream().anyMatch(RecordStream::isDone));

    assertThat(queries.getCount()).isBetween(1, LOG_COUNT / 5);
    assertComplete(replays);
  }

  @RepeatedTest(1)
  void hedgesOnlyOnceTheNearestNodeStopsDeliveringPages() {
    List<LogHistory> logs = writeLogs();
    SimulatedClient reader = startClient();
    waitUntil(startReplays(reader, logs.subList(0, 1)).getFirst()::isDone);
    int[] responseCount = {0};
    dropMessages(
        matchReceiver(reader)
            .and(matchType(MessageType.RECORDS))
            .and(_ -> responseCount[0]++ == 0));
    HeldMessages hedges =
        recordMessages(
            matchSender(reader)
                .and(matchReceiverZones(ZONE_B, ZONE_C))
                .and(matchType(MessageType.READ)));

    List<RecordStream> waitingReplays = startReplays(reader, logs.subList(0, 1));
    for (int index = 1; index <= 40; index++) {
      runMillis(20);
      startReplays(reader, logs.subList(index, index + 1));
    }

    assertThat(hedges.getCount()).isZero();
    assertComplete(waitingReplays);
    assertThat(hedges.getCount()).isOne();
  }

  private List<LogHistory> writeLogs() {
    expectsProgress = false;
    startCluster(createLargeSettings(1));
    List<LogHistory> logs =
        IntStream.range(0, LOG_COUNT)
            .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
            .toList();
    for (SimulatedWriter writer : openAll(startClient(), logs)) {
      commitRecords(writer, 1);
    }
    runMillis(500);
    return logs;
  }

  private static List<RecordStream> startReplays(SimulatedClient reader, List<LogHistory> logs) {
    return logs.stream().map(shard -> reader.replayRecords(shard, 0, 1)).toList();
  }

  private void assertComplete(List<RecordStream> replays) {
    waitUntil(() -> replays.stream().allMatch(RecordStream::isDone));
    assertThat(replays).allMatch(replay -> replay.getNextSequence() == 1);
  }
}
