package io.puffinwal.storage;

import java.util.List;
import java.util.UUID;

/**
 * The result of verifying a data directory offline.
 *
 * @param hasLostState as {@link LogStore#hasLostState}
 * @param hasTornWrite true if the last write is incomplete, which is normal after a crash
 * @param recordCount intact records
 * @param recordBytes their encoded size
 * @param problems one description per finding, at most 100; empty if the directory is intact
 */
public record InspectionReport(
    int formatVersion,
    UUID clusterId,
    String nodeId,
    DiskMark mark,
    boolean hasLostState,
    boolean hasTornWrite,
    int logCount,
    long recordCount,
    long recordBytes,
    long damagedRecordCount,
    List<String> problems) {}
