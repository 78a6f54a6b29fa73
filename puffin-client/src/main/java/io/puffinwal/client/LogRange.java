package io.puffinwal.client;

/**
 * The readable records of a log.
 *
 * @param epoch the epoch of the last writer that opened the log
 * @param startSequenceInclusive the truncation point
 * @param endSequenceExclusive the sequence after the last committed record
 */
public record LogRange(long epoch, long startSequenceInclusive, long endSequenceExclusive) {}
