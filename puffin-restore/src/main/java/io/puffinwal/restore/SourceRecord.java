package io.puffinwal.restore;

/**
 * One record of a {@link RestoreSource}.
 *
 * @param timestampMillis never decreases within a log; 0 if the record has none
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
public record SourceRecord(byte[] payload, long timestampMillis) {}
