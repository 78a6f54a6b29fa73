package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** One client replays many logs at once. */
@Tag("slow")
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

  @RepeatedTest(SEED_COUNT)
  void servesALaterReplayAndATailBeforeMostOfAMassReplay() {
    List<LogHistory> logs = writeLogs();
    // Two segments, so that each stream needs a second page.
    commitRecords(openWriter(), 1);
    commitRecords(openWriter(), 1);
    openWriter();
    SimulatedClient reader = startClient();
    List<RecordStream> replays = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      replays.addAll(startReplays(reader, logs));
    }
    runMillis(100);

    RecordStream laterReplay = reader.replayRecords(log, 0, 2);
    RecordStream tail = reader.tailRecords(log, 0);
    waitUntil(() -> laterReplay.getNextSequence() == 2 && tail.getNextSequence() == 2);

    assertThat(replays.stream().filter(RecordStream::isDone).count())
        .isLessThan(replays.size() / 2);
    assertComplete(replays);
  }

  @RepeatedTest(SEED_COUNT)
  void servesTheOldestReplaysWhileNewOnesKeepArriving() {
    List<LogHistory> logs = writeLogs();
    SimulatedClient reader = startClient();
    List<RecordStream> oldestReplays = startReplays(reader, logs);

    for (int count = 0; count < 100; count++) {
      startReplays(reader, logs.subList(0, 100));
      runMillis(10);
    }

    assertThat(reader.listStreams()).isNotEmpty();
    assertThat(oldestReplays).allMatch(replay -> replay.getNextSequence() == 1);
  }

  @RepeatedTest(SEED_COUNT)
  void delaysNoReplayBehindThoseWithoutAQuorum() {
    List<LogHistory> logs = writeLogs(createLargeSettings(2).withPartitionCount(2));
    SimulatedClient reader = startClient();
    assertComplete(startReplays(reader, logs));
    Set<Host> hosts = Set.of(getVoter(ZONE_A).getHost(), getVoter(ZONE_B).getHost());
    Runnable heal =
        network.addPartition(
            (source, destination) ->
                source.equals(reader.getProcess().getHost()) && hosts.contains(destination));
    dropMessages(matchSender(reader).and(matchType(MessageType.FORWARD)));

    List<RecordStream> replays = startReplays(reader, logs);
    runMillis(1000);
    long earlyCount = replays.stream().filter(RecordStream::isDone).count();
    runMillis(5000);

    assertThat(earlyCount).isBetween(1L, LOG_COUNT - 100L);
    assertThat(replays.stream().filter(RecordStream::isDone).count()).isEqualTo(earlyCount);
    heal.run();
    assertComplete(replays);
  }

  @RepeatedTest(SEED_COUNT)
  void failsAllReplaysWithoutAQuorumAfterOneTimeout() {
    List<LogHistory> logs = writeLogs();
    SimulatedClient reader = startClient();
    assertComplete(startReplays(reader, logs.subList(0, 1)));
    disconnect(reader, ZONE_A, ZONE_B);

    List<RecordStream> replays = startReplays(reader, logs);
    Duration duration = measureDuration(() -> waitUntil(() -> reader.listStreams().isEmpty()));

    assertThat(duration).isBetween(Duration.ofSeconds(10), Duration.ofSeconds(11));
    assertThat(replays).allMatch(replay -> replay.getFailure() instanceof UnavailableException);
  }

  @RepeatedTest(1)
  void requestsNoMoreThanANodeReturnsWithALargeReadAhead() {
    startCluster(createLargeSettings(1));
    SimulatedWriter writer = openWriter();
    int recordCount = 100;
    int recordBytes = 100_000;
    for (int count = 0; count < recordCount; count++) {
      writer.appendRecord(recordBytes);
      waitUntil(() -> writer.getPendingCount() == 0);
    }
    SimulatedClient reader =
        cluster.startClient(ZONE_A, builder -> builder.setReadAheadBytes(16 << 20));
    HeldMessages oversizedReads =
        recordMessages(
            matchSender(reader)
                .and(
                    delivery ->
                        delivery.message() instanceof Read read
                            && (read.endIndexExclusive() - read.startIndexInclusive()) * recordBytes
                                > Limits.MAX_READ_BYTES));

    RecordStream replay = reader.replayRecords(log, 0, recordCount);
    waitUntil(replay::isDone);

    assertThat(replay.getNextSequence()).isEqualTo(recordCount);
    // The first page is requested before the record size is known.
    assertThat(oversizedReads.getCount()).isOne();
  }

  private List<LogHistory> writeLogs() {
    return writeLogs(createLargeSettings(1));
  }

  private List<LogHistory> writeLogs(ClusterSettings settings) {
    expectsProgress = false;
    startCluster(settings);
    List<LogHistory> logs =
        IntStream.range(0, LOG_COUNT)
            .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
            .toList();
    for (SimulatedWriter writer :
        openAll(
            cluster.startClient(
                ZONE_A, builder -> builder.setPlacementPolicy(PlacementPolicy.HASH)),
            logs)) {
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
