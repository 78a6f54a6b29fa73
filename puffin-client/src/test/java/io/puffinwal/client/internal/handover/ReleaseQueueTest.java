package io.puffinwal.client.internal.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The executor never runs a task, so each one that it receives counts as blocked. */
class ReleaseQueueTest {
  private static final int MAX_RUNNING_COUNT = 4;

  private final List<Runnable> startedTasks = new ArrayList<>();
  private final ReleaseQueue queue = new ReleaseQueue(startedTasks::add, MAX_RUNNING_COUNT);

  @Test
  void maximumCoversEarlyAndLateTasks() {
    addTasks(MAX_RUNNING_COUNT - 1, /* isLate= */ false);
    addTasks(MAX_RUNNING_COUNT, /* isLate= */ true);

    assertThat(startedTasks).hasSize(MAX_RUNNING_COUNT);
  }

  @Test
  void startsOneLateTaskPerExemptionUpToTheMaximum() {
    queue.recordResult(/* isReleased= */ false);
    List<ReleaseQueue.Task> tasks = addTasks(2 * MAX_RUNNING_COUNT, /* isLate= */ true);

    for (int index = 0; index < MAX_RUNNING_COUNT; index++) {
      assertThat(startedTasks).hasSize(index + 1);
      queue.exemptFromLateLimit(tasks.get(index));
    }

    assertThat(startedTasks).hasSize(MAX_RUNNING_COUNT);
  }

  @Test
  void reportsOnlyTheLastOfTheRunningTasksThatBecomeOverdue() {
    List<ReleaseQueue.Task> tasks = addTasks(MAX_RUNNING_COUNT, /* isLate= */ false);

    assertThat(tasks.stream().map(queue::markOverdue)).containsExactly(false, false, false, true);
  }

  private List<ReleaseQueue.Task> addTasks(int taskCount, boolean isLate) {
    List<ReleaseQueue.Task> tasks =
        Stream.generate(() -> new ReleaseQueue.Task(() -> {}, isLate)).limit(taskCount).toList();
    tasks.forEach(queue::addTask);
    return tasks;
  }
}
