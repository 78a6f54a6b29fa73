package io.puffinwal.protocol.message;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.TombstoneGenerations;

/**
 * R4: moves a replica to the position ({@code epoch}, end of {@code records}). Answered by {@link
 * AppendResponse}.
 *
 * <p>The creating epoch of a segment sends any consecutive records, or none to find out whether the
 * replica has all earlier ones. A later epoch sends a possibly empty suffix that ends at the
 * recovered tail; that append is its epoch marker. An append to a metadata log has exactly one
 * record.
 *
 * @param commit the greatest position that the sender knows to be committed; at most the new
 *     position
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}; ignored for a metadata log
 * @param truncationIndex see {@link Position}
 * @param isDraining R11: true if the writer leaves the segment once its sent records are committed.
 *     A full node then accepts those into its reserve.
 */
public record Append(
    @Field(1) QuorumLogId id,
    @Field(2) long epoch,
    @Field(3) Position commit,
    @Field(4) long confirmedTombstoneGeneration,
    @Field(5) RecordBatch records,
    @Field(value = 6, isFixed = true) long truncationIndex,
    @Field(7) boolean isDraining)
    implements QuorumLogRequest {
  public Append(
      QuorumLogId id,
      long epoch,
      Position commit,
      long confirmedTombstoneGeneration,
      RecordBatch records,
      long truncationIndex) {
    this(id, epoch, commit, confirmedTombstoneGeneration, records, truncationIndex, false);
  }

  /** Creates an append that truncates nothing. */
  public Append(
      QuorumLogId id,
      long epoch,
      Position commit,
      long confirmedTombstoneGeneration,
      RecordBatch records) {
    this(id, epoch, commit, confirmedTombstoneGeneration, records, Position.NO_TRUNCATION);
  }

  /** R14: returns the creating epoch's truncation, which proves the records below it committed. */
  public static Append createTruncation(
      QuorumLogId id, long confirmedTombstoneGeneration, long truncationIndex) {
    long end = Math.max(0, truncationIndex);
    return new Append(
        id,
        id.epoch(),
        end == 0 ? Position.ZERO : new Position(id.epoch(), end),
        confirmedTombstoneGeneration,
        RecordBatch.createEmpty(end),
        truncationIndex);
  }

  /** Returns the position that a replica includes once it has accepted this append. */
  public Position getPosition() {
    return new Position(epoch, records.getEndIndex(), truncationIndex);
  }
}
