package io.puffinwal.client;

/**
 * The stalls with one cause since the client was built. A stall is an iteration of a writer's I/O
 * thread that took 5 ms or more, during which that thread's appends waited.
 *
 * @param cause {@code off_cpu} if the thread was not running for most of the time; otherwise the
 *     message type, socket operation or class of task that took the most time
 * @param stallCount the number of such iterations
 * @param totalMicros their total duration
 */
public record LoopStallMetrics(String cause, long stallCount, long totalMicros) {}
