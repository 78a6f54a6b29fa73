package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.CpuCost;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/**
 * An overload must end when its cause does. The processors are slow, so that a few thousand logs
 * load them as 400,000 do one real core. The load is open-loop.
 */
@Tag("slow")
class OverloadScenarioTest extends Scenario {
  private static final int LOG_COUNT = 8000;
  private static final CpuCost COST = CpuCost.ONE_CORE.multiplyBy(50);
  private static final Duration APPEND_INTERVAL = Duration.ofMillis(1);
  private static final int APPENDS_PER_TRUNCATION = 10;
  private static final Duration FAULT_DURATION = Duration.ofSeconds(10);
  private static final Duration NORMAL_LATENCY = Duration.ofMillis(200);

  private record SentAppend(AppendHistory append, long timeNanos) {}

  private final ArrayDeque<SentAppend> sentAppends = new ArrayDeque<>();
  private SimulatedClient client;
  private List<SimulatedWriter> writers;

  @BeforeEach
  void startLoad() {
    expectsProgress = false;
    startCluster(
        createLargeSettings(1)
            .withPartitionCount(4)
            .withTombstoneGenerationInterval(Duration.ofSeconds(30)));
    client = startClient();
    writers =
        openAll(
            client,
            IntStream.range(0, LOG_COUNT)
                .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
                .toList());
    client.getProcess().setCpuCost(COST);
    cluster.listNodes().forEach(node -> node.getProcess().setCpuCost(COST));
    appendPeriodically();
    runMillis(3000);
    assertThat(getBacklogAge()).isLessThan(NORMAL_LATENCY);
  }

  @RepeatedTest(1)
  void latencyReturnsToNormalAfterALossOfQuorum() {
    List<SimulatedProcess> processes =
        List.of(getVoter(ZONE_B).getProcess(), getVoter(ZONE_C).getProcess());
    processes.forEach(SimulatedProcess::pause);
    scheduler.runFor(FAULT_DURATION);

    processes.forEach(SimulatedProcess::resume);

    assertRecovery();
  }

  @RepeatedTest(1)
  void latencyReturnsToNormalAfterTheWriterWasStarved() {
    client.getProcess().setCpuCost(COST.multiplyBy(60));
    scheduler.runFor(FAULT_DURATION);

    client.getProcess().setCpuCost(COST);

    assertRecovery();
  }

  @RepeatedTest(1)
  void latencyReturnsToNormalAfterTheNodesWereStarved() {
    cluster.listNodes().forEach(node -> node.getProcess().setCpuCost(COST.multiplyBy(20)));
    scheduler.runFor(FAULT_DURATION);

    cluster.listNodes().forEach(node -> node.getProcess().setCpuCost(COST));

    assertRecovery();
  }

  /** The backlog must drain within twice the fault's duration, and must not return. */
  private void assertRecovery() {
    assertThat(getBacklogAge()).isGreaterThan(NORMAL_LATENCY);
    scheduler.runFor(FAULT_DURATION.multipliedBy(2));
    assertThat(
            scheduler.runUntil(
                () -> getBacklogAge().compareTo(NORMAL_LATENCY) > 0, Duration.ofSeconds(3)))
        .as("backlog age %s", getBacklogAge())
        .isFalse();
  }

  /** Returns the age of the oldest append that is not acknowledged. */
  private Duration getBacklogAge() {
    while (!sentAppends.isEmpty() && sentAppends.getFirst().append.isAcknowledged()) {
      sentAppends.removeFirst();
    }
    return sentAppends.isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(scheduler.getNowNanos() - sentAppends.getFirst().timeNanos);
  }

  private void appendPeriodically() {
    scheduler.schedule(APPEND_INTERVAL.toNanos(), this::appendPeriodically);
    SimulatedWriter writer = scheduler.getRandom().pickElement(writers);
    sentAppends.add(new SentAppend(writer.appendRecord(100), scheduler.getNowNanos()));
    if (scheduler.getRandom().nextInt(APPENDS_PER_TRUNCATION) == 0) {
      writer.truncateLog(writer.getCommittedEndSequence());
    }
  }
}
