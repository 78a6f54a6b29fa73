package io.puffinwal.protocol.message;

import java.util.List;

/**
 * A node's own measurements, for the controller and for health checks.
 *
 * @param generationSum the sum of all partitions' generations, which identifies the memberships
 *     that the repair counts refer to
 * @param isActiveController true if the node is the controller and reaches both a majority of zones
 *     and the metadata store
 * @param syncLatencyMicros the median of recent fsync latencies, or 0 if the disk is idle
 * @param latencyMicros the queue delay plus the fsync latency that have outlasted a short stall
 * @param unsynchronizedCount partitions whose state it has not yet delivered to every other voter
 * @param missingRecordCount retained records that its voters have yet to copy
 * @param metadataRefusal why the node refuses the metadata store's content, or empty
 * @param isDiskStalled true if its disk has completed no write within the write timeout
 * @param stateVersion the version of the cluster state on its disk
 * @param confirmedVersion the last version that its own requests have confirmed (R23), which shows
 *     that it reaches a majority of zones; at least 1
 * @param nearlyFullBytes the size up to which partitions may move to it
 * @param partitionSizes partition 0 and all others of which it has records. Empty until the node
 *     has measured them, and in the response to a direct probe that is no heartbeat
 * @param isReadStalled true if a read of its disk has exceeded the read timeout
 * @param missingOrphanRecordCount the part of {@code missingRecordCount} in segments that their log
 *     will never list (R15)
 * @param isDiskSaturated true if its recent fsyncs were slow only because of large writes
 * @param failingVoterIds the voters that have failed its repair requests on every route for 5 s,
 *     and so keep its tombstones from expiring (R15); empty below feature level 6
 * @param hasBlockingTombstones true if it is at its replica limit and has tombstones; false below
 *     feature level 6
 */
public record NodeReport(
    @Field(1) long generationSum,
    @Field(2) boolean isActiveController,
    @Field(3) long capacityBytes,
    @Field(4) long usedBytes,
    @Field(5) long liveBytes,
    @Field(6) boolean isFull,
    @Field(7) long writtenBytesPerSecond,
    @Field(8) long syncLatencyMicros,
    @Field(9) long latencyMicros,
    @Field(10) long damagedRecordCount,
    @Field(11) int unsynchronizedCount,
    @Field(12) long missingRecordCount,
    @Field(13) long repairedBytes,
    @Field(14) String metadataRefusal,
    @Field(15) boolean isDiskStalled,
    @Field(16) long stateVersion,
    @Field(17) long confirmedVersion,
    @Field(18) long nearlyFullBytes,
    @Field(19) List<PartitionSize> partitionSizes,
    @Field(20) boolean isReadStalled,
    @Field(21) long missingOrphanRecordCount,
    @Field(74) boolean isDiskSaturated,
    @Field(63) List<String> failingVoterIds,
    @Field(99) boolean hasBlockingTombstones)
    implements Message {
  /** The encoded size of the records that the node stores of one partition. */
  public record PartitionSize(@Field(1) int partition, @Field(2) long storedBytes) {}
}
