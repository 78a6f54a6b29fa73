package io.puffinwal.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The runtime's groups, scopes and backoff. They are tested here because they need a loop. */
class SchedulingTest {
  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private final List<SchedulingGroup> steps = new ArrayList<>();

  @Test
  void dividesTimeByWeightWithoutCreditForIdleness() {
    runContinuously(SchedulingGroup.BULK);
    loop.runUntil(() -> steps.size() >= 10_000);
    steps.clear();
    runContinuously(SchedulingGroup.TAIL);
    loop.runUntil(() -> steps.size() >= 10_000);

    assertThat(Collections.frequency(steps, SchedulingGroup.BULK)).isBetween(1900, 2100);
  }

  @Test
  void runsUngroupedTaskAfterOneSlice() {
    for (int count = 0; count < 1000; count++) {
      loop.executeInGroup(SchedulingGroup.BULK, () -> steps.add(SchedulingGroup.BULK));
    }
    loop.execute(() -> steps.add(SchedulingGroup.APPEND));
    loop.runFor(Duration.ZERO);

    assertThat(steps).hasSize(1001);
    assertThat(steps.indexOf(SchedulingGroup.APPEND)).isEqualTo(16);
  }

  @Test
  void closesEachDescendantOnceAndCancelsItsDeadline() {
    List<String> events = new ArrayList<>();
    RequestScope connection = new RequestScope();
    RequestScope first = connection.openChild(() -> events.add("first"));
    RequestScope second = connection.openChild(() -> events.add("second"));
    connection.openChild(() -> events.add("third"));
    first.openChild(() -> events.add("nested"));
    first.setDeadline(loop, Duration.ofSeconds(1), () -> events.add("timeout"));

    second.close();
    connection.close();
    connection.openChild(() -> events.add("late"));
    loop.runFor(Duration.ofSeconds(2));

    assertThat(events).containsExactly("second", "third", "nested", "first", "late");
  }

  @Test
  void doublesBackoffUpToItsMaximum() {
    Backoff backoff = new Backoff(Duration.ofNanos(2), Duration.ofNanos(10));
    long[] maxDelays = new long[5];
    for (int round = 0; round < 1000; round++) {
      backoff.resetDelay();
      Arrays.setAll(
          maxDelays,
          index -> Math.max(maxDelays[index], backoff.computeNextDelayNanos(loop.getRandom())));
    }

    assertThat(maxDelays).containsExactly(1, 3, 7, 9, 9);
  }

  private void runContinuously(SchedulingGroup group) {
    loop.executeInGroup(
        group,
        () -> {
          do {
            steps.add(group);
          } while (!loop.shouldYield());
          runContinuously(group);
        });
  }
}
