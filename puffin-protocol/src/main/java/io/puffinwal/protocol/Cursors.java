package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * R26: the cursors of one log, by consumer id. Each only grows, so replicas merge them in any
 * order. Immutable.
 *
 * <p>From feature level 5 on, a cursor can have a tag: a residue of the epoch of its last record.
 * Its value is then {@code ~(sequence << 16 | tag)}. The encoding complements both the id and that
 * value, so version 0.3.0 would find no cursor instead of too great a one.
 */
public final class Cursors {
  public static final Cursors NONE = new Cursors(new long[0]);

  /** One cursor. {@code tag} is 0 if it has none. */
  public record Cursor(long sequence, long tag) {
    public static final Cursor NONE = new Cursor(0, 0);

    /** Returns true if its last record is known not to be of {@code epoch}, where 0 is unknown. */
    public boolean contradictsEpoch(long epoch) {
      return tag != 0 && epoch != 0 && tag != computeTag(epoch);
    }
  }

  /** The id of no consumer. Its entry holds {@link #getRemovalVersion}. */
  private static final long REMOVAL_ID = 0;

  private static final int TAG_BITS = 16;
  private static final long MAX_TAG = (1 << TAG_BITS) - 1;
  private static final long MAX_TAGGED_SEQUENCE = Long.MAX_VALUE >>> TAG_BITS;

  /** Pairs of a consumer id and a value, in the order of the ids. */
  private final long[] pairs;

  private Cursors(long[] pairs) {
    this.pairs = pairs;
  }

  public static Cursors of(long consumerId, long sequence) {
    return new Cursors(new long[] {consumerId, sequence});
  }

  /** {@code epoch} is that of the record before {@code sequence}, or 0 if it is unknown. */
  public static Cursors of(long consumerId, long sequence, long epoch) {
    return epoch == 0 || sequence > MAX_TAGGED_SEQUENCE
        ? of(consumerId, sequence)
        : new Cursors(new long[] {consumerId, ~(sequence << TAG_BITS | computeTag(epoch))});
  }

  private static long computeTag(long epoch) {
    return 1 + epoch % MAX_TAG;
  }

  private static long extractSequence(long value) {
    return value < 0 ? ~value >>> TAG_BITS : value;
  }

  /** A total order: by sequence, and then by tag, with an untagged value first. */
  private static long selectGreater(long value, long other) {
    int order = Long.compare(extractSequence(value), extractSequence(other));
    return order == 0 ? Math.min(value, other) : order > 0 ? value : other;
  }

  public boolean isEmpty() {
    return pairs.length == 0;
  }

  /** Returns their size on the heap. Each is at most 2 bytes larger when it is encoded. */
  public int getSizeBytes() {
    return pairs.length * Long.BYTES;
  }

  /** Returns the greatest cursor of {@code consumerIds}, or 0. */
  public long getSequence(List<Long> consumerIds) {
    return extractSequence(getValue(consumerIds));
  }

  /** The same, with its tag. */
  public Cursor getCursor(List<Long> consumerIds) {
    long value = getValue(consumerIds);
    return new Cursor(extractSequence(value), value < 0 ? ~value & MAX_TAG : 0);
  }

  private long getValue(List<Long> consumerIds) {
    long value = 0;
    for (long consumerId : consumerIds) {
      value = selectGreater(value, getValue(consumerId));
    }
    return value;
  }

  private long getValue(long consumerId) {
    for (int low = 0, high = pairs.length / 2; low < high; ) {
      int middle = (low + high) >>> 1;
      if (pairs[2 * middle] == consumerId) {
        return pairs[2 * middle + 1];
      } else if (pairs[2 * middle] < consumerId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 0;
  }

  /** Returns the ids of the consumers whose cursor exceeds {@code sequence}. */
  public List<Long> listIdsAbove(long sequence) {
    List<Long> consumerIds = new ArrayList<>();
    for (int index = 0; index < pairs.length; index += 2) {
      if (pairs[index] != REMOVAL_ID && extractSequence(pairs[index + 1]) > sequence) {
        consumerIds.add(pairs[index]);
      }
    }
    return consumerIds;
  }

  /** Returns the maximum of each cursor. */
  public Cursors mergeWith(Cursors other) {
    if (other.isEmpty() || equals(other)) {
      return this;
    }
    long[] merged = new long[pairs.length + other.pairs.length];
    int length = 0;
    for (int left = 0, right = 0; left < pairs.length || right < other.pairs.length; length += 2) {
      boolean takesLeft =
          right == other.pairs.length || (left < pairs.length && pairs[left] <= other.pairs[right]);
      merged[length] = takesLeft ? pairs[left] : other.pairs[right];
      if (takesLeft) {
        merged[length + 1] = pairs[left + 1];
        left += 2;
      }
      if (right < other.pairs.length && other.pairs[right] == merged[length]) {
        merged[length + 1] = selectGreater(merged[length + 1], other.pairs[right + 1]);
        right += 2;
      }
    }
    return new Cursors(Arrays.copyOf(merged, length));
  }

  /**
   * Returns the last version of the cluster state by which cursors were removed, or 0. In an
   * earlier state, a consumer without a cursor may have had one.
   */
  public long getRemovalVersion() {
    return extractSequence(getValue(REMOVAL_ID));
  }

  /** Removes the cursors of the consumers that are dropped in the state of {@code stateVersion}. */
  public Cursors removeIf(LongPredicate isDropped, long stateVersion) {
    long[] kept = new long[pairs.length];
    int length = 0;
    for (int index = 0; index < pairs.length; index += 2) {
      if (!isDropped.test(pairs[index])) {
        kept[length++] = pairs[index];
        kept[length++] = pairs[index + 1];
      }
    }
    return length == pairs.length
        ? this
        : new Cursors(Arrays.copyOf(kept, length)).mergeWith(of(REMOVAL_ID, stateVersion));
  }

  /** R19: returns a hash that is 0 without cursors. */
  public long computeDigest() {
    long digest = 0;
    for (long value : pairs) {
      digest = Wire.mixBits(digest + value);
    }
    return digest;
  }

  static Cursors decode(ByteBuf in) {
    long[] pairs = new long[2 * Wire.readLength(in)];
    for (int index = 0; index < pairs.length; index += 2) {
      long key = in.readLong();
      long value = Wire.readVarLong(in);
      pairs[index] = key < 0 ? ~key : key;
      pairs[index + 1] = key < 0 ? ~value : value;
    }
    return new Cursors(pairs);
  }

  void encode(ByteBuf out) {
    Wire.writeVarLong(out, pairs.length / 2);
    for (int index = 0; index < pairs.length; index += 2) {
      long value = pairs[index + 1];
      out.writeLong(value < 0 ? ~pairs[index] : pairs[index]);
      Wire.writeVarLong(out, value < 0 ? ~value : value);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cursors cursors && Arrays.equals(pairs, cursors.pairs);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(pairs);
  }

  @Override
  public String toString() {
    return Arrays.toString(pairs);
  }
}
