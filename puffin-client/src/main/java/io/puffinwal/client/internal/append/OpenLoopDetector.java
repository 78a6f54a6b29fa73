package io.puffinwal.client.internal.append;

/**
 * Detects a steady stream of appends that does not wait for commits. Callers that do wait append
 * soon after a commit, and then not until the next one. So a sample is the interval between two
 * commits, and it is positive if its second half has an append. Not thread-safe.
 */
final class OpenLoopDetector {
  /** Within a shorter interval, the reaction to its first commit may reach its second half. */
  private static final long MIN_SAMPLE_NANOS = 500_000;

  /**
   * A sample above 50,000 records/s is negative. Its flushes are large anyway, and so many waiting
   * callers react too slowly to be told from a stream.
   */
  private static final long MIN_NANOS_PER_RECORD = 20_000;

  // A positive sample adds 1, so the score rises only if two thirds of the samples are positive.
  private static final int NEGATIVE_SAMPLE_PENALTY = 2;
  private static final int OPEN_LOOP_SCORE = 128;
  private static final int MAX_SCORE = 144;

  /** This many negative samples in a row reset the score. */
  private static final int MAX_NEGATIVE_SAMPLE_COUNT = 3;

  private long sampleStartNanos;
  private long sampleRecordCount;
  private int score;
  private int negativeSampleCount;

  OpenLoopDetector(long nowNanos) {
    sampleStartNanos = nowNanos;
  }

  boolean isOpenLoop() {
    return score >= OPEN_LOOP_SCORE;
  }

  /** Must precede the commit's callbacks, which may append. */
  void recordCommit(int recordCount, long nowNanos, long lastAppendNanos) {
    sampleRecordCount += recordCount;
    long sampleNanos = nowNanos - sampleStartNanos;
    if (sampleNanos < MIN_SAMPLE_NANOS) {
      return;
    }
    boolean isPositive =
        nowNanos - lastAppendNanos <= sampleNanos / 2
            && sampleRecordCount * MIN_NANOS_PER_RECORD <= sampleNanos;
    sampleStartNanos = nowNanos;
    sampleRecordCount = 0;
    if (isPositive) {
      negativeSampleCount = 0;
      score = Math.min(MAX_SCORE, score + 1);
    } else {
      boolean wasOpenLoop = isOpenLoop();
      negativeSampleCount = Math.min(MAX_NEGATIVE_SAMPLE_COUNT, negativeSampleCount + 1);
      score = Math.max(0, score - NEGATIVE_SAMPLE_PENALTY);
      // After a wrong guess, which has delayed the callers, the next one needs a full series.
      if (negativeSampleCount == MAX_NEGATIVE_SAMPLE_COUNT || (wasOpenLoop && !isOpenLoop())) {
        score = 0;
      }
    }
  }
}
