package io.puffinwal.ownership.internal.io;

/**
 * Bytes that occupy consecutive records of a log. A reader receives all of them or none.
 *
 * @param tag a number that each record repeats, such as the type of {@code body}
 */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
public record Message(long tag, byte[] body) {}
