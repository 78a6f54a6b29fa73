package io.puffinwal.server.read;

import io.puffinwal.runtime.EventLoop;
import io.puffinwal.server.session.Session;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * Runs the store reads of one priority: a bounded number at a time, in turn across sessions, only
 * for sessions that keep up with their responses, and in slices that let appends interleave.
 */
final class ReadScheduler {
  /** Starts a read and reports its size when it is complete, which may be during the call. */
  interface ReadTask {
    void start(IntConsumer onComplete);
  }

  private static final int MAX_SLICE_BYTES = 512 << 10;
  private static final int MAX_SLICE_TASK_COUNT = 256;
  private static final Duration WRITABILITY_CHECK_DELAY = Duration.ofMillis(1);

  private final EventLoop loop;
  private final int maxRunningCount;

  /** Sessions with waiting tasks, the next one to be served first. */
  private final LinkedHashMap<Session, ArrayDeque<ReadTask>> tasksBySession = new LinkedHashMap<>();

  private int runningCount;
  private int sliceBytes;
  private boolean isSliceQueued;
  private boolean isWritabilityCheckScheduled;

  ReadScheduler(EventLoop loop, int maxRunningCount) {
    this.loop = loop;
    this.maxRunningCount = maxRunningCount;
  }

  int getQueuedCount(Session session) {
    ArrayDeque<ReadTask> tasks = tasksBySession.get(session);
    return tasks == null ? 0 : tasks.size();
  }

  void submit(Session session, ReadTask task) {
    tasksBySession.computeIfAbsent(session, key -> new ArrayDeque<>()).add(task);
    queueSlice();
  }

  private void queueSlice() {
    if (!isSliceQueued && !tasksBySession.isEmpty() && runningCount < maxRunningCount) {
      isSliceQueued = true;
      loop.execute(this::runSlice);
    }
  }

  private void runSlice() {
    sliceBytes = 0;
    int taskCount = 0;
    int blockedCount = 0;
    while (blockedCount < tasksBySession.size()
        && runningCount < maxRunningCount
        && sliceBytes < MAX_SLICE_BYTES
        && taskCount < MAX_SLICE_TASK_COUNT) {
      Map.Entry<Session, ArrayDeque<ReadTask>> next = tasksBySession.pollFirstEntry();
      Session session = next.getKey();
      if (session.isClosed()) {
        continue;
      }
      ArrayDeque<ReadTask> tasks = next.getValue();
      ReadTask task = session.isWritable() ? tasks.removeFirst() : null;
      if (!tasks.isEmpty()) {
        tasksBySession.put(session, tasks);
      }
      blockedCount = task == null ? blockedCount + 1 : 0;
      if (task != null) {
        taskCount++;
        runningCount++;
        task.start(this::handleCompletion);
      }
    }
    isSliceQueued = false;
    if (blockedCount < tasksBySession.size()) {
      queueSlice();
    } else if (blockedCount > 0 && !isWritabilityCheckScheduled) {
      isWritabilityCheckScheduled = true;
      loop.schedule(
          WRITABILITY_CHECK_DELAY.toNanos(),
          () -> {
            isWritabilityCheckScheduled = false;
            queueSlice();
          });
    }
  }

  private void handleCompletion(int sizeBytes) {
    runningCount--;
    sliceBytes += sizeBytes;
    queueSlice();
  }
}
