package io.puffinwal.client;

import java.time.Duration;

/**
 * The current state of one writer's appends. All values are zero once it has stopped.
 *
 * @param latency the longest time from acceptance to commit in about the last 10 s, or the wait so
 *     far if that is longer. A writer measures one append at a time, so it may miss a slower one
 * @param pendingAppendCount accepted appends without an outcome
 * @param pendingBytes their memory
 */
public record WriterMetrics(Duration latency, long pendingAppendCount, long pendingBytes) {}
