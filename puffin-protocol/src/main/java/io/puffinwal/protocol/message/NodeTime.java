package io.puffinwal.protocol.message;

/**
 * The answer to {@link GetTime}, which waits for neither the disk nor the cluster state.
 *
 * @param wallClockMillis the Unix time on the node's clock
 */
public record NodeTime(@Field(1) long wallClockMillis) implements Message {}
