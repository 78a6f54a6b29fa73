package io.puffinwal.server.replica;

import java.util.List;

/**
 * How far a node's voters are from holding every record.
 *
 * @param voterCount partitions in which the node votes
 * @param joiningCount partitions that it has yet to join, or that have never had a quorum
 * @param unsynchronizedCount partitions whose state it has not yet delivered to every other voter
 * @param missingRecordCount retained records that its voters have yet to copy
 * @param missingOrphanRecordCount the part of those in segments that their log will never list
 * @param historyPartitionCount partitions whose records it holds as a former member
 * @param repairedBytes record bytes copied from peers since the start
 * @param repairedRecordCount the number of those records
 * @param generationSum the sum of the generations that the partition counts refer to. For some
 *     milliseconds after a change, it is less than that of the node's cluster state
 * @param failingVoterIds see {@link io.puffinwal.protocol.message.NodeReport#failingVoterIds}
 * @param hasBlockingTombstones see {@link ReplicaLimit#hasBlockingTombstones}
 */
public record RepairStatus(
    int voterCount,
    int joiningCount,
    int unsynchronizedCount,
    long missingRecordCount,
    long missingOrphanRecordCount,
    int historyPartitionCount,
    long repairedBytes,
    long repairedRecordCount,
    long generationSum,
    List<String> failingVoterIds,
    boolean hasBlockingTombstones) {}
