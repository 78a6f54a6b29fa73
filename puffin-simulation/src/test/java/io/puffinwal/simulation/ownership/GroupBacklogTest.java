package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A log with a backlog, beside a steady stream whose appends wait for the flush timer. */
@Tag("slow")
class GroupBacklogTest {
  private static final int WINDOW_REQUEST_COUNT = 64;
  private static final int ROUND_TRIP_COUNT = 100;

  private final GroupSimulation simulation = new GroupSimulation(1, 1, 4);
  private int responseCount;

  @Test
  void logWithABacklogCommitsOneWindowPerRoundTrip() {
    simulation.configuration = builder -> builder.setSnapshotIntervalBytes(1 << 30);
    List<String> logNames = GroupSimulation.createLogNames(0, 200);
    SimulatedMember member = simulation.startGroup(1, logNames).getFirst();
    String logName = logNames.getFirst();
    long startNanos = simulation.scheduler.getNowNanos();
    for (int count = 0; count < ROUND_TRIP_COUNT; count++) {
      simulation.waitForValue(simulation.workload.sendRequest(member, logName, true));
    }
    Duration idleDuration = Duration.ofNanos(simulation.scheduler.getNowNanos() - startNanos);
    simulation.workload.start(Duration.ofNanos(100_000));
    simulation.runMillis(500);

    // The window is divided among several frames.
    for (int index = 0; index < WINDOW_REQUEST_COUNT; index++) {
      simulation.scheduler.schedule(index * 300_000L, () -> repeatRequest(member, logName));
    }
    simulation.runMillis(100);
    responseCount = 0;
    simulation.scheduler.runFor(idleDuration);

    assertThat(responseCount).isGreaterThan(WINDOW_REQUEST_COUNT * ROUND_TRIP_COUNT * 9 / 10);
  }

  private void repeatRequest(SimulatedMember member, String logName) {
    var _ =
        simulation
            .workload
            .sendRequest(member, logName, true)
            .thenRun(
                () -> {
                  responseCount++;
                  repeatRequest(member, logName);
                });
  }
}
