package io.puffinwal.client;

/**
 * Counters since the client was built, and gauges. The values are read one by one, not atomically.
 *
 * @param committedAppendCount appends that committed
 * @param committedPayloadBytes their total payload size
 * @param rejectedAppendCount accepted appends that were rejected
 * @param unknownAppendCount appends that completed with an unknown outcome
 * @param backpressureCount appends refused with {@link BackpressureException}
 * @param retransmissionCount times that uncommitted records were sent to a replica again
 * @param openedWriterCount successful opens
 * @param fencedWriterCount writers that a later epoch fenced
 * @param rollCount moves of a log to another partition
 * @param readRecordCount records fetched for readers
 * @param checksumFailureCount responses that were discarded for a wrong record checksum
 * @param activeWriterCount gauge: writers that have not stopped
 * @param pendingBytes gauge: memory of accepted appends without an outcome
 */
public record ClientMetrics(
    long committedAppendCount,
    long committedPayloadBytes,
    long rejectedAppendCount,
    long unknownAppendCount,
    long backpressureCount,
    long retransmissionCount,
    long openedWriterCount,
    long fencedWriterCount,
    long rollCount,
    long readRecordCount,
    long checksumFailureCount,
    long activeWriterCount,
    long pendingBytes) {}
