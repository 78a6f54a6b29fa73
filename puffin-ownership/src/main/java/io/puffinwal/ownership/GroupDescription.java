package io.puffinwal.ownership;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A diagnostic view of a group. If all members have died, it shows their last state, so check the
 * times of their heartbeats.
 *
 * @param coordinatorName empty after the last member has left
 * @param logCount the logs that at least one member lists
 * @param unservedLogCount those that no member reported as served
 * @param members sorted by name
 */
public record GroupDescription(
    String name,
    Optional<String> coordinatorName,
    int logCount,
    int unservedLogCount,
    List<Member> members,
    List<Move> moves) {
  /**
   * A member, and the counts in its last heartbeat.
   *
   * @param unservedLogNames a few of the logs that are assigned to it and that it does not serve
   */
  public record Member(
      GroupMember member,
      boolean isLeaving,
      Duration failureTimeout,
      Optional<Instant> heartbeatTime,
      int assignedLogCount,
      int servedLogCount,
      int standbyLogCount,
      List<String> unservedLogNames) {}

  /**
   * A planned move of one log, or of the few that share a hash slot.
   *
   * @param destinationName empty if no other member can take the logs of a leaving one
   * @param isReleasing false while the destination catches up, and true while the source stops
   */
  public record Move(String sourceName, Optional<String> destinationName, boolean isReleasing) {}
}
