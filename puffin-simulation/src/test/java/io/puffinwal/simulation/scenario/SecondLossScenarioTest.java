package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.CpuCost;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** A writer's voter stops while a zone is down, and its substitute is short of CPU time. */
@Tag("slow")
class SecondLossScenarioTest extends DirectClientScenario {
  private static final int PARTITION_COUNT = 1024;

  private List<LogWriter> writers;
  private int declaredPartition;
  private SimulatedNode voter;

  @RepeatedTest(2)
  void substituteJoinsTheStalledPartitionFirstAndBarriersWait() {
    startWriterAndPauseZone();
    int stalledPartition = declaredPartition;
    List<Integer> vacatedPartitions = new ArrayList<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      if (getZoneMember(partition).nodeId().equals(voter.getId())) {
        vacatedPartitions.add(partition);
      }
    }
    List<Integer> readPartitions = new ArrayList<>();
    dropMessages(
        delivery -> {
          if (delivery.message() instanceof JoinRead read) {
            readPartitions.add(read.partition());
          }
          return false;
        });

    voter.getProcess().pause();
    waitUntil(() -> readPartitions.stream().anyMatch(vacatedPartitions::contains));
    readPartitions.retainAll(vacatedPartitions);
    waitUntil(() -> readPartitions.contains(stalledPartition));
    waitUntil(() -> readPartitions.size() >= vacatedPartitions.size());

    List<Integer> joinedPartitions =
        readPartitions.stream().filter(vacatedPartitions::contains).toList();
    assertThat(joinedPartitions.indexOf(stalledPartition)).isLessThan(vacatedPartitions.size() / 4);
    assertThat(readPartitions.size() - joinedPartitions.size())
        .as("reads of barriers, of which a few may have started before the voter's removal")
        .isLessThan(vacatedPartitions.size() / 16);
  }

  @RepeatedTest(2)
  void writerAddsNothingToTheTailsThatTheSubstituteCopies() {
    startWriterAndPauseZone();
    int stalledPartition = declaredPartition;
    voter.getProcess().pause();
    runMillis(200);
    HeldMessages frames =
        recordMessages(
            delivery ->
                delivery.message() instanceof AppendFrame frame
                    && frame.getHeader().partition() == stalledPartition
                    && frame.getEntryCount() > 0);

    runMillis(400);

    assertThat(frames.getCount()).isZero();
  }

  @RepeatedTest(2)
  void logsWithRecordsInFlightMoveOnlyAfterTheirBacklog() {
    startWriterAndPauseZone();
    voter.getProcess().pause();
    List<CompletableFuture<Long>> appends = new ArrayList<>();
    writers.forEach(writer -> appends.add(writer.appendRecord(new byte[8])));
    HeldMessages entries =
        recordMessages(
            delivery -> delivery.message() instanceof Append append && append.id().isMetadataLog());
    runMillis(700);
    writers.forEach(writer -> appends.add(writer.appendRecord(new byte[8])));

    appends.forEach(this::waitForResult);

    assertThat(entries.getCount()).isZero();
    runMillis(10_000);
    assertThat(entries.getCount()).isPositive();
  }

  private void startWriterAndPauseZone() {
    startCluster(createLargeSettings(2).withPartitionCount(PARTITION_COUNT));
    SimulatedProcess process = cluster.startClient(ZONE_C, _ -> {}).getProcess();
    PuffinClient client = connectClient(process);
    writers = appendToLogs(client, 100, 8);
    process.schedulePeriodically(
        Duration.ofMillis(5),
        () ->
            scheduler
                .getRandom()
                .pickElement(writers)
                .appendRecord(new byte[8], 0, 8, (_, _) -> {}));
    cluster.listNodes().stream()
        .filter(node -> node.getHost().zoneIndex() == ZONE_A)
        .forEach(node -> node.getProcess().pause());
    Runnable stopWatching =
        dropMessages(
            delivery -> {
              if (delivery.message() instanceof DeclareLoad load && load.kibPerSecond() > 0) {
                declaredPartition = load.partition();
              }
              return false;
            });
    runMillis(7000);
    stopWatching.run();
    voter = cluster.getNode(getZoneMember(declaredPartition).nodeId());
    cluster
        .listNodes()
        .forEach(node -> node.getProcess().setCpuCost(CpuCost.ONE_CORE.multiplyBy(16)));
  }

  private Member getZoneMember(int partition) {
    return cluster.getState().getMembership(partition).members().get(ZONE_B);
  }
}
