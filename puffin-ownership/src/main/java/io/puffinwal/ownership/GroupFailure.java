package io.puffinwal.ownership;

/**
 * One failure that {@link GroupMetrics#failureCount} or {@link GroupMetrics#snapshotFailureCount}
 * has counted.
 *
 * @param index the number of earlier failures of this member
 */
public record GroupFailure(long index, Operation operation, String logName, Throwable cause) {
  /** What has failed. */
  public enum Operation {
    /** Building a standby or taking the log over. The member has discarded the state. */
    LOAD,
    /** Serving the log. The member has discarded the state. */
    SERVING,
    /** Writing or saving a snapshot. */
    SNAPSHOT,
    /** Truncating the log after a snapshot. */
    TRUNCATION
  }
}
