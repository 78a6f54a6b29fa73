package io.puffinwal.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogSchedulingTest {
  private static final long STEP_NANOS = 200_000;

  private final ArrayDeque<Runnable> slices = new ArrayDeque<>();
  private long elapsedNanos;

  @ParameterizedTest
  @CsvSource({"APPEND,1600", "RECOVERY,800", "TAIL,400", "MAINTENANCE,100"})
  void groupSharesTheLoopWithABacklogByWeight(SchedulingGroup group, long expectedSliceCount) {
    TaskScheduler scheduler = new TaskScheduler(slices::add, () -> elapsedNanos);

    for (int iteration = 0; iteration < 1600; iteration++) {
      scheduler.submitTask(group, () -> elapsedNanos += STEP_NANOS);
      if (!scheduler.chargeBacklog(STEP_NANOS)) {
        slices.remove().run();
      }
    }

    assertThat(elapsedNanos / STEP_NANOS).isBetween(expectedSliceCount - 1, expectedSliceCount + 1);
  }

  @ParameterizedTest
  @CsvSource({"RECOVERY,800", "TAIL,400", "MAINTENANCE,100"})
  void groupGetsItsShareOfLongIterations(SchedulingGroup group, long expectedSliceCount) {
    TaskScheduler scheduler = new TaskScheduler(slices::add, () -> elapsedNanos);
    for (int index = 0; index < 1600; index++) {
      scheduler.submitTask(group, () -> elapsedNanos += STEP_NANOS);
    }

    for (int iteration = 0; iteration < 25; iteration++) {
      scheduler.chargeBacklog(64 * STEP_NANOS);
      while (scheduler.isSliceDue()) {
        slices.remove().run();
      }
    }

    assertThat(elapsedNanos / STEP_NANOS).isBetween(expectedSliceCount - 1, expectedSliceCount + 1);
  }
}
