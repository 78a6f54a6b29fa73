package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * R26: the cursors of one log, by consumer id. Each is a {@link LogPosition} that only grows, so
 * replicas merge them in any order. Immutable.
 *
 * <p>Below feature level 7, a cursor has no history number, and a 16-bit tag instead of an epoch.
 * Earlier releases must find the same bytes and digests, so the full layout is used only if a
 * cursor needs it. Fields without a type are varints.
 *
 * <pre>
 * tagged = count  (id:u64  sequence  |  ~id:u64  (sequence &lt;&lt; 16 | tag))*
 * full   = 0  count  (id:u64  historyNumber  sequence  epochCode)*
 * </pre>
 */
public final class Cursors {
  public static final Cursors NONE = new Cursors(new long[0]);

  /** The id of no consumer. Its sequence is {@link #getRemovalVersion}. */
  private static final long REMOVAL_ID = 0;

  private static final int TAG_BITS = 16;
  private static final long MAX_TAG = LogPosition.MAX_TAG;

  // The offsets in a row, after the consumer id. Two rows of one id are compared in this order.
  private static final int HISTORY_NUMBER = 1;
  private static final int SEQUENCE = 2;

  /** 0, a tag, or MAX_TAG plus an epoch. */
  private static final int EPOCH_CODE = 3;

  private static final int ROW_LENGTH = 4;

  /** One row per cursor, in the order of the ids. */
  private final long[] rows;

  private Cursors(long[] rows) {
    this.rows = rows;
  }

  /** Returns a cursor that has only a sequence, which every feature level can store. */
  public static Cursors of(long consumerId, long sequence) {
    return new Cursors(new long[] {consumerId, 0, sequence, 0});
  }

  /** Returns a cursor of feature level 7. */
  public static Cursors of(long consumerId, LogPosition position) {
    long epoch = position.epoch();
    long epochCode = epoch <= 0 || epoch > Long.MAX_VALUE - MAX_TAG ? 0 : MAX_TAG + epoch;
    return new Cursors(
        new long[] {consumerId, position.historyNumber(), position.sequence(), epochCode});
  }

  /** Returns the cursor that feature levels 5 and 6 store for {@code position}. */
  public static Cursors ofTagged(long consumerId, LogPosition position) {
    boolean hasTag = position.epoch() > 0 && position.sequence() <= Long.MAX_VALUE >>> TAG_BITS;
    long tag = hasTag ? LogPosition.computeTag(position.epoch()) : 0;
    return new Cursors(new long[] {consumerId, 0, position.sequence(), tag});
  }

  public boolean isEmpty() {
    return rows.length == 0;
  }

  /** Returns their size on the heap. Each is at most 3 bytes larger when it is encoded. */
  public int getSizeBytes() {
    return rows.length * Long.BYTES;
  }

  /**
   * Returns the greatest cursor of {@code consumerIds}, or {@link LogPosition#START}. It may count
   * lost records, so only the log's entry tells where the consumer continues.
   */
  public LogPosition getPosition(List<Long> consumerIds) {
    LogPosition position = LogPosition.START;
    for (long consumerId : consumerIds) {
      position = LogPosition.max(position, getPosition(consumerId));
    }
    return position;
  }

  private LogPosition getPosition(long consumerId) {
    for (int low = 0, high = rows.length / ROW_LENGTH; low < high; ) {
      int middle = (low + high) >>> 1;
      int offset = middle * ROW_LENGTH;
      if (rows[offset] == consumerId) {
        long epochCode = rows[offset + EPOCH_CODE];
        return new LogPosition(
            rows[offset + HISTORY_NUMBER],
            epochCode > MAX_TAG ? epochCode - MAX_TAG : -epochCode,
            rows[offset + SEQUENCE]);
      } else if (rows[offset] < consumerId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return LogPosition.START;
  }

  /**
   * Returns the ids of the consumers whose cursor exceeds {@code sequence} under {@code
   * historyNumber}. The cursors of other numbers are limited by the log's boundaries.
   */
  public List<Long> listIdsAbove(long historyNumber, long sequence) {
    List<Long> consumerIds = new ArrayList<>();
    for (int offset = 0; offset < rows.length; offset += ROW_LENGTH) {
      if (rows[offset] != REMOVAL_ID
          && rows[offset + HISTORY_NUMBER] == historyNumber
          && rows[offset + SEQUENCE] > sequence) {
        consumerIds.add(rows[offset]);
      }
    }
    return consumerIds;
  }

  /** Returns the maximum of each cursor. */
  public Cursors mergeWith(Cursors other) {
    if (other.isEmpty() || equals(other)) {
      return this;
    }
    long[] merged = new long[rows.length + other.rows.length];
    int length = 0;
    for (int left = 0, right = 0; left < rows.length || right < other.rows.length; ) {
      boolean takesLeft =
          right == other.rows.length
              || (left < rows.length
                  && Arrays.compare(
                          rows, left, left + ROW_LENGTH, other.rows, right, right + ROW_LENGTH)
                      <= 0);
      long[] source = takesLeft ? rows : other.rows;
      int offset = takesLeft ? left : right;
      if (length > 0 && merged[length - ROW_LENGTH] == source[offset]) {
        // The greater row of an id follows the lesser one, and replaces it.
        length -= ROW_LENGTH;
      }
      System.arraycopy(source, offset, merged, length, ROW_LENGTH);
      length += ROW_LENGTH;
      left += takesLeft ? ROW_LENGTH : 0;
      right += takesLeft ? 0 : ROW_LENGTH;
    }
    return new Cursors(Arrays.copyOf(merged, length));
  }

  /**
   * Returns the last version of the cluster state by which cursors were removed, or 0. In an
   * earlier state, a consumer without a cursor may have had one.
   */
  public long getRemovalVersion() {
    return getPosition(REMOVAL_ID).sequence();
  }

  /** Removes the cursors of the consumers that are dropped in the state of {@code stateVersion}. */
  public Cursors removeIf(LongPredicate isDropped, long stateVersion) {
    long[] kept = new long[rows.length];
    int length = 0;
    for (int offset = 0; offset < rows.length; offset += ROW_LENGTH) {
      if (!isDropped.test(rows[offset])) {
        System.arraycopy(rows, offset, kept, length, ROW_LENGTH);
        length += ROW_LENGTH;
      }
    }
    return length == rows.length
        ? this
        : new Cursors(Arrays.copyOf(kept, length)).mergeWith(of(REMOVAL_ID, stateVersion));
  }

  /** R19: returns a hash that is 0 without cursors. */
  public long computeDigest() {
    long digest = 0;
    for (int offset = 0; offset < rows.length; offset += ROW_LENGTH) {
      digest = Wire.mixBits(digest + rows[offset]);
      if (fitsTaggedLayout(offset)) {
        digest = Wire.mixBits(digest + getTaggedValue(offset));
      } else {
        for (int field = HISTORY_NUMBER; field < ROW_LENGTH; field++) {
          digest = Wire.mixBits(digest + rows[offset + field]);
        }
      }
    }
    return digest;
  }

  private boolean fitsTaggedLayout(int offset) {
    return rows[offset + HISTORY_NUMBER] == 0 && rows[offset + EPOCH_CODE] <= MAX_TAG;
  }

  /** Returns the sequence, or the complement of the sequence with its tag. */
  private long getTaggedValue(int offset) {
    long tag = rows[offset + EPOCH_CODE];
    return tag == 0 ? rows[offset + SEQUENCE] : ~(rows[offset + SEQUENCE] << TAG_BITS | tag);
  }

  static Cursors decode(ByteBuf in) {
    int taggedCount = Wire.readLength(in);
    long[] rows = new long[ROW_LENGTH * (taggedCount > 0 ? taggedCount : Wire.readLength(in))];
    for (int offset = 0; offset < rows.length; offset += ROW_LENGTH) {
      long key = in.readLong();
      rows[offset] = key < 0 ? ~key : key;
      if (taggedCount > 0) {
        long value = Wire.readVarLong(in);
        rows[offset + SEQUENCE] = key < 0 ? value >>> TAG_BITS : value;
        rows[offset + EPOCH_CODE] = key < 0 ? value & MAX_TAG : 0;
      } else {
        for (int field = HISTORY_NUMBER; field < ROW_LENGTH; field++) {
          rows[offset + field] = Wire.readVarLong(in);
        }
      }
    }
    return new Cursors(rows);
  }

  void encode(ByteBuf out) {
    boolean isTagged = !isEmpty();
    for (int offset = 0; offset < rows.length; offset += ROW_LENGTH) {
      isTagged &= fitsTaggedLayout(offset);
    }
    if (!isTagged) {
      Wire.writeVarLong(out, 0);
    }
    Wire.writeVarLong(out, rows.length / ROW_LENGTH);
    for (int offset = 0; offset < rows.length; offset += ROW_LENGTH) {
      if (isTagged) {
        long value = getTaggedValue(offset);
        out.writeLong(value < 0 ? ~rows[offset] : rows[offset]);
        Wire.writeVarLong(out, value < 0 ? ~value : value);
      } else {
        out.writeLong(rows[offset]);
        for (int field = HISTORY_NUMBER; field < ROW_LENGTH; field++) {
          Wire.writeVarLong(out, rows[offset + field]);
        }
      }
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cursors cursors && Arrays.equals(rows, cursors.rows);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(rows);
  }

  @Override
  public String toString() {
    return Arrays.toString(rows);
  }
}
