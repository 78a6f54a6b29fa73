package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The immutable protocol state of one replica of a quorum log.
 *
 * <p>Invariants: {@code commit <= position}, {@code position.epoch <= promisedEpoch}, {@code
 * commit.end <= position.end} and, in a segment, {@code trimIndex <= commit.end}.
 *
 * @param ownerId the opener that holds the promised epoch, or {@link #NO_OWNER}. In a tombstone, it
 *     is the code of its {@linkplain TombstoneStamps stamp}
 * @param commit the greatest position known to be committed
 * @param trimIndex the index below which records are discarded; see also {@link RecoveryEnds}
 * @param isDeleted true for a segment's tombstone, which overrides all other state (R15)
 * @param entry a metadata log's last record, encoded; each is a snapshot, so no earlier one is
 *     kept. Empty for a segment and for a metadata log without entries. The caller must not modify
 *     it
 * @param cursors R26: the cursors of a metadata log's consumers, which no promise fences
 * @param maxTimestampMillis R28: the greatest timestamp that the replica or one of its sources has
 *     accepted
 */
@RecordBuilder
@SuppressWarnings("ArrayRecordComponent") // equals compares its content.
public record ReplicaState(
    long promisedEpoch,
    long ownerId,
    Position position,
    Position commit,
    long trimIndex,
    boolean isDeleted,
    byte[] entry,
    Cursors cursors,
    long maxTimestampMillis)
    implements ReplicaStateBuilder.With {
  public static final long NO_OWNER = 0;
  private static final byte[] NO_ENTRY = {};

  /** The state of a quorum log that the replica has never seen. */
  public static final ReplicaState EMPTY =
      new ReplicaState(0, NO_OWNER, Position.ZERO, Position.ZERO, 0, false, NO_ENTRY);

  public static final ReplicaState TOMBSTONE =
      new ReplicaState(0, NO_OWNER, Position.ZERO, Position.ZERO, 0, true, NO_ENTRY);

  private static final int DELETED = 1;
  private static final int HAS_OWNER = 2;
  private static final int HAS_ENTRY = 4;

  /** Formats 1 and 2 never set it. */
  private static final int HAS_TRUNCATION = 8;

  private static final int HAS_CURSORS = 16;
  private static final int HAS_TIMESTAMP = 32;

  public ReplicaState(
      long promisedEpoch,
      long ownerId,
      Position position,
      Position commit,
      long trimIndex,
      boolean isDeleted,
      byte[] entry) {
    this(promisedEpoch, ownerId, position, commit, trimIndex, isDeleted, entry, Cursors.NONE, 0);
  }

  /** R5: returns true if the replica acknowledges its position: it has promised no later ballot. */
  public boolean isPositionAcknowledged() {
    return promisedEpoch == position.epoch() && position.end() >= trimIndex && !isDeleted;
  }

  /** Returns the size of the entry and the cursors, which are the fields without a small bound. */
  public int getVariableSizeBytes() {
    return entry.length + cursors.getSizeBytes();
  }

  public static ReplicaState decode(ByteBuf in) {
    int flags = in.readUnsignedByte();
    if ((flags & DELETED) != 0) {
      return flags == DELETED ? TOMBSTONE : TOMBSTONE.withOwnerId(flags >>> 1);
    }
    return new ReplicaState(
        Wire.readVarLong(in),
        (flags & HAS_OWNER) != 0 ? in.readLong() : NO_OWNER,
        readPosition(in, flags),
        readPosition(in, flags),
        Wire.readVarLong(in),
        false,
        (flags & HAS_ENTRY) != 0 ? Wire.readBytes(in) : NO_ENTRY,
        (flags & HAS_CURSORS) != 0 ? Cursors.decode(in) : Cursors.NONE,
        (flags & HAS_TIMESTAMP) != 0 ? Wire.readVarLong(in) : 0);
  }

  private static Position readPosition(ByteBuf in, int flags) {
    return (flags & HAS_TRUNCATION) != 0
        ? Position.decode(in)
        : new Position(Wire.readVarLong(in), Wire.readVarLong(in));
  }

  public void encode(ByteBuf out) {
    if (isDeleted) {
      out.writeByte(DELETED | (int) ownerId << 1);
      return;
    }
    boolean hasTruncation =
        Math.max(position.truncationIndex(), commit.truncationIndex()) != Position.NO_TRUNCATION;
    out.writeByte(
        (ownerId != NO_OWNER ? HAS_OWNER : 0)
            | (hasTruncation ? HAS_TRUNCATION : 0)
            | (entry.length > 0 ? HAS_ENTRY : 0)
            | (cursors.isEmpty() ? 0 : HAS_CURSORS)
            | (maxTimestampMillis > 0 ? HAS_TIMESTAMP : 0));
    Wire.writeVarLong(out, promisedEpoch);
    if (ownerId != NO_OWNER) {
      out.writeLong(ownerId);
    }
    if (hasTruncation) {
      position.encode(out);
      commit.encode(out);
    } else {
      Wire.writeVarLongs(out, position.epoch(), position.end(), commit.epoch(), commit.end());
    }
    Wire.writeVarLong(out, trimIndex);
    if (entry.length > 0) {
      Wire.writeBytes(out, entry);
    }
    if (!cursors.isEmpty()) {
      cursors.encode(out);
    }
    if (maxTimestampMillis > 0) {
      Wire.writeVarLong(out, maxTimestampMillis);
    }
  }

  /** Returns a metadata log's entry as a batch of one record, or an empty batch if it has none. */
  public RecordBatch getEntryBatch() {
    return entry.length == 0
        ? RecordBatch.createEmpty(position.end())
        : new RecordBatch(position.end() - 1, 1, Unpooled.wrappedBuffer(entry));
  }

  /** Returns the bytes after the entry's header, which a faulty peer may have cut or falsified. */
  public byte[] copyEntryPayload() {
    return Arrays.copyOfRange(
        entry, Math.min(entry.length, RecordBatch.RECORD_HEADER_BYTES), entry.length);
  }

  public ReplicaState withPromise(long epoch, long newOwnerId) {
    return withPromisedEpoch(epoch).withOwnerId(newOwnerId);
  }

  public ReplicaState withPosition(Position newPosition, byte[] newEntry) {
    return withPosition(newPosition).withEntry(newEntry);
  }

  /**
   * Raises the greatest timestamp to {@code timestampMillis}, if that is higher. A tombstone has
   * none.
   */
  public ReplicaState raiseTimestamp(long timestampMillis) {
    return timestampMillis <= maxTimestampMillis || isDeleted
        ? this
        : withMaxTimestampMillis(timestampMillis);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ReplicaState state
        && promisedEpoch == state.promisedEpoch
        && ownerId == state.ownerId
        && position.equals(state.position)
        && commit.equals(state.commit)
        && trimIndex == state.trimIndex
        && maxTimestampMillis == state.maxTimestampMillis
        && isDeleted == state.isDeleted
        && Arrays.equals(entry, state.entry)
        && cursors.equals(state.cursors);
  }

  @Override
  public int hashCode() {
    return Objects.hash(promisedEpoch, position, commit, trimIndex);
  }

  @Override
  public String toString() {
    return isDeleted
        ? "tombstone"
        : "promisedEpoch=%d position=%s commit=%s trimIndex=%d"
            .formatted(promisedEpoch, position, commit, trimIndex);
  }
}
