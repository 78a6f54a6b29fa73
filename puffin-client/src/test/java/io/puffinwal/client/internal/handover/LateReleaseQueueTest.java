package io.puffinwal.client.internal.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The executor never runs a task, so each one that it receives counts as blocked. */
class LateReleaseQueueTest {
  private static final int MAX_RUNNING_COUNT = 4;

  private final List<Runnable> startedTasks = new ArrayList<>();
  private final LateReleaseQueue queue = new LateReleaseQueue(startedTasks::add, MAX_RUNNING_COUNT);

  @Test
  void extraPermitNeverExceedsTheMaximum() {
    queueTasks();

    queue.tryAddPermitUntil(new CompletableFuture<>());

    assertThat(startedTasks).hasSize(MAX_RUNNING_COUNT);
  }

  @Test
  void grantsOneExtraPermitAtATime() {
    var end = new CompletableFuture<Boolean>();
    queue.recordResult(/* isReleased= */ false);
    queueTasks();

    assertThat(queue.tryAddPermitUntil(end)).isTrue();
    assertThat(queue.tryAddPermitUntil(new CompletableFuture<>())).isFalse();
    assertThat(startedTasks).hasSize(2);

    end.complete(true);
    assertThat(queue.tryAddPermitUntil(new CompletableFuture<>())).isTrue();
  }

  private void queueTasks() {
    for (int index = 0; index < 2 * MAX_RUNNING_COUNT; index++) {
      queue.execute(() -> {});
    }
  }
}
