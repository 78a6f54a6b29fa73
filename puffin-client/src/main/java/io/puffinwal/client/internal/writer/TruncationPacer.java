package io.puffinwal.client.internal.writer;

import io.puffinwal.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts frequent truncations in groups, whose requests share socket writes. One at a time, they
 * need as many writes as all appends together (journal/append-batches.md). Infrequent ones start at
 * once. Not thread-safe.
 */
final class TruncationPacer {
  static final long WINDOW_NANOS = 10_000_000;
  static final int IMMEDIATE_COUNT = 4;

  /** Bounds the time for which one group keeps the event loop from appending. */
  static final int MAX_GROUP_COUNT = 32;

  private final EventLoop loop;
  private List<Runnable> waitingTasks = new ArrayList<>();
  private int remainingImmediateCount = IMMEDIATE_COUNT;
  private boolean isWindowOpen;

  TruncationPacer(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code task} during this call or within {@link #WINDOW_NANOS}. */
  void submit(Runnable task) {
    openWindow();
    if (remainingImmediateCount > 0) {
      remainingImmediateCount--;
      task.run();
      return;
    }
    waitingTasks.add(task);
    if (waitingTasks.size() == MAX_GROUP_COUNT) {
      runWaitingTasks();
    }
  }

  private void openWindow() {
    if (!isWindowOpen) {
      isWindowOpen = true;
      loop.schedule(WINDOW_NANOS, this::closeWindow);
    }
  }

  private void closeWindow() {
    isWindowOpen = false;
    // A caller that waits for each truncation forms no group.
    if (waitingTasks.size() > 1) {
      openWindow();
    } else {
      remainingImmediateCount = IMMEDIATE_COUNT;
    }
    runWaitingTasks();
  }

  private void runWaitingTasks() {
    List<Runnable> tasks = waitingTasks;
    waitingTasks = new ArrayList<>();
    tasks.forEach(Runnable::run);
  }
}
