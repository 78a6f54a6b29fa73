package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.ownership.CheckedState.StateMethod;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A standby whose {@code loadSnapshot} takes longer than the owner's snapshot period. */
class SlowStandbyTest {
  private static final List<String> LOG_NAMES = GroupSimulation.createLogNames(0, 1);

  private final GroupSimulation simulation = new GroupSimulation(1, 1, 1);
  private SimulatedMember owner;
  private SimulatedMember standby;

  @BeforeEach
  void startGroup() {
    simulation.workload.start(Duration.ofMillis(20));
    owner = simulation.startGroup(1, LOG_NAMES).getFirst();
    standby = simulation.startMember("standby", 1, LOG_NAMES);
    standby.hasBlockableCallbacks = true;
    standby.onCallback =
        (callback, _) -> {
          if (callback == StateMethod.LOAD_SNAPSHOT) {
            BlockableTask.blockCurrentTask(Duration.ofSeconds(3));
          }
        };
    simulation.runMillis(20_000);
  }

  @Test
  void handoverCompletes() {
    owner.leave();
    simulation.waitUntil(() -> !owner.process.isAlive());

    assertThat(simulation.describeGroup().members()).hasSize(1);
    simulation.checkQuiescence();
  }

  /** KI-450. */
  @Test
  @ExpectedToFail(
      value = "The owner truncates the records after each snapshot during its load",
      withExceptions = AssertionError.class)
  void standbyFollowsTheLog() {
    assertThat(standby.appliedBytes).isPositive();
  }
}
