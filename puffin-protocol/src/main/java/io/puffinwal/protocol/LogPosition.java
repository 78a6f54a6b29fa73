package io.puffinwal.protocol;

import java.util.Comparator;

/**
 * R26: how far a reader has read a log. The history number and the epoch of the last record name
 * one open, even after a loss has repeated epochs and sequences, and so identify all earlier
 * records. The order is by history number first, so a replacing record follows every lost one.
 *
 * @param epoch {@link #UNKNOWN_EPOCH} if only the sequence can be verified
 * @param sequence the one after the last record
 */
public record LogPosition(long historyNumber, long epoch, long sequence)
    implements Comparable<LogPosition> {
  public static final long UNKNOWN_EPOCH = 0;

  /** The position before any record, which every log contains. */
  public static final LogPosition START = new LogPosition(0, UNKNOWN_EPOCH, 0);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::historyNumber)
          .thenComparingLong(LogPosition::sequence)
          .thenComparingLong(LogPosition::epoch);

  public static LogPosition max(LogPosition left, LogPosition right) {
    return left.compareTo(right) >= 0 ? left : right;
  }

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
