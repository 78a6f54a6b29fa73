package io.puffinwal.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The disk takes 0.5 ms per commit, and 1 ms per 250 KB. */
class WriteWindowEstimatorTest {
  private static final int COMMIT_BYTES = 250_000;
  private static final long FIXED_LATENCY_NANOS = 500_000;
  private static final long COMMIT_NANOS = 1_500_000;

  private final WriteWindowEstimator estimator = new WriteWindowEstimator();

  @Test
  void rareShortCommitsDoNotInflateTheWindow() {
    recordCommits(20, 1000);

    assertThat(estimator.getWindowBytes()).isBetween(240_000L, 275_000L);
  }

  @Test
  void frequentSlowCommitsDoNotShrinkTheWindow() {
    recordCommits(2, 10 * COMMIT_NANOS);

    assertThat(estimator.getWindowBytes()).isBetween(240_000L, 275_000L);
  }

  /** One of {@code outlierPeriod} large commits, including the last, takes {@code outlierNanos}. */
  private void recordCommits(int outlierPeriod, long outlierNanos) {
    for (int count = 1; count <= 1000; count++) {
      estimator.recordCommit(1000, FIXED_LATENCY_NANOS);
      estimator.recordCommit(
          COMMIT_BYTES, count % outlierPeriod == 0 ? outlierNanos : COMMIT_NANOS);
    }
  }
}
