package io.puffinwal.client;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A committed record.
 *
 * @param sequence its index in the log
 * @param epoch the epoch of the writer that appended it
 * @param payload its bytes; the array belongs to the receiver
 * @param timestampMillis the Unix time at which its writer accepted it, which never decreases
 *     within a log; 0 if the writer was opened below feature level 4. {@link #equals} ignores it
 * @param batchIndex its index in the atomic batch that appended it, or 0. {@link #equals} ignores
 *     it
 * @param batchSize the number of records in that batch, or 1. {@link #equals} ignores it
 * @param historyNumber rises within a log at the first open after a possible loss, so it
 *     distinguishes a lost record from its replacement. {@link #equals} ignores it
 */
@SuppressWarnings("ArrayRecordComponent") // Avoids a copy; equals compares content.
public record LogRecord(
    long sequence,
    long epoch,
    byte[] payload,
    long timestampMillis,
    int batchIndex,
    int batchSize,
    long historyNumber) {
  /** The history number of a record that was not read from a log. */
  public static final long UNKNOWN_HISTORY = -1;

  /** Creates a record without a history number. */
  public LogRecord(
      long sequence,
      long epoch,
      byte[] payload,
      long timestampMillis,
      int batchIndex,
      int batchSize) {
    this(sequence, epoch, payload, timestampMillis, batchIndex, batchSize, UNKNOWN_HISTORY);
  }

  /** Creates a record that was appended alone. */
  public LogRecord(long sequence, long epoch, byte[] payload, long timestampMillis) {
    this(sequence, epoch, payload, timestampMillis, 0, 1);
  }

  /** Creates a record without a timestamp. */
  public LogRecord(long sequence, long epoch, byte[] payload) {
    this(sequence, epoch, payload, 0);
  }

  /** Returns true for the last record of a batch, and for a record that was appended alone. */
  public boolean endsBatch() {
    return batchIndex + 1 >= batchSize;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LogRecord record
        && sequence == record.sequence
        && epoch == record.epoch
        && Arrays.equals(payload, record.payload);
  }

  @Override
  public int hashCode() {
    return Objects.hash(sequence, epoch);
  }

  /** Omits the payload, so that it never reaches a diagnostic log. */
  @Override
  public String toString() {
    return "LogRecord[sequence=%d, epoch=%d, payloadBytes=%d]"
        .formatted(sequence, epoch, payload.length);
  }
}
