package io.puffinwal.restore;

/**
 * One record of a {@link RestoreSource}.
 *
 * @param timestampMillis never decreases within a log; 0 if the record has none
 * @param endsBatch false if the next record belongs to the same atomic batch
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
public record SourceRecord(byte[] payload, long timestampMillis, boolean endsBatch) {
  /** Creates a record that was appended alone. */
  public SourceRecord(byte[] payload, long timestampMillis) {
    this(payload, timestampMillis, true);
  }
}
