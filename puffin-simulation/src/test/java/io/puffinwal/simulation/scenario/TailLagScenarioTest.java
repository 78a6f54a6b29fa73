package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** A reader in zone A tails logs under a sustained load, while that zone's nodes fall behind. */
@Tag("slow")
class TailLagScenarioTest extends Scenario {
  private static final int LOG_COUNT = 40;
  private static final int STEP_MILLIS = 20;

  /** The committed end of each log, for each step whose records have not all been delivered. */
  private final ArrayDeque<long[]> undeliveredEnds = new ArrayDeque<>();

  private SimulatedClient owner;
  private List<SimulatedWriter> writers;
  private List<RecordStream> tails;
  private long maxLagMillis;

  @BeforeEach
  void startTails() {
    startCluster(createLargeSettings(2));
    owner = cluster.startClient(ZONE_B, builder -> {});
    writers =
        openAll(
            owner,
            IntStream.range(0, LOG_COUNT)
                .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
                .toList());
    SimulatedClient reader = startClient();
    tails = writers.stream().map(writer -> reader.tailRecords(writer.getLog(), 0)).toList();
    runLoad(500);
  }

  @RepeatedTest(2)
  void keepsUpWhileTheWriterCannotReachTheZone() {
    Runnable reconnect = disconnect(owner, ZONE_A);
    runLoad(8000);
    reconnect.run();
    runLoad(4000);
    assertThat(maxLagMillis).isLessThan(2000);
  }

  @RepeatedTest(2)
  void keepsUpWhileTheDisksAreStalled() {
    cluster
        .listZoneNodes(getVoter(ZONE_A))
        .forEach(node -> node.setDiskLatency(Duration.ofSeconds(5)));
    runLoad(12_000);
    assertThat(maxLagMillis).isLessThan(2000);
  }

  @RepeatedTest(2)
  void keepsUpWhileTheDisksAreSlow() {
    cluster
        .listZoneNodes(getVoter(ZONE_A))
        .forEach(node -> node.setDiskLatency(Duration.ofMillis(400)));
    runLoad(12_000);
    assertThat(maxLagMillis).isLessThan(2000);
  }

  @RepeatedTest(2)
  void keepsUpWhileItsSlowVoterIsReplaced() {
    getVoter(ZONE_A).setDiskLatency(Duration.ofMillis(50));
    runLoad(6000);

    assertThat(maxLagMillis).isLessThan(500);
  }

  @RepeatedTest(2)
  void keepsUpThroughARollingRestart() {
    for (SimulatedNode node : cluster.listNodes()) {
      node.shutDown(node::start);
      runLoad(3000);
    }
    assertThat(maxLagMillis).isLessThan(1000);
  }

  @RepeatedTest(2)
  void keepsUpThroughTheLossAndReturnOfTheZone() {
    List<SimulatedNode> nodes = cluster.listZoneNodes(getVoter(ZONE_A));
    nodes.forEach(SimulatedNode::crash);
    runLoad(5000);
    nodes.forEach(SimulatedNode::start);
    runLoad(5000);
    assertThat(maxLagMillis).isLessThan(1000);
  }

  @RepeatedTest(2)
  void keepsUpWhileSegmentsRoll() {
    for (int rollIndex = 0; rollIndex < 30; rollIndex++) {
      int partition = rollIndex % cluster.getSettings().partitionCount();
      writers.forEach(writer -> writer.rollSegment(partition));
      runLoad(300);
    }
    assertThat(maxLagMillis).isLessThan(1000);
  }

  private void runLoad(int durationMillis) {
    for (int step = 0; step < durationMillis / STEP_MILLIS; step++) {
      for (int index = 0; index < LOG_COUNT; index++) {
        if (step % (1 + index) == 0) {
          writers.get(index).appendRecord(20);
        }
      }
      undeliveredEnds.add(
          writers.stream().mapToLong(SimulatedWriter::getCommittedEndSequence).toArray());
      runMillis(STEP_MILLIS);
      undeliveredEnds.removeIf(this::isDelivered);
      maxLagMillis = Math.max(maxLagMillis, (long) undeliveredEnds.size() * STEP_MILLIS);
    }
  }

  private boolean isDelivered(long[] committedEnds) {
    return IntStream.range(0, LOG_COUNT)
        .allMatch(index -> tails.get(index).getNextSequence() >= committedEnds[index]);
  }
}
