package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** The disk of zone A's voter becomes slow. The other node of that zone is healthy. */
@Tag("slow")
class SlowDiskInOutageScenarioTest extends Scenario {
  private static final Duration DISK_LATENCY = Duration.ofMillis(500);

  @RepeatedTest(SEED_COUNT)
  void takeoverAvoidsTheSlowDiskDuringAZoneOutage() {
    startCluster(2);
    cluster.listZoneNodes(getVoter(ZONE_C)).forEach(SimulatedNode::losePower);

    assertTakeoverAvoidsTheSlowDisk();
  }

  @RepeatedTest(1)
  void takeoverAvoidsTheSlowDisk() {
    startCluster(2);

    assertTakeoverAvoidsTheSlowDisk();
  }

  private void assertTakeoverAvoidsTheSlowDisk() {
    expectsProgress = false;
    SimulatedWriter writer = openWriter();
    runMillis(10_000);
    getVoter(ZONE_A).setDiskLatency(DISK_LATENCY);
    for (int count = 0; count < 600; count++) {
      sendRecords(writer, 1);
      runMillis(100);
    }

    Duration duration = measureDuration(() -> commitRecords(openWriter(), 1));

    assertThat(duration).isLessThan(DISK_LATENCY);
  }
}
