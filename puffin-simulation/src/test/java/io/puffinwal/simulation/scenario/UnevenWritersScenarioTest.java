package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.oracle.RarePath;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The same load retains 81% of two nodes per zone, with three or six writer threads. */
@Tag("slow")
class UnevenWritersScenarioTest extends OccupancyScenario {
  private static final int RETENTION_SECONDS = 15;

  /** The sum of the payloads that all threads append in one interval. */
  private static final int TOTAL_PAYLOAD_BYTES = 42_600;

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "Each thread uses one node per zone, so three load two nodes in the ratio 2:1",
      withExceptions = AssertionError.class)
  void threeThreadsCauseNoRefusalAndNoMove() {
    assertStablePlacement(3);
  }

  @RepeatedTest(2)
  void sixThreadsCauseNoRefusalAndNoMove() {
    assertStablePlacement(6);
  }

  private void assertStablePlacement(int clientCount) {
    fillNodes(clientCount, TOTAL_PAYLOAD_BYTES / clientCount, RETENTION_SECONDS);
    long rollCount = countRolls();

    runMillis(90_000);

    assertThat(countPath(RarePath.APPEND_STORAGE_FULL)).as("refused appends").isZero();
    assertThat(countRolls()).as("rolls").isEqualTo(rollCount);
    assertThat(cluster.listNodes()).allMatch(node -> getLivePercent(node) >= 75);
  }
}
