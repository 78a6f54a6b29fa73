package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;

/** Every node pauses at random times under load, as on a machine that lacks CPU time. */
class StarvedHealthScenarioTest extends AffinityScenario {
  private static final int MAX_PAUSE_INTERVAL_MILLIS = 10_000;

  private boolean isStarved = true;

  @RepeatedTest(3)
  void nodesStaySynchronizedDuringPausesOfUpTo400Millis() {
    startStarvedCluster(400);

    for (int count = 0; count < 8; count++) {
      runMillis(5000);
      assertThat(String.valueOf(cluster.getOperator().findHealthProblem()))
          .doesNotContain("NOT_SYNCHRONIZED");
    }
    isStarved = false;
  }

  @RepeatedTest(2)
  void healthPassesSoonAfterLongPausesEnd() {
    startStarvedCluster(2000);
    runMillis(30_000);

    isStarved = false;
    runMillis(30_000);

    assertThat(cluster.getOperator().findHealthProblem()).isNull();
  }

  private void startStarvedCluster(int maxPauseMillis) {
    startWriters(2, 3, 64, PlacementPolicy.HASH);
    runMillis(15_000);
    cluster.listNodes().forEach(node -> schedulePause(node.getProcess(), maxPauseMillis));
  }

  private void schedulePause(SimulatedProcess process, int maxPauseMillis) {
    scheduleWithin(
        MAX_PAUSE_INTERVAL_MILLIS,
        () -> {
          if (isStarved) {
            process.pause();
            scheduleWithin(
                maxPauseMillis,
                () -> {
                  process.resume();
                  schedulePause(process, maxPauseMillis);
                });
          }
        });
  }

  private void scheduleWithin(int maxDelayMillis, Runnable task) {
    scheduler.schedule(
        Duration.ofMillis(1 + scheduler.getRandom().nextInt(maxDelayMillis)).toNanos(), task);
  }
}
