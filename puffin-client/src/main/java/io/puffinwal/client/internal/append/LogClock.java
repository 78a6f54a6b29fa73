package io.puffinwal.client.internal.append;

/**
 * R28: the time of one epoch. It starts at a value that the nodes have confirmed, and then follows
 * the {@link SteadyClock}, until the nodes contradict it.
 *
 * @param startMillis the Unix time at {@code startNanos}, which is positive
 * @param startNanos a time of the event loop's {@link SteadyClock}
 */
public record LogClock(long startMillis, long startNanos) {
  public static final long NANOS_PER_MILLI = 1_000_000;
}
