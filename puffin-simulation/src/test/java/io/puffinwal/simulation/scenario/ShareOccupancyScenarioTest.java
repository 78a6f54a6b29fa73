package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.oracle.RarePath;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An odd number of writer threads retains 75% of two nodes per zone. */
@Tag("slow")
class ShareOccupancyScenarioTest extends OccupancyScenario {
  private static final int RETENTION_SECONDS = 15;

  /** The sum of the payloads that all threads append in one interval. */
  private static final int TOTAL_PAYLOAD_BYTES = 39_400;

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-335: the corrections of a single thread's shares overshoot",
      withExceptions = AssertionError.class)
  void oneThreadCausesNoRefusal() {
    assertNoRefusal(1);
  }

  @RepeatedTest(2)
  void threeThreadsCauseNoRefusal() {
    assertNoRefusal(3);
  }

  @RepeatedTest(2)
  void fiveThreadsCauseNoRefusal() {
    assertNoRefusal(5);
  }

  private void assertNoRefusal(int clientCount) {
    fillNodes(clientCount, TOTAL_PAYLOAD_BYTES / clientCount, RETENTION_SECONDS);

    runMillis(45_000);

    assertThat(countPath(RarePath.APPEND_STORAGE_FULL)).as("refused appends").isZero();
    assertThat(cluster.listNodes().stream().mapToLong(OccupancyScenario::getLivePercent).sum())
        .isGreaterThanOrEqualTo(73L * cluster.listNodes().size());
  }
}
