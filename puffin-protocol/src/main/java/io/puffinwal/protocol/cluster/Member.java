package io.puffinwal.protocol.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A zone's current or last voter in one partition.
 *
 * @param memberId the generation at which it joined, so it is never reused in its zone
 * @param targetNodeId the node that joins when the zone has no voter
 */
public record Member(String nodeId, long memberId, State state, String targetNodeId) {
  /** What the member may be relied on for. The ordinals are part of the stored format. */
  public enum State {
    /** Counts in quorums (R17) and is a continuous source for joins (R18). */
    VOTER,
    /** The zone is vacant, and no process has started on the last voter's node since it joined. */
    REMOVED,
    /**
     * The zone is vacant and the last voter has lost its protocol state (R20). No join waits for
     * its node while that is {@link NodeInfo#isGivenUp given up}.
     */
    LOST,
    /** The zone is vacant, and the last voter has restarted on a disk of unknown age (R21). */
    RESTARTED,
    /**
     * Like {@link #LOST}, but its node has started since, and may have rejoined in a history that
     * the metadata store has lost. Joins need its answer (R21). Only from feature level 6 on.
     */
    LOST_AND_RESTARTED
  }

  public boolean isVoter() {
    return state == State.VOTER;
  }

  /** Returns true if only the process that joined can answer, so its state cannot be stale. */
  public boolean isContinuous() {
    return state == State.VOTER || state == State.REMOVED;
  }

  public boolean isLost() {
    return state == State.LOST || state == State.LOST_AND_RESTARTED;
  }

  /** Returns true if the member is lost, and no later start is recorded. See {@link JoinRule}. */
  public boolean isGivenUp() {
    return state == State.LOST;
  }

  /** See {@link Membership#equals}. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Member member
        && memberId == member.memberId
        && state == member.state
        && nodeId.equals(member.nodeId)
        && targetNodeId.equals(member.targetNodeId);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(addToHash(0));
  }

  @SuppressWarnings("EnumOrdinal") // The ordinals are part of the stored format.
  long addToHash(long hash) {
    long nodeHash = ((long) nodeId.hashCode() << 32) ^ targetNodeId.hashCode();
    return Membership.mixHash(Membership.mixHash(hash, nodeHash), memberId << 2 ^ state.ordinal());
  }
}
