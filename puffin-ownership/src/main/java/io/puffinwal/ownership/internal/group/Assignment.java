package io.puffinwal.ownership.internal.group;

import io.puffinwal.ownership.internal.io.Decoder;
import io.puffinwal.ownership.internal.io.Encoder;

/**
 * The members of one unit, by id. The fields are encoded in this order.
 *
 * <p>A planned move has three steps: the coordinator names a successor, which catches up; it sets
 * {@code isReleasing}, and the owner stops; it makes the successor the owner, with the next token.
 * The successor uses that token as soon as it reads the owner's report. No other member gets it,
 * because every other end of a release leaves the unit without an owner first.
 *
 * @param token the fencing token, which increases with every change of the owner
 */
public record Assignment(
    int ownerId, long token, int standbyId, int successorId, boolean isReleasing) {
  /** The id that no member has. */
  public static final int NO_MEMBER = 0;

  static final Assignment UNASSIGNED = new Assignment(NO_MEMBER, 0, NO_MEMBER, NO_MEMBER, false);

  static Assignment readFrom(Decoder decoder) {
    return new Assignment(
        decoder.readInt(),
        decoder.readLong(),
        decoder.readInt(),
        decoder.readInt(),
        decoder.readBoolean());
  }

  void writeTo(Encoder encoder) {
    encoder.writeLong(ownerId);
    encoder.writeLong(token);
    encoder.writeLong(standbyId);
    encoder.writeLong(successorId);
    encoder.writeBoolean(isReleasing);
  }

  public boolean isMoving() {
    return successorId != NO_MEMBER || isReleasing;
  }

  /** Returns the member that should receive requests. A releasing owner refuses them. */
  public int getRouteId() {
    return isReleasing && successorId != NO_MEMBER ? successorId : ownerId;
  }

  /** Ends any move. {@code memberId} may be {@link #NO_MEMBER}. */
  Assignment withOwner(int memberId) {
    return new Assignment(
        memberId, token + 1, standbyId == memberId ? NO_MEMBER : standbyId, NO_MEMBER, false);
  }

  Assignment withToken(long newToken) {
    return new Assignment(ownerId, newToken, standbyId, successorId, isReleasing);
  }

  Assignment withStandby(int memberId) {
    return new Assignment(ownerId, token, memberId, successorId, isReleasing);
  }

  Assignment withSuccessor(int memberId) {
    return new Assignment(ownerId, token, standbyId, memberId, isReleasing);
  }

  Assignment withReleasing() {
    return new Assignment(ownerId, token, standbyId, successorId, true);
  }
}
