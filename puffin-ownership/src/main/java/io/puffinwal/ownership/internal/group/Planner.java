package io.puffinwal.ownership.internal.group;

import static io.puffinwal.ownership.internal.group.Assignment.NO_MEMBER;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's decisions, as changes to its table. It performs no I/O. Reports advance a move
 * in constant time, and {@link #updatePlan} does everything that needs all units.
 */
final class Planner {
  /** A successor that has not caught up by then is replaced. */
  private static final long CATCH_UP_TIMEOUT_NANOS = Duration.ofMinutes(2).toNanos();

  /** An owner that has not released a unit by then is fenced. */
  private static final long RELEASE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long SLOW_RELEASE_NANOS = Duration.ofMillis(200).toNanos();

  private static final long STANDBY_ROUND_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * After it has promoted a standby, the planner starts no standby and no move for this long. Their
   * reads would compete with the takeovers, the members that failed together are not all evicted
   * yet, and a new coordinator's first full plan would delay those evictions
   * (journal/zone-failover-time.md).
   */
  static final long TAKEOVER_NANOS = Duration.ofMillis(1500).toNanos();

  /** A group without owners waits at most this long for further members. */
  private static final long MAX_STARTUP_NANOS = Duration.ofSeconds(30).toNanos();

  /** Identifies one step of a move, which has its own deadline. */
  private record MoveStep(long token, int successorId, boolean isReleasing) {}

  private final AssignmentTable table;
  private final FailureHistory failures;
  private final RandomGenerator random;
  private final long startupDelayNanos;
  private final SortedMap<Long, Catalog> catalogByDigest = new TreeMap<>();
  private final Map<String, Integer> memberIdByName = new HashMap<>();
  private final Map<Long, Map.Entry<MoveStep, Long>> deadlineByUnit = new HashMap<>();
  private final PlanTimer timer = new PlanTimer();
  private int lastMemberId;
  private @Nullable UnitLayout layout;
  private @Nullable Long standbyRoundNanos;

  /** The first promotion since the last full plan. */
  private @Nullable Long promotionNanos;

  private boolean isStarting;
  private long firstAdmissionNanos;
  private long lastAdmissionNanos;

  /** {@code startupDelay} is how long a group without owners waits after each admission. */
  Planner(
      AssignmentTable table,
      Duration rebalanceDelay,
      Duration startupDelay,
      RandomGenerator random) {
    this.table = table;
    this.random = random;
    failures = new FailureHistory(rebalanceDelay);
    startupDelayNanos = startupDelay.toNanos();
    lastMemberId = table.getStatus().lastMemberId();
    table.getMembers().forEach((id, member) -> memberIdByName.put(member.name(), id));
  }

  int getLastMemberId() {
    return lastMemberId;
  }

  int getItemCount() {
    return layout == null ? table.getStatus().itemCount() : layout.getItemCount();
  }

  int findMemberId(String memberName) {
    return memberIdByName.getOrDefault(memberName, NO_MEMBER);
  }

  boolean hasCatalog(long digest) {
    return catalogByDigest.containsKey(digest);
  }

  /** Keeps {@code catalog} until the next plan, or for as long as a member has it. */
  void addCatalog(Catalog catalog) {
    if (catalogByDigest.putIfAbsent(catalog.getDigest(), catalog) == null) {
      timer.requestPlan();
    }
  }

  /** Returns true if {@link #updatePlan} may have something to do. */
  boolean isPlanDue(long nowNanos) {
    return timer.isPlanDue(nowNanos);
  }

  /** Adds a member whose catalog is known. */
  void admitMember(MemberInfo member, long nowNanos) {
    memberIdByName.put(member.name(), ++lastMemberId);
    table.members.put(lastMemberId, member);
    failures.recordAdmission(member.name(), nowNanos);
    firstAdmissionNanos = isStarting ? firstAdmissionNanos : nowNanos;
    lastAdmissionNanos = nowNanos;
    isStarting = true;
    timer.requestPlan();
  }

  void updateMember(int memberId, MemberInfo member) {
    if (!member.equals(table.findMember(memberId))) {
      table.members.put(memberId, member);
      timer.requestPlan();
    }
  }

  void evictMember(String memberName, long nowNanos) {
    removeMember(memberName);
    failures.recordMemberFailure(memberName, nowNanos);
  }

  void handleReport(int memberId, Report report, long nowNanos) {
    boolean isAboutUnit =
        report.kind() == Report.Kind.READY || report.kind() == Report.Kind.RELEASED;
    long unitKey = isAboutUnit ? report.key() : table.getUnitKey(report.key());
    Assignment assignment = table.getUnitAssignment(unitKey);
    boolean isOwner = assignment.ownerId() == memberId;
    boolean isSuccessor = assignment.successorId() == memberId;
    if (assignment.token() != report.token() || !(isOwner || isSuccessor)) {
      return;
    }
    switch (report.kind()) {
      case READY -> {
        if (isSuccessor) {
          setAssignment(unitKey, assignment.withReleasing());
        }
      }
      case RELEASED -> {
        if (isOwner && assignment.isReleasing()) {
          setAssignment(unitKey, assignment.withOwner(assignment.successorId()));
        }
      }
      case FENCED -> {
        if (isOwner && Worker.canExceedEpoch(report.epoch(), assignment.token())) {
          long token = Math.max(assignment.token(), report.epoch()) + 1;
          setAssignment(unitKey, assignment.withToken(token));
        }
      }
      case FAILED -> {
        if (isOwner) {
          // The other items of the slot stay where they are.
          UnitLayout.Unit unit = layout == null ? null : layout.findUnit(unitKey);
          long failedKey = unit != null && unit.itemCount() == 1 ? unitKey : report.key();
          recordFailure(failedKey, memberId, nowNanos);
          setAssignment(failedKey, assignment.withOwner(NO_MEMBER));
        } else {
          recordFailure(unitKey, memberId, nowNanos);
          setAssignment(unitKey, assignment.withSuccessor(NO_MEMBER));
        }
      }
    }
  }

  /** Replaces the members that are gone, and starts the next moves. */
  void updatePlan(long nowNanos) {
    timer.startPlan(nowNanos);
    failures.removeExpired(nowNanos);
    boolean hasOwner = false;
    boolean lacksOwner = false;
    Map<Integer, MemberInfo> members = new HashMap<>(table.getMembers());
    for (Map.Entry<Long, Assignment> unit : table.getAssignments().entrySet()) {
      Assignment repaired = repairAssignment(unit.getKey(), unit.getValue(), members, nowNanos);
      if (!repaired.equals(unit.getValue())) {
        table.assignments.put(unit.getKey(), repaired);
      }
      hasOwner |= repaired.ownerId() != NO_MEMBER;
      lacksOwner |= repaired.ownerId() == NO_MEMBER;
    }
    deadlineByUnit.keySet().removeIf(unitKey -> !table.getUnitAssignment(unitKey).isMoving());
    if (promotionNanos != null
        && !lacksOwner
        && !timer.hasPassed(promotionNanos + TAKEOVER_NANOS)) {
      removeDrainedMembers();
      return;
    }
    promotionNanos = null;
    UnitLayout current = updateLayout();
    if (current != null && (hasOwner || hasStarted())) {
      isStarting = false;
      new Balancer(
              table,
              current,
              failures,
              timer,
              this::isReleaseSlow,
              () -> tryStartStandbyRound(nowNanos),
              random,
              nowNanos)
          .assignUnits();
    }
    removeDrainedMembers();
  }

  /** Waits for the other members of a starting group, so that the first does not get all items. */
  private boolean hasStarted() {
    if (isStarting
        && !timer.hasPassed(lastAdmissionNanos + startupDelayNanos)
        && !timer.hasPassed(firstAdmissionNanos + MAX_STARTUP_NANOS)) {
      return false;
    }
    failures.admitInitialMembers();
    return true;
  }

  /** Needs no catalog, so a new coordinator promotes standbys at once. */
  private Assignment repairAssignment(
      long unitKey, Assignment current, Map<Integer, MemberInfo> members, long nowNanos) {
    Assignment assignment = current;
    if (assignment.standbyId() != NO_MEMBER && !isStaying(members.get(assignment.standbyId()))) {
      assignment = assignment.withStandby(NO_MEMBER);
    }
    if (assignment.successorId() != NO_MEMBER
        && !isStaying(members.get(assignment.successorId()))) {
      assignment = assignment.withSuccessor(NO_MEMBER);
    }
    if (assignment.ownerId() != NO_MEMBER && !members.containsKey(assignment.ownerId())) {
      promotionNanos = promotionNanos == null ? nowNanos : promotionNanos;
      boolean prefersSuccessor = assignment.isReleasing() || assignment.standbyId() == NO_MEMBER;
      assignment =
          assignment.withOwner(
              prefersSuccessor ? assignment.successorId() : assignment.standbyId());
    } else if (assignment.isMoving() && hasTimedOut(unitKey, assignment, nowNanos)) {
      if (assignment.isReleasing()) {
        assignment = assignment.withOwner(assignment.successorId());
      } else {
        recordFailure(unitKey, assignment.successorId(), nowNanos);
        assignment = assignment.withSuccessor(NO_MEMBER);
      }
    }
    return assignment;
  }

  private boolean hasTimedOut(long unitKey, Assignment assignment, long nowNanos) {
    var step = new MoveStep(assignment.token(), assignment.successorId(), assignment.isReleasing());
    Map.Entry<MoveStep, Long> deadline = deadlineByUnit.get(unitKey);
    if (deadline == null || !deadline.getKey().equals(step)) {
      long timeoutNanos = step.isReleasing() ? RELEASE_TIMEOUT_NANOS : CATCH_UP_TIMEOUT_NANOS;
      deadline = Map.entry(step, nowNanos + timeoutNanos);
      deadlineByUnit.put(unitKey, deadline);
    }
    return timer.hasPassed(deadline.getValue());
  }

  private boolean isReleaseSlow(long unitKey) {
    Map.Entry<MoveStep, Long> deadline = deadlineByUnit.get(unitKey);
    return deadline != null
        && deadline.getKey().isReleasing()
        && timer.hasPassed(deadline.getValue() - RELEASE_TIMEOUT_NANOS + SLOW_RELEASE_NANOS);
  }

  /** Returns true if the plan of {@code nowNanos} may rebalance standbys, and plans the next. */
  private boolean tryStartStandbyRound(long nowNanos) {
    if (standbyRoundNanos == null || timer.hasPassed(standbyRoundNanos + STANDBY_ROUND_NANOS)) {
      standbyRoundNanos = nowNanos;
    }
    return !timer.hasPassed(standbyRoundNanos + STANDBY_ROUND_NANOS)
        && standbyRoundNanos == nowNanos;
  }

  /** Returns null while the catalog of a member is unknown, as after a change of coordinator. */
  private @Nullable UnitLayout updateLayout() {
    List<Long> digests =
        table.getMembers().values().stream()
            .map(MemberInfo::catalogDigest)
            .distinct()
            .sorted()
            .toList();
    catalogByDigest.keySet().retainAll(digests);
    if (catalogByDigest.size() < digests.size()) {
      return null;
    }
    if (digests.isEmpty()) {
      // The table keeps its tokens for the group's next members.
      layout = null;
    } else if (layout == null || !layout.getDigests().equals(digests)) {
      layout = new UnitLayout(catalogByDigest.values());
      applyLayout(layout);
    }
    return layout;
  }

  private void applyLayout(UnitLayout newLayout) {
    for (long unitKey : newLayout.getRequiredUnits().keySet()) {
      if (table.assignments.get(unitKey) == null) {
        table.assignments.put(
            unitKey,
            ItemKeys.isSlot(unitKey) ? Assignment.UNASSIGNED : table.getItemAssignment(unitKey));
      }
    }
    for (long unitKey : table.getAssignments().keySet()) {
      if (newLayout.findUnit(unitKey) == null) {
        table.assignments.put(unitKey, null);
      }
    }
  }

  private void removeDrainedMembers() {
    List<Integer> leavingIds = new ArrayList<>(table.getMembers().keySet());
    leavingIds.removeIf(memberId -> isStaying(table.findMember(memberId)));
    if (!leavingIds.isEmpty()) {
      leavingIds.removeAll(
          table.getAssignments().values().stream().map(Assignment::ownerId).distinct().toList());
      leavingIds.forEach(memberId -> removeMember(getMemberName(memberId)));
    }
  }

  private void removeMember(String memberName) {
    table.members.put(findMemberId(memberName), null);
    memberIdByName.remove(memberName);
    timer.requestPlan();
  }

  private static boolean isStaying(@Nullable MemberInfo member) {
    return member != null && !member.isLeaving();
  }

  private String getMemberName(int memberId) {
    MemberInfo member = table.findMember(memberId);
    return member == null ? "" : member.name();
  }

  private void recordFailure(long unitKey, int memberId, long nowNanos) {
    failures.recordUnitFailure(unitKey, memberId, getMemberName(memberId), nowNanos);
  }

  private void setAssignment(long unitKey, Assignment assignment) {
    if (!assignment.equals(table.assignments.get(unitKey))) {
      table.assignments.put(unitKey, assignment);
      timer.requestPlan();
    }
  }
}
