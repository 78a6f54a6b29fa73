package io.puffinwal.client;

import java.util.List;

/**
 * A diagnostic snapshot of a log. Only {@code range} is linearizable.
 *
 * @param name the log's name
 * @param range the readable records
 * @param directoryPartition the partition of the metadata log, which lists the segments
 * @param directoryReplicas the metadata log's replicas, one per zone
 * @param segments the segments in sequence order
 * @param epochs the recent epochs that committed records, and the current one, in ascending order.
 *     Those that were opened below feature level 4 are omitted
 */
public record LogDescription(
    String name,
    LogRange range,
    int directoryPartition,
    List<Replica> directoryReplicas,
    List<Segment> segments,
    List<Epoch> epochs) {
  /** Creates a description without epochs. */
  public LogDescription(
      String name,
      LogRange range,
      int directoryPartition,
      List<Replica> directoryReplicas,
      List<Segment> segments) {
    this(name, range, directoryPartition, directoryReplicas, segments, List.of());
  }

  /**
   * One ownership of the log, as its opener has recorded it.
   *
   * @param epoch its number
   * @param startSequenceInclusive the sequence of its first record
   * @param openTimeMillis the Unix time of the open
   * @param principal the opener's principal; empty without TLS
   */
  public record Epoch(
      long epoch, long startSequenceInclusive, long openTimeMillis, String principal) {}

  /**
   * Consecutive records that one epoch wrote to one partition.
   *
   * @param epoch the epoch that wrote the records
   * @param ordinal distinguishes the segments of one epoch
   * @param partition the partition that stores the records
   * @param startSequenceInclusive the first sequence, which may have been truncated
   * @param endSequenceExclusive the sequence after the last committed record
   * @param replicas one per zone
   */
  public record Segment(
      long epoch,
      int ordinal,
      int partition,
      long startSequenceInclusive,
      long endSequenceExclusive,
      List<Replica> replicas) {}

  /**
   * One zone's replica. The numbers are 0 unless {@code status} is {@link ReplicaStatus#VOTER}. For
   * a segment, {@code end} and {@code commitEnd} are sequences; for a metadata log they count
   * entries.
   *
   * @param zone the replica's zone
   * @param nodeId the node of the zone's current or last voter
   * @param status whether the replica answered
   * @param promisedEpoch the replica rejects appends below this epoch
   * @param end the exclusive end of what the replica has accepted
   * @param commitEnd the exclusive end of what it knows to be committed
   * @param missingRecordCount retained records that it has yet to copy from its peers
   */
  public record Replica(
      String zone,
      String nodeId,
      ReplicaStatus status,
      long promisedEpoch,
      long end,
      long commitEnd,
      long missingRecordCount) {
    /**
     * Returns true if it is a voter that lacks records of a segment that ends at {@code
     * endSequence}.
     */
    public boolean lacksRecords(long endSequence) {
      return status == ReplicaStatus.VOTER && (missingRecordCount > 0 || end < endSequence);
    }
  }

  /** The result of asking a replica for its state. */
  public enum ReplicaStatus {
    /** The replica answered and counts in quorums. */
    VOTER,
    /** The zone has no voter in this partition at present. */
    VACANT,
    /** The replica has deleted the segment. */
    DELETED,
    /** The replica did not answer. */
    UNREACHABLE
  }
}
