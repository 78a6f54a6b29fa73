package io.puffinwal.restore;

import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.ConsumerOptions;
import java.time.Duration;
import java.util.Map;

/**
 * One consumer of a {@link RestoreSource}.
 *
 * @param principal its owner, or empty if it has none
 * @param isExpired if true, the source has released its records, and it has no cursors
 * @param includesInternalLogs with {@code isExemptFromCap}, the options that its registration
 *     stores
 * @param cursorsByLogName the first sequence that it has not committed. In a log without a cursor,
 *     it starts at the first restored record
 */
public record SourceConsumer(
    String name,
    String logPrefix,
    String principal,
    boolean isExpired,
    boolean includesInternalLogs,
    boolean isExemptFromCap,
    Map<String, Long> cursorsByLogName) {
  /** Copies {@code cursorsByLogName}. */
  public SourceConsumer {
    cursorsByLogName = Map.copyOf(cursorsByLogName);
  }

  /** Creates a consumer without flags. */
  public SourceConsumer(
      String name,
      String logPrefix,
      String principal,
      boolean isExpired,
      Map<String, Long> cursorsByLogName) {
    this(name, logPrefix, principal, isExpired, false, false, cursorsByLogName);
  }

  boolean holdsLog(SourceLog log) {
    return !log.isDeleted()
        && new ConsumerDescription(
                0, name, logPrefix, principal, isExpired, includesInternalLogs, isExemptFromCap)
            .holdsLog(log.name());
  }

  /** Returns the options of an open that gives a registration the flags of this one. */
  ConsumerOptions getOptions() {
    return new ConsumerOptions(Duration.ZERO, false, includesInternalLogs, isExemptFromCap);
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
