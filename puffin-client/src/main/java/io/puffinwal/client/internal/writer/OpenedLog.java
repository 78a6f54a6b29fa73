package io.puffinwal.client.internal.writer;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.metadatalog.MetadataEntry;

/**
 * The committed first entry of an epoch.
 *
 * @param continuityLossCount R29: the event loop's count when the epoch was granted
 */
record OpenedLog(
    QuorumLogId metadataLogId,
    MetadataEntry entry,
    Position position,
    long confirmedTombstoneGeneration,
    long timestampFloorMillis,
    long continuityLossCount) {}
