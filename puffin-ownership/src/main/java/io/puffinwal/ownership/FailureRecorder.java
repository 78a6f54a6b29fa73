package io.puffinwal.ownership;

import io.puffinwal.ownership.GroupFailure.Operation;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Counts the failures of one member, and retains the latest ones. Thread-safe. */
final class FailureRecorder {
  static final int MAX_RETAINED_COUNT = 64;

  private final Queue<GroupFailure> recentFailures = new ArrayDeque<>();
  private long stateFailureCount;
  private long snapshotFailureCount;

  synchronized void recordFailure(Operation operation, String logName, Throwable cause) {
    if (recentFailures.size() == MAX_RETAINED_COUNT) {
      recentFailures.remove();
    }
    recentFailures.add(
        new GroupFailure(stateFailureCount + snapshotFailureCount, operation, logName, cause));
    switch (operation) {
      case LOAD, SERVING -> stateFailureCount++;
      case SNAPSHOT, TRUNCATION -> snapshotFailureCount++;
    }
  }

  synchronized List<GroupFailure> listRecentFailures() {
    return List.copyOf(recentFailures);
  }

  synchronized long getStateFailureCount() {
    return stateFailureCount;
  }

  synchronized long getSnapshotFailureCount() {
    return snapshotFailureCount;
  }
}
