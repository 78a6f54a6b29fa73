package io.puffinwal.ownership;

import io.puffinwal.ownership.internal.io.GroupLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the application's calls that have exceeded their timeout and not returned, because each
 * keeps a thread. A log with two of them starts a further call only after a delay, which doubles
 * with each. Their number thus grows with the logarithm of the time. Thread-safe.
 */
final class BlockedCalls {
  private static final int UNDELAYED_CALL_COUNT = 2;
  private static final Duration MIN_DELAY = Duration.ofMinutes(1);

  private record Entry(int callCount, long lastTimeoutNanos) {}

  private final GroupLoop loop;
  private final Map<String, Entry> entryByLog = new HashMap<>();

  BlockedCalls(GroupLoop loop) {
    this.loop = loop;
  }

  synchronized void addCall(String logName) {
    Entry entry = entryByLog.get(logName);
    entryByLog.put(logName, new Entry(entry == null ? 1 : entry.callCount + 1, loop.getNanoTime()));
  }

  synchronized void removeCall(String logName) {
    entryByLog.computeIfPresent(
        logName,
        (name, entry) ->
            entry.callCount == 1 ? null : new Entry(entry.callCount - 1, entry.lastTimeoutNanos));
  }

  /** Throws {@link IllegalStateException} if the log must not start a further call yet. */
  synchronized void checkLog(String logName) {
    Entry entry = entryByLog.get(logName);
    if (entry == null || entry.callCount < UNDELAYED_CALL_COUNT) {
      return;
    }
    double delayNanos =
        Math.scalb((double) MIN_DELAY.toNanos(), entry.callCount - UNDELAYED_CALL_COUNT);
    double remainingNanos = delayNanos - (double) (loop.getNanoTime() - entry.lastTimeoutNanos);
    if (remainingNanos > 0) {
      throw new IllegalStateException(
          ("Earlier calls for this log have timed out and still block their threads: log=%s"
                  + " blockedCallCount=%d retryDelaySeconds=%.0f. A thread dump shows them.")
              .formatted(logName, entry.callCount, remainingNanos / 1e9));
    }
  }
}
