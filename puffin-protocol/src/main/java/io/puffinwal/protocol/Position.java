package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one prefix of a quorum log. Positions are ordered by epoch, then by end.
 *
 * @param epoch the last epoch that wrote or recovered the prefix
 * @param end the number of records in the prefix; indexes start at 0 in every quorum log
 */
public record Position(long epoch, long end) implements Comparable<Position> {
  /** The empty prefix. */
  public static final Position ZERO = new Position(0, 0);

  public static Position decode(ByteBuf in) {
    return new Position(Wire.readVarLong(in), Wire.readVarLong(in));
  }

  public static Position max(Position left, Position right) {
    return right.isAfter(left) ? right : left;
  }

  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, epoch);
    Wire.writeVarLong(out, end);
  }

  public boolean isAfter(Position other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Position other) {
    return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(end, other.end);
  }

  /** The generated method's chain of method handles exceeds a node's inlining depth. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Position position && epoch == position.epoch && end == position.end;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(epoch) + Long.hashCode(end);
  }

  @Override
  public String toString() {
    return "(" + epoch + "," + end + ")";
  }
}
