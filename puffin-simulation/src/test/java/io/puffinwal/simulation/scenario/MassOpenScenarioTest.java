package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.runtime.CpuCost;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** The processors are so slow that the opens together take longer than the operation timeout. */
@Tag("slow")
class MassOpenScenarioTest extends Scenario {
  private static final int LOG_COUNT = 12_000;
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(5);

  private SimulatedClient client;

  @BeforeEach
  void startSlowCluster() {
    expectsProgress = false;
    startCluster(createLargeSettings(1).withPartitionCount(4));
    client = cluster.startClient(ZONE_A, builder -> builder.setOperationTimeout(OPERATION_TIMEOUT));
    waitForValue(client.openWriter(log, 0));
    client.getProcess().setCpuCost(CpuCost.ONE_CORE.multiplyBy(10));
    cluster
        .listNodes()
        .forEach(node -> node.getProcess().setCpuCost(CpuCost.ONE_CORE.multiplyBy(40)));
  }

  @RepeatedTest(1)
  void completesEveryOpen() {
    assertCompletion(startOpens());
  }

  /** Without a quorum, the opens give up their permits, so all of them are in progress at once. */
  @RepeatedTest(1)
  void completesEveryOpenAfterAShortLossOfQuorum() {
    getVoter(ZONE_B).getProcess().pause();
    getVoter(ZONE_C).getProcess().pause();
    List<Operation<SimulatedWriter>> opens = startOpens();
    runMillis(1200);
    getVoter(ZONE_B).getProcess().resume();
    getVoter(ZONE_C).getProcess().resume();

    assertCompletion(opens);
  }

  private List<Operation<SimulatedWriter>> startOpens() {
    return IntStream.range(0, LOG_COUNT)
        .mapToObj(index -> client.openWriter(cluster.getOracle().getLog("shard" + index), 0))
        .toList();
  }

  private void assertCompletion(List<Operation<SimulatedWriter>> opens) {
    Duration duration = measureDuration(() -> opens.forEach(this::waitForValue));
    assertThat(duration).isGreaterThan(OPERATION_TIMEOUT);
    assertThat(client.listWriters()).hasSize(LOG_COUNT + 1);
  }
}
