package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The immutable protocol state of one replica of a quorum log.
 *
 * <p>Invariants: {@code commit <= position}, {@code position.epoch <= promisedEpoch} and {@code
 * trimIndex <= commit.end <= position.end}.
 *
 * @param ownerId the opener that holds {@code promisedEpoch}, or {@link #NO_OWNER}
 * @param commit the greatest position known to be committed
 * @param trimIndex records below this index are discarded
 * @param isDeleted true for a segment's tombstone, which overrides all other state (R15)
 * @param entry a directory's encoded record at {@code position.end - 1}; each entry is a snapshot,
 *     so no earlier one is kept. Empty for a segment and for a directory without entries.
 */
@SuppressWarnings("ArrayRecordComponent") // The array is never modified; equals compares content.
public record ReplicaState(
    long promisedEpoch,
    long ownerId,
    Position position,
    Position commit,
    long trimIndex,
    boolean isDeleted,
    byte[] entry) {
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

  public static ReplicaState decode(ByteBuf in) {
    int flags = in.readUnsignedByte();
    if ((flags & DELETED) != 0) {
      return TOMBSTONE;
    }
    return new ReplicaState(
        Wire.readVarLong(in),
        (flags & HAS_OWNER) != 0 ? in.readLong() : NO_OWNER,
        Position.decode(in),
        Position.decode(in),
        Wire.readVarLong(in),
        false,
        (flags & HAS_ENTRY) != 0 ? Wire.readBytes(in) : NO_ENTRY);
  }

  public void encode(ByteBuf out) {
    if (isDeleted) {
      out.writeByte(DELETED);
      return;
    }
    out.writeByte((ownerId != NO_OWNER ? HAS_OWNER : 0) | (entry.length > 0 ? HAS_ENTRY : 0));
    Wire.writeVarLong(out, promisedEpoch);
    if (ownerId != NO_OWNER) {
      out.writeLong(ownerId);
    }
    position.encode(out);
    commit.encode(out);
    Wire.writeVarLong(out, trimIndex);
    if (entry.length > 0) {
      Wire.writeBytes(out, entry);
    }
  }

  /** Returns a directory's entry as a batch of one record, or an empty batch if it has none. */
  public RecordBatch getEntryBatch() {
    return entry.length == 0
        ? RecordBatch.createEmpty(position.end())
        : new RecordBatch(position.end() - 1, 1, Unpooled.wrappedBuffer(entry));
  }

  public ReplicaState withPromise(long epoch, long newOwnerId) {
    return new ReplicaState(epoch, newOwnerId, position, commit, trimIndex, isDeleted, entry);
  }

  public ReplicaState withPosition(Position newPosition, byte[] newEntry) {
    return new ReplicaState(
        promisedEpoch, ownerId, newPosition, commit, trimIndex, isDeleted, newEntry);
  }

  public ReplicaState withCommit(Position newCommit) {
    return new ReplicaState(
        promisedEpoch, ownerId, position, newCommit, trimIndex, isDeleted, entry);
  }

  public ReplicaState withTrimIndex(long newTrimIndex) {
    return new ReplicaState(
        promisedEpoch, ownerId, position, commit, newTrimIndex, isDeleted, entry);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ReplicaState state
        && promisedEpoch == state.promisedEpoch
        && ownerId == state.ownerId
        && position.equals(state.position)
        && commit.equals(state.commit)
        && trimIndex == state.trimIndex
        && isDeleted == state.isDeleted
        && Arrays.equals(entry, state.entry);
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
