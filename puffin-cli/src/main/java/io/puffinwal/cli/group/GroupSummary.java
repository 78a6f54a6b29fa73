package io.puffinwal.cli.group;

import io.puffinwal.ownership.GroupDescription;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The output of a group. Nobody updates a group whose members have all died, so a member without a
 * recent heartbeat serves nothing here, whatever it last reported.
 */
record GroupSummary(
    String name,
    @Nullable String coordinator,
    int logCount,
    int unservedLogCount,
    List<Member> members,
    List<Move> moves) {
  /** Allows for a difference between this machine's clock and the cluster's. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(5);

  record Member(
      String name,
      String zone,
      String address,
      String state,
      @Nullable Long heartbeatAgeMillis,
      int assignedLogCount,
      int servedLogCount,
      int standbyLogCount,
      List<String> unservedLogs) {}

  record Move(String source, @Nullable String destination, String step) {}

  private enum State {
    ACTIVE,
    LEAVING,
    SILENT
  }

  /** {@code startTime} must precede the query that returned {@code group}. */
  static GroupSummary summarizeGroup(GroupDescription group, Instant startTime) {
    List<Member> members =
        group.members().stream().map(member -> summarizeMember(member, startTime)).toList();
    int servedCount = members.stream().mapToInt(Member::servedLogCount).sum();
    return new GroupSummary(
        group.name(),
        group.coordinatorName().orElse(null),
        group.logCount(),
        Math.max(0, group.logCount() - servedCount),
        members,
        group.moves().stream()
            .map(
                move ->
                    new Move(
                        move.sourceName(),
                        move.destinationName().orElse(null),
                        move.isReleasing() ? "releasing" : "catching up"))
            .toList());
  }

  private static Member summarizeMember(GroupDescription.Member member, Instant startTime) {
    Long ageMillis =
        member
            .heartbeatTime()
            .map(time -> Math.max(0, Duration.between(time, startTime).toMillis()))
            .orElse(null);
    boolean isSilent =
        ageMillis == null || ageMillis > member.failureTimeout().plus(CLOCK_TOLERANCE).toMillis();
    State state = isSilent ? State.SILENT : member.isLeaving() ? State.LEAVING : State.ACTIVE;
    return new Member(
        member.member().name(),
        member.member().zone(),
        member.member().address(),
        state.name().toLowerCase(Locale.ROOT),
        ageMillis,
        member.assignedLogCount(),
        isSilent ? 0 : member.servedLogCount(),
        isSilent ? 0 : member.standbyLogCount(),
        member.unservedLogNames());
  }
}
