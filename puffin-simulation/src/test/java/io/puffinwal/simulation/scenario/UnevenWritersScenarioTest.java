package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.oracle.RarePath;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/**
 * The same load retains 81% of two nodes per zone, with different numbers of writer threads. Each
 * thread uses one node per zone, so an odd number of them has to alternate between the nodes.
 */
@Tag("slow")
class UnevenWritersScenarioTest extends OccupancyScenario {
  private static final int RETENTION_SECONDS = 15;
  private static final int DURATION_SECONDS = 90;

  /** The sum of the payloads that all threads append in one interval. */
  private static final int TOTAL_PAYLOAD_BYTES = 42_600;

  @RepeatedTest(2)
  void oneThreadCausesNoRefusal() {
    assertNoRefusal(/* clientCount= */ 1, /* maxMoveCount= */ DURATION_SECONDS);
  }

  @RepeatedTest(2)
  void threeThreadsCauseNoRefusal() {
    assertNoRefusal(/* clientCount= */ 3, /* maxMoveCount= */ DURATION_SECONDS / 2);
  }

  @RepeatedTest(1)
  void sevenThreadsCauseNoRefusal() {
    assertNoRefusal(/* clientCount= */ 7, /* maxMoveCount= */ DURATION_SECONDS / 2);
  }

  @RepeatedTest(2)
  void sixThreadsCauseNoRefusalAndNoMove() {
    assertNoRefusal(/* clientCount= */ 6, /* maxMoveCount= */ 0);
  }

  private void assertNoRefusal(int clientCount, long maxMoveCount) {
    fillNodes(clientCount, TOTAL_PAYLOAD_BYTES / clientCount, RETENTION_SECONDS);
    long rollCount = countRolls();

    runMillis(DURATION_SECONDS * 1000);

    assertThat(countPath(RarePath.APPEND_STORAGE_FULL)).as("refused appends").isZero();
    assertThat(countRolls() - rollCount)
        .as("rolls")
        .isLessThanOrEqualTo(maxMoveCount * LOGS_PER_CLIENT);
    assertThat(cluster.listNodes()).allMatch(node -> getLivePercent(node) >= 75);
  }
}
