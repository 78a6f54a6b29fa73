package io.puffinwal.ownership;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.RecordPosition;

/**
 * The state of a log after its records below {@code endSequence}.
 *
 * @param state what {@link LogState#writeSnapshot} wrote. After a possible loss of records, the
 *     group appends 48 bytes that identify them. Nobody may modify the array
 * @param timestampMillis no record that it covers has a greater timestamp, or 0. A store need not
 *     keep it
 * @param epoch the epoch of the last record that it covers, or 0 if that is unknown
 * @param openTimeMillis the time of that epoch's open, or 0. A store should keep it and {@code
 *     epoch}, with which the group recognizes a snapshot of records that its log has lost
 */
@SuppressWarnings("ArrayRecordComponent") // Avoids a copy of a large state.
public record Snapshot(
    long endSequence, byte[] state, long timestampMillis, long epoch, long openTimeMillis) {
  /** Creates a snapshot whose records are identified only by {@code endSequence}. */
  public Snapshot(long endSequence, byte[] state, long timestampMillis) {
    this(endSequence, state, timestampMillis, 0, 0);
  }

  /** The same, without a timestamp. */
  public Snapshot(long endSequence, byte[] state) {
    this(endSequence, state, 0);
  }

  Snapshot(RecordPosition position, byte[] state, long timestampMillis) {
    this(
        position.endSequence(),
        state,
        timestampMillis,
        position.epoch(),
        position.openTimeMillis());
  }

  /** Returns what the store knows, which lacks the history number. */
  RecordPosition getPosition() {
    return new RecordPosition(endSequence, epoch, openTimeMillis, LogRecord.UNKNOWN_HISTORY);
  }
}
