package io.puffinwal.simulation.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedProcessTest {
  private final Scheduler scheduler = new Scheduler(1, null);
  private final SimulatedProcess process =
      new SimulatedProcess(scheduler, new Host("host", 0, false), 1);
  private final List<Long> startTimesNanos = new ArrayList<>();

  @BeforeEach
  void submitTasks() {
    process.setCpuCost(new CpuCost(1000, 0, 0, 0));
    for (int count = 0; count < 3; count++) {
      process.execute(() -> startTimesNanos.add(scheduler.getNowNanos()));
    }
  }

  @Test
  void taskWaitsForTheCostOfEarlierOnes() {
    scheduler.runFor(Duration.ofMillis(1));

    assertThat(startTimesNanos).containsExactly(0L, 1000L, 2000L);
    assertThat(process.getCpuNanos()).isEqualTo(3000);
  }

  @Test
  void pauseDefersQueuedTasks() {
    scheduler.runFor(Duration.ofNanos(500));
    process.pause();
    scheduler.runFor(Duration.ofNanos(9500));
    process.resume();
    scheduler.runFor(Duration.ofMillis(1));

    assertThat(startTimesNanos).containsExactly(0L, 10_000L, 11_000L);
  }
}
