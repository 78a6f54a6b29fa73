package io.puffinwal.protocol;

import java.util.Comparator;

/**
 * R26: how far a reader has read a log. The history number and the epoch of the last record name
 * one open, even after a loss has repeated epochs and sequences, and so identify all earlier
 * records. The order is by history number first, so a replacing record follows every lost one.
 *
 * @param epoch {@link #UNKNOWN_EPOCH} if only the sequence can be verified, or the negated {@link
 *     #computeTag tag} of a cursor that was stored below feature level 7
 * @param sequence the one after the last record
 */
public record LogPosition(long historyNumber, long epoch, long sequence)
    implements Comparable<LogPosition> {
  public static final long UNKNOWN_EPOCH = 0;

  /** The position before any record, which every log contains. */
  public static final LogPosition START = new LogPosition(0, UNKNOWN_EPOCH, 0);

  static final long MAX_TAG = (1 << 16) - 1;

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::historyNumber)
          .thenComparingLong(LogPosition::sequence)
          .thenComparingLong(LogPosition::epoch);

  public static LogPosition max(LogPosition left, LogPosition right) {
    return left.compareTo(right) >= 0 ? left : right;
  }

  /** Returns the residue of {@code epoch} that a cursor stores below feature level 7. */
  static long computeTag(long epoch) {
    return 1 + epoch % MAX_TAG;
  }

  /** Returns false if the last record is known not to be of {@code otherEpoch}. */
  public boolean matchesEpoch(long otherEpoch) {
    return epoch == UNKNOWN_EPOCH || epoch == otherEpoch || epoch == -computeTag(otherEpoch);
  }

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
