package io.puffinwal.protocol.cluster;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Wire;
import java.util.List;
import java.util.stream.Stream;

/**
 * One consumer in the {@link ConsumerRegistry}. Immutable.
 *
 * @param ids the keys of its cursors, which no other registration ever has. There are several only
 *     if forked histories have both registered the consumer
 * @param principal the only one that may open it and commit; empty until an authenticated open or
 *     an assignment
 * @param revision raised by every change, so that a delayed request does not apply
 * @param isDropping whether a drop has started since the last open. It still holds records
 * @param isExpired whether it only marks the name of a consumer that a cap has removed. It holds no
 *     records and cannot be opened
 * @param format2Id the id in its cursor shards of format 2, or 0 if it has none or they are
 *     migrated
 */
public record ConsumerRegistration(
    List<Long> ids,
    ConsumerName name,
    String principal,
    long revision,
    boolean isDropping,
    boolean isExpired,
    long format2Id,
    ConsumerFlags flags) {
  // The bits of one byte. Below feature level 6, only the first is ever set.
  private static final int IS_EXPIRED = 1;
  private static final int INCLUDES_INTERNAL_LOGS = 2;
  private static final int IS_EXEMPT_FROM_CAP = 4;

  public ConsumerRegistration {
    ids = List.copyOf(ids);
  }

  /** Creates a registration without flags. */
  public ConsumerRegistration(
      List<Long> ids,
      ConsumerName name,
      String principal,
      long revision,
      boolean isDropping,
      boolean isExpired,
      long format2Id) {
    this(ids, name, principal, revision, isDropping, isExpired, format2Id, ConsumerFlags.NONE);
  }

  /** Returns the mark of an expired consumer's name. */
  public static ConsumerRegistration createExpired(long id, ConsumerName name, String principal) {
    return new ConsumerRegistration(List.of(id), name, principal, 0, false, true, 0);
  }

  /** Returns the id under which an instance commits. */
  public long getId() {
    return ids.get(0);
  }

  /** Returns true if it reads {@code log}, and so holds its truncated records. */
  public boolean holdsLog(LogName log) {
    return !isExpired
        && name.followsLog(log)
        && (!name.logPrefix().isEmpty() || flags.includesInternalLogs() || !log.isInternal());
  }

  /** Returns this registration, or its next revision if {@code newFlags} add a flag. */
  public ConsumerRegistration addFlags(ConsumerFlags newFlags) {
    return flags.containsAll(newFlags)
        ? this
        : new ConsumerRegistration(
            ids,
            name,
            principal,
            revision + 1,
            isDropping,
            isExpired,
            format2Id,
            flags.mergeWith(newFlags));
  }

  /** Returns the next revision. */
  public ConsumerRegistration createRevision(String newPrincipal, boolean newIsDropping) {
    return new ConsumerRegistration(
        ids, name, newPrincipal, revision + 1, newIsDropping, isExpired, format2Id, flags);
  }

  /** Records that the metadata logs hold the cursors of its shards. */
  public ConsumerRegistration clearFormat2Id() {
    return new ConsumerRegistration(
        ids, name, principal, revision, isDropping, isExpired, 0, flags);
  }

  /** Combines two histories' registrations of one {@link #name}. */
  ConsumerRegistration mergeFork(ConsumerRegistration other) {
    ConsumerRegistration later = other.revision > revision ? other : this;
    return new ConsumerRegistration(
        Stream.concat(ids.stream(), other.ids.stream()).distinct().toList(),
        name,
        later.principal,
        later.revision,
        later.isDropping,
        isExpired && other.isExpired,
        Math.max(format2Id, other.format2Id),
        flags.mergeWith(other.flags));
  }

  static ConsumerRegistration decode(ByteBuf in) {
    List<Long> ids = Wire.readList(in, Wire::readVarLong);
    var name = new ConsumerName(Wire.readString(in), Wire.readString(in));
    String principal = Wire.readString(in);
    long revision = Wire.readVarLong(in);
    boolean isDropping = in.readBoolean();
    int bits = in.readUnsignedByte();
    return new ConsumerRegistration(
        ids,
        name,
        principal,
        revision,
        isDropping,
        (bits & IS_EXPIRED) != 0,
        Wire.readVarLong(in),
        new ConsumerFlags((bits & INCLUDES_INTERNAL_LOGS) != 0, (bits & IS_EXEMPT_FROM_CAP) != 0));
  }

  public void encode(ByteBuf out) {
    Wire.writeList(out, ids, (id, buffer) -> Wire.writeVarLong(buffer, id));
    Wire.writeString(out, name.name());
    Wire.writeString(out, name.logPrefix());
    Wire.writeString(out, principal);
    Wire.writeVarLong(out, revision);
    out.writeBoolean(isDropping);
    out.writeByte(
        (isExpired ? IS_EXPIRED : 0)
            | (flags.includesInternalLogs() ? INCLUDES_INTERNAL_LOGS : 0)
            | (flags.isExemptFromCap() ? IS_EXEMPT_FROM_CAP : 0));
    Wire.writeVarLong(out, format2Id);
  }
}
