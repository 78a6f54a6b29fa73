package io.puffinwal.ownership;

/**
 * The state of a log after its records below {@code endSequence}.
 *
 * @param state what {@link LogState#writeSnapshot} wrote; nobody may modify the array
 */
@SuppressWarnings("ArrayRecordComponent") // Avoids a copy of a large state.
public record Snapshot(long endSequence, byte[] state) {}
