package io.puffinwal.restore;

/**
 * One log of a {@link RestoreSource}, which has the records [firstSequence, endSequence).
 *
 * @param truncationPoint the records below it are restored only for consumers
 * @param isDeleted if true, the log has no records, and continues at {@code endSequence} if it is
 *     created again
 * @param lastEpoch the greatest epoch that the source is known to have granted
 * @param tokenOffset the amount by which the source's epochs exceeded its fencing tokens, or 0
 * @param lastTimestampMillis the timestamp of its last record, or 0
 */
public record SourceLog(
    String name,
    long firstSequence,
    long truncationPoint,
    long endSequence,
    boolean isDeleted,
    long lastEpoch,
    long tokenOffset,
    long lastTimestampMillis) {
  /** Throws {@link IllegalArgumentException} unless the sequences ascend. */
  public SourceLog {
    if (firstSequence > truncationPoint
        || truncationPoint > endSequence
        || (isDeleted && firstSequence < endSequence)) {
      throw new IllegalArgumentException(
          "Invalid range: log=%s firstSequence=%d truncationPoint=%d endSequence=%d isDeleted=%b"
              .formatted(name, firstSequence, truncationPoint, endSequence, isDeleted));
    }
  }
}
