package io.puffinwal.ownership;

/**
 * The state of a log after its records below {@code endSequence}.
 *
 * @param state what {@link LogState#writeSnapshot} wrote; nobody may modify the array
 * @param timestampMillis no record that it covers has a greater timestamp, or 0. A store need not
 *     keep it
 */
@SuppressWarnings("ArrayRecordComponent") // Avoids a copy of a large state.
public record Snapshot(long endSequence, byte[] state, long timestampMillis) {
  /** Creates a snapshot without a timestamp. */
  public Snapshot(long endSequence, byte[] state) {
    this(endSequence, state, 0);
  }
}
