package io.puffinwal.storage;

/**
 * A snapshot of a store's gauges and counters.
 *
 * @param usedBytes space that is not available for new records: live data and garbage
 * @param liveBytes encoded size of the retained records
 * @param writtenBytes all bytes written to the disk since the start
 * @param syncCount group commits since the start
 * @param syncNanos their total duration
 * @param pendingSyncNanos the age of the oldest write that is not durable yet, or 0
 * @param damagedRecordCount records found damaged since the start
 */
public record StoreStatistics(
    long capacityBytes,
    long usedBytes,
    long liveBytes,
    long writtenBytes,
    long syncCount,
    long syncNanos,
    long pendingSyncNanos,
    long damagedRecordCount) {}
