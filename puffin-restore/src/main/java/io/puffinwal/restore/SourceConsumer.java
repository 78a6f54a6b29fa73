package io.puffinwal.restore;

import java.util.Map;

/**
 * One consumer of a {@link RestoreSource}.
 *
 * @param principal its owner, or empty if it has none
 * @param isExpired if true, the source has released its records, and it has no cursors
 * @param cursorsByLogName the first sequence that it has not committed. In a log without a cursor,
 *     it starts at the first restored record
 */
public record SourceConsumer(
    String name,
    String logPrefix,
    String principal,
    boolean isExpired,
    Map<String, Long> cursorsByLogName) {
  /** Copies {@code cursorsByLogName}. */
  public SourceConsumer {
    cursorsByLogName = Map.copyOf(cursorsByLogName);
  }

  boolean followsLog(SourceLog log) {
    return !isExpired && !log.isDeleted() && log.name().startsWith(logPrefix);
  }

  /**
   * Returns the sequence at which it resumes in {@code log}. A cursor beyond the source's records
   * would skip those that the next writer appends at the same sequences.
   */
  long getResumeSequence(SourceLog log) {
    return Math.clamp(
        cursorsByLogName.getOrDefault(log.name(), 0L), log.firstSequence(), log.endSequence());
  }
}
