package io.puffinwal.backup;

/**
 * The state of one {@link BackupInstance}. Its counts start at 0.
 *
 * @param shardCount the shards that it uploads at present
 * @param watermarkMillis the least watermark of those shards; 0 if it has none, or one of them has
 *     no watermark yet
 */
public record BackupMetrics(
    int shardCount,
    long watermarkMillis,
    long uploadCount,
    long payloadBytes,
    long uploadFailureCount,
    long compactionFailureCount) {}
