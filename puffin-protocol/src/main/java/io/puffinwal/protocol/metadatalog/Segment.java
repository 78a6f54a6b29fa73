package io.puffinwal.protocol.metadatalog;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;

/**
 * One segment of a log.
 *
 * @param epoch the epoch that created it
 * @param ownerId the opener that held {@code epoch}, which reveals a second owner (R22); 0 if the
 *     segment was created in format 1
 * @param endSequence its exclusive end if it is closed, otherwise {@code startSequence}
 * @param closingEpoch the epoch in which its end was committed, or 0 while it is open
 */
public record Segment(
    long epoch,
    int ordinal,
    long ownerId,
    int partition,
    long startSequence,
    long endSequence,
    long closingEpoch) {

  /**
   * R10: an epoch's ordinals start at 30 bits of its random owner id, or at 28 with timestamps. Two
   * histories (R22) can grant the same epoch, and must not store different records under one
   * segment id.
   */
  static Segment createFirst(
      long epoch, long ownerId, int partition, long startSequence, boolean hasTimestamps) {
    int randomBits = (int) (ownerId >>> (Long.SIZE - 30));
    int ordinal =
        hasTimestamps ? QuorumLogId.FIRST_TIMESTAMPED_ORDINAL + randomBits / 4 : randomBits;
    return createOpen(epoch, ordinal, ownerId, partition, startSequence);
  }

  static Segment createOpen(
      long epoch, int ordinal, long ownerId, int partition, long startSequence) {
    return new Segment(epoch, ordinal, ownerId, partition, startSequence, startSequence, 0);
  }

  public boolean isClosed() {
    return closingEpoch != 0;
  }

  public QuorumLogId getId(LogName name) {
    return new QuorumLogId(name, partition, epoch, ordinal);
  }

  /**
   * Returns the commit position that a committed {@code truncationPoint} implies. For a closed
   * segment, it must be at least the committed truncation point of the entry that lists it.
   */
  public Position getCommit(long truncationPoint) {
    long index = truncationPoint - startSequence;
    if (isClosed()) {
      long recordCount = endSequence - startSequence;
      return new Position(
          closingEpoch,
          recordCount,
          truncationPoint == 0 ? Position.NO_TRUNCATION : Math.min(index, recordCount));
    }
    return index > 0 ? Position.ofTruncation(epoch, index) : Position.ZERO;
  }

  /** Converts a {@link Position#truncationIndex} of this segment to a sequence. */
  public long getTruncationPoint(long truncationIndex) {
    return startSequence + Math.max(-startSequence, truncationIndex);
  }

  /** Returns true if the segment may be deleted once an entry with these values is committed. */
  public boolean isObsolete(long truncationPoint) {
    return isClosed() && (endSequence <= truncationPoint || endSequence == startSequence);
  }

  Segment close(long newEndSequence, long newClosingEpoch) {
    return new Segment(
        epoch, ordinal, ownerId, partition, startSequence, newEndSequence, newClosingEpoch);
  }
}
