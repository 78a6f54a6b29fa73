package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one prefix of a quorum log, and how far a segment's log is truncated. A later epoch
 * supersedes an earlier one. Within an epoch, the other two fields grow independently, so that a
 * truncation can commit while records are refused (R14).
 *
 * @param epoch the last epoch that wrote or recovered the prefix
 * @param end the number of records in the prefix; indexes start at 0 in every quorum log
 * @param truncationIndex the log's truncation point minus the segment's start sequence, so it is
 *     negative for a point in an earlier segment. At most {@code end}
 */
public record Position(long epoch, long end, long truncationIndex) implements Comparable<Position> {
  public static final long NO_TRUNCATION = Long.MIN_VALUE;

  /** The truncation index of an ownership check. It precedes every record of the log. */
  public static final long OWNERSHIP_CHECK = -4 * Limits.MAX_RECORD_COUNT;

  /** The empty prefix. */
  public static final Position ZERO = new Position(0, 0);

  public Position(long epoch, long end) {
    this(epoch, end, NO_TRUNCATION);
  }

  /** Returns the least position of {@code epoch} that has {@code truncationIndex}. */
  public static Position ofTruncation(long epoch, long truncationIndex) {
    return new Position(epoch, Math.max(0, truncationIndex), truncationIndex);
  }

  public static Position decode(ByteBuf in) {
    return new Position(Wire.readVarLong(in), Wire.readVarLong(in), readTruncationIndex(in));
  }

  private static long readTruncationIndex(ByteBuf in) {
    int sign = Integer.signum(in.readByte());
    return sign == 0 ? NO_TRUNCATION : sign * Wire.readVarLong(in);
  }

  /** R3: returns the position of the later epoch, or each field's maximum within one epoch. */
  public static Position max(Position left, Position right) {
    if (left.epoch != right.epoch) {
      return left.epoch > right.epoch ? left : right;
    }
    return new Position(left.epoch, Math.max(left.end, right.end), left.truncationIndex)
        .truncateBelow(right.truncationIndex);
  }

  /** Like {@link #max}, but keeps both truncations, which is valid only for committed ones. */
  public static Position mergeCommits(Position left, Position right) {
    return max(left, right).truncateBelow(Math.max(left.truncationIndex, right.truncationIndex));
  }

  /** Writes {@code epoch end sign:i8 [magnitude]}, where a sign of 0 means no truncation. */
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, epoch);
    Wire.writeVarLong(out, end);
    if (truncationIndex == NO_TRUNCATION) {
      out.writeByte(0);
    } else {
      Wire.writeVarLong(out.writeByte(truncationIndex < 0 ? -1 : 1), Math.abs(truncationIndex));
    }
  }

  /** Raises the truncation index to {@code index}, if that is higher. */
  public Position truncateBelow(long index) {
    return index > truncationIndex ? new Position(epoch, end, index) : this;
  }

  /** Returns the epoch and the end alone. */
  public Position withoutTruncation() {
    return new Position(epoch, end);
  }

  /**
   * Returns true unless {@code other} includes this position. Two positions of one epoch may each
   * be after the other.
   */
  public boolean isAfter(Position other) {
    return epoch != other.epoch
        ? epoch > other.epoch
        : end > other.end || truncationIndex > other.truncationIndex;
  }

  /** Orders by epoch, then by end, then by truncation index. */
  @Override
  public int compareTo(Position other) {
    int order = Long.compare(epoch, other.epoch);
    order = order != 0 ? order : Long.compare(end, other.end);
    return order != 0 ? order : Long.compare(truncationIndex, other.truncationIndex);
  }

  /** The generated method's chain of method handles exceeds a node's inlining depth. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Position position && compareTo(position) == 0;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(epoch) + Long.hashCode(end);
  }

  @Override
  public String toString() {
    return "("
        + epoch
        + ","
        + end
        + (truncationIndex == NO_TRUNCATION ? "" : "," + truncationIndex)
        + ")";
  }
}
