package io.puffinwal.client;

import java.time.Duration;

/**
 * The current state of one writer's appends. All values are zero once it has stopped.
 *
 * @param latency the longest time from acceptance to commit in about the last 10 s, or the wait so
 *     far if that is longer. A writer measures one append at a time, so it may miss a slower one.
 *     With a callback executor, the longest wait of an outcome for that executor is added
 * @param pendingAppendCount accepted appends whose outcome the application has not received
 * @param pendingBytes the memory of those that are not committed
 */
public record WriterMetrics(Duration latency, long pendingAppendCount, long pendingBytes) {}
