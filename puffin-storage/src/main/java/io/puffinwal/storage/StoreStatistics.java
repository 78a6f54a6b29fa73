package io.puffinwal.storage;

/**
 * A snapshot of a store's gauges and counters.
 *
 * @param nearlyFullBytes the store is full at a sixteenth of its capacity above this size
 * @param usedBytes space that is not available for new records: live data and garbage
 * @param liveBytes encoded size of the retained records
 * @param writtenBytes all bytes written to the disk since the start
 * @param syncCount group commits since the start
 * @param syncNanos their total duration at the device, without event loop delays
 * @param pendingSyncNanos the age of the group commit that the device is working on, or 0
 * @param damagedRecordCount records found damaged or unreadable since the start
 * @param oldestTaskNumber identifies the oldest running task, such as a batch of reads, or is 0.
 *     Each task has a bounded size, so a number that persists shows a stalled read
 * @param isWritingNodeMetadata true while a value of the node metadata is not durable
 */
public record StoreStatistics(
    long capacityBytes,
    long nearlyFullBytes,
    long usedBytes,
    long liveBytes,
    long writtenBytes,
    long syncCount,
    long syncNanos,
    long pendingSyncNanos,
    long damagedRecordCount,
    long oldestTaskNumber,
    boolean isWritingNodeMetadata) {}
