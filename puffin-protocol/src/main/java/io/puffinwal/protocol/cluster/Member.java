package io.puffinwal.protocol.cluster;

/**
 * A zone's current or last voter in one partition.
 *
 * @param memberId the generation at which it joined, so it is never reused in its zone
 * @param targetNodeId the node that joins when the zone has no voter
 */
public record Member(String nodeId, long memberId, State state, String targetNodeId) {
  /** What the member may be relied on for. */
  public enum State {
    /** Counts in quorums (R17) and is a source for joins (R18). */
    VOTER,
    /** The zone is vacant; this last voter is still a source for joins. */
    REMOVED,
    /** The zone is vacant and the last voter has lost its protocol state (R20). */
    LOST
  }

  public boolean isVoter() {
    return state == State.VOTER;
  }
}
