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
 */
@SuppressWarnings("ArrayRecordComponent") // Avoids a copy; equals compares content.
public record LogRecord(long sequence, long epoch, byte[] payload) {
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
