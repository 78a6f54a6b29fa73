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
   * Returns a true commit position that covers the segment's records below {@code truncationPoint}.
   * Only an open segment's creator can have moved the truncation point into it.
   */
  public Position getCommit(long truncationPoint) {
    if (isClosed()) {
      return new Position(closingEpoch, endSequence - startSequence);
    }
    return truncationPoint > startSequence
        ? new Position(epoch, truncationPoint - startSequence)
        : Position.ZERO;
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
