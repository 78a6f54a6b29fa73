package io.puffinwal.client.internal.append;

/**
 * Tells from the recent waits for a flush whether a longer wait would gather more records. A wait
 * is effective if an append arrived late in it. Callers that wait for their own appends add nothing
 * then, and every delay lowers their throughput. Not thread-safe.
 */
final class WaitClassifier {
  /** After this many ineffective waits in a row, 64 times as many flushes do not wait. */
  private static final int CLOSED_LOOP_WAIT_COUNT = 8;

  // An effective wait adds 1 to the score, so an open loop needs two for each ineffective one.
  private static final int INEFFECTIVE_WAIT_PENALTY = 2;
  private static final int OPEN_LOOP_SCORE = 128;
  private static final int MAX_SCORE = 160;

  /** This many ineffective waits in a row end an open loop at once. */
  private static final int SCORE_RESET_WAIT_COUNT = 3;

  private int score;
  private int ineffectiveWaitCount;
  private int undelayedFlushCount;

  /** Returns true if appends arrive steadily, whether or not earlier ones have committed. */
  boolean isOpenLoop() {
    return score >= OPEN_LOOP_SCORE;
  }

  /** Returns true if waits have only delayed the callers. */
  boolean isClosedLoop() {
    return undelayedFlushCount > 0;
  }

  /** Counts a wait that has delayed records. */
  void recordWait(boolean isEffective) {
    ineffectiveWaitCount = isEffective ? 0 : ineffectiveWaitCount + 1;
    addScore(isEffective ? 1 : -INEFFECTIVE_WAIT_PENALTY);
    if (ineffectiveWaitCount == SCORE_RESET_WAIT_COUNT) {
      score = 0;
    } else if (ineffectiveWaitCount == CLOSED_LOOP_WAIT_COUNT) {
      ineffectiveWaitCount = 0;
      undelayedFlushCount = 64 * CLOSED_LOOP_WAIT_COUNT;
    }
  }

  /** Counts a wait without any append. It has delayed nothing, so it is no sign of a closed loop. */
  void recordEmptyWait() {
    addScore(-INEFFECTIVE_WAIT_PENALTY);
  }

  /** Counts a flush that has sent records. */
  void recordFlush() {
    undelayedFlushCount = Math.max(0, undelayedFlushCount - 1);
  }

  private void addScore(int change) {
    score = Math.max(0, Math.min(MAX_SCORE, score + change));
  }
}
