package io.puffinwal.ownership.internal.group;

import static io.puffinwal.ownership.internal.group.Assignment.NO_MEMBER;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One pass that chooses owners, successors and standbys. A member's load is its number of items,
 * and a moving unit counts for its successor.
 */
final class Balancer {
  /**
   * A member takes part in no further move while this many of its items are moving. Moves that run
   * together wait for each other's opens (journal/owner-group-measurements.md).
   */
  static final int MAX_MOVING_ITEM_COUNT = 4;

  /** Loads that differ by a smaller factor are balanced. */
  private static final double OWNER_TOLERANCE = 1.05;

  private static final double STANDBY_TOLERANCE = 1.2;

  /**
   * The part of an even share of standbys that one round may take from other members and give to
   * one. A replacement discards a standby that is ready, and its successor is built at a limited
   * rate.
   */
  private static final double STANDBY_SHARE_PER_ROUND = 1 / 32.0;

  private static final Comparator<Member> BY_STANDBY_LOAD =
      Comparator.<Member>comparingInt(member -> member.standbyCount)
          .thenComparingInt(member -> member.tieBreaker);

  private static final class Member {
    final int id;
    final MemberInfo info;
    final int catalogIndex;

    /** False while it is leaving, new or recovering from a failure. */
    final boolean isEligible;

    /** The units that a rebalancing may take from it. */
    final List<Unit> movableUnits = new ArrayList<>();

    int ownedCount;

    /** Units with a recent failure come and go, and must not make the others move. */
    int failingCount;

    int standbyCount;

    /** The standbys that this pass has given to it only for the balance. */
    int rebalancedStandbyCount;

    int movingCount;

    /** With a fixed order, a member would get nearly all its standbys from one zone. */
    int tieBreaker;

    Member(int id, MemberInfo info, int catalogIndex, boolean isEligible) {
      this.id = id;
      this.info = info;
      this.catalogIndex = catalogIndex;
      this.isEligible = isEligible;
    }

    void addLoad(Unit unit, int sign) {
      if (unit.failure == null) {
        ownedCount += sign * unit.getSize();
      } else {
        failingCount += sign * unit.getSize();
      }
    }

    int getTotalCount() {
      return ownedCount + failingCount;
    }

    boolean isRemoteFrom(Member other) {
      return !info.zone().equals(other.info.zone());
    }

    boolean isBusy() {
      return movingCount >= MAX_MOVING_ITEM_COUNT;
    }
  }

  /**
   * The loads that are less than one unit from the mean. A member that has given a unit to a new
   * one is still in this range, and is not refilled by the others.
   */
  private record LoadRange(double mean, int maxDeviation) {
    boolean includesMember(Member member) {
      return Math.abs(member.ownedCount - mean) <= maxDeviation;
    }
  }

  private final class Unit {
    final long key;
    final UnitLayout.Unit content;
    final FailureHistory.@Nullable UnitFailure failure;
    Assignment assignment;

    Unit(long key, Assignment assignment) {
      this.key = key;
      this.assignment = assignment;
      content = requireNonNull(layout.findUnit(key));
      failure = failures.findUnitFailure(key);
    }

    int getSize() {
      return content.itemCount();
    }

    boolean isListedBy(@Nullable Member member) {
      return member != null && content.catalogIndexes().get(member.catalogIndex);
    }

    boolean isCandidate(Member member) {
      return isListedBy(member)
          && !member.info.isLeaving()
          && (failure == null || !failure.memberIds.contains(member.id));
    }

    void setAssignment(Assignment newAssignment) {
      assignment = newAssignment;
      table.assignments.put(key, newAssignment);
    }
  }

  private final AssignmentTable table;
  private final UnitLayout layout;
  private final FailureHistory failures;
  private final PlanTimer timer;
  private final LongPredicate isReleaseSlow;
  private final BooleanSupplier tryStartStandbyRound;
  private final Random random;
  private final Map<Integer, Member> memberById = new LinkedHashMap<>();
  private final List<Unit> units = new ArrayList<>();

  /** The number of items per eligible member. */
  private final double evenShare;

  /**
   * A unit that matches {@code isReleaseSlow} only waits, and so delays no further move. Standbys
   * are rebalanced only if {@code tryStartStandbyRound} returns true.
   */
  Balancer(
      AssignmentTable table,
      UnitLayout layout,
      FailureHistory failures,
      PlanTimer timer,
      LongPredicate isReleaseSlow,
      BooleanSupplier tryStartStandbyRound,
      RandomGenerator random,
      long nowNanos) {
    this.table = table;
    this.layout = layout;
    this.failures = failures;
    this.timer = timer;
    this.isReleaseSlow = isReleaseSlow;
    this.tryStartStandbyRound = tryStartStandbyRound;
    this.random = new Random(random.nextLong());
    table
        .getMembers()
        .forEach(
            (id, info) -> {
              boolean isEligible =
                  !info.isLeaving()
                      && timer.hasPassed(failures.getEligibleNanos(info.name(), nowNanos));
              int catalogIndex = layout.getDigests().indexOf(info.catalogDigest());
              memberById.put(id, new Member(id, info, catalogIndex, isEligible));
            });
    table.getAssignments().forEach((key, assignment) -> units.add(new Unit(key, assignment)));
    long eligibleCount = memberById.values().stream().filter(member -> member.isEligible).count();
    evenShare = (double) layout.getItemCount() / Math.max(1, eligibleCount);
  }

  void assignUnits() {
    units.forEach(this::removeUnlistedMembers);
    units.removeIf(this::tryMergeIntoSlot);
    units.forEach(this::countLoad);
    // The largest units go first, so that the smallest level the loads.
    units.stream()
        .filter(unit -> unit.assignment.ownerId() == NO_MEMBER)
        .sorted(Comparator.comparingInt(unit -> -unit.getSize()))
        .toList()
        .forEach(this::assignOwner);
    units.forEach(this::startRequiredMove);
    balanceOwners();
    finishEmptyMoves();
    assignStandbys();
  }

  private void removeUnlistedMembers(Unit unit) {
    Assignment assignment = unit.assignment;
    if (!unit.isListedBy(memberById.get(assignment.standbyId()))) {
      assignment = assignment.withStandby(NO_MEMBER);
    }
    if (!unit.isListedBy(memberById.get(assignment.successorId()))) {
      assignment = assignment.withSuccessor(NO_MEMBER);
    }
    if (assignment.ownerId() != NO_MEMBER
        && !unit.isListedBy(memberById.get(assignment.ownerId()))) {
      assignment = assignment.withOwner(NO_MEMBER);
    }
    if (!assignment.equals(unit.assignment)) {
      unit.setAssignment(assignment);
    }
  }

  /** Returns true for a single item that no longer needs its own entry in the table. */
  private boolean belongsInSlot(Unit unit) {
    return !ItemKeys.isSlot(unit.key)
        && unit.failure == null
        && !layout.getRequiredUnits().containsKey(unit.key);
  }

  /** An owner keeps serving an item whose unit changes, so the merge itself moves nothing. */
  private boolean tryMergeIntoSlot(Unit unit) {
    if (!belongsInSlot(unit) || unit.assignment.isMoving()) {
      return false;
    }
    Assignment slot = table.getUnitAssignment(ItemKeys.getSlot(unit.key));
    int ownerId = unit.assignment.ownerId();
    if (ownerId != NO_MEMBER && (ownerId != slot.ownerId() || slot.isMoving())) {
      return false;
    }
    table.assignments.put(unit.key, null);
    return true;
  }

  private void countLoad(Unit unit) {
    Member owner = memberById.get(unit.assignment.ownerId());
    Member successor = memberById.get(unit.assignment.successorId());
    int movingCount =
        unit.assignment.isMoving() && !isReleaseSlow.test(unit.key) ? unit.getSize() : 0;
    if (owner != null) {
      (successor == null ? owner : successor).addLoad(unit, 1);
      owner.movingCount += movingCount;
    }
    if (successor != null) {
      successor.movingCount += movingCount;
    }
  }

  private void assignOwner(Unit unit) {
    if (unit.failure != null && !timer.hasPassed(unit.failure.getRetryNanos())) {
      return;
    }
    Member owner = selectOwner(unit);
    if (owner == null && unit.failure != null) {
      unit.failure.memberIds.clear();
      owner = selectOwner(unit);
    }
    if (owner != null) {
      owner.addLoad(unit, 1);
      unit.setAssignment(unit.assignment.withOwner(owner.id));
    }
  }

  /** Prefers the standby, and then the eligible member with the least load. */
  private @Nullable Member selectOwner(Unit unit) {
    Member standby = memberById.get(unit.assignment.standbyId());
    return standby != null && unit.isCandidate(standby) ? standby : selectLeastLoaded(unit);
  }

  /** Avoids a standby from which a rebalancing would move a unit on, as in a deploy. */
  private @Nullable Member selectSuccessor(Unit unit) {
    Member preferred = selectOwner(unit);
    if (preferred == null || preferred.getTotalCount() < evenShare) {
      return preferred;
    }
    Member least = requireNonNull(selectLeastLoaded(unit));
    return least.isEligible && least.getTotalCount() * OWNER_TOLERANCE < preferred.getTotalCount()
        ? least
        : preferred;
  }

  private @Nullable Member selectLeastLoaded(Unit unit) {
    Member best = null;
    for (Member member : memberById.values()) {
      boolean isBetter =
          best == null
              || (member.isEligible == best.isEligible
                  ? member.getTotalCount() < best.getTotalCount()
                  : member.isEligible);
      if (isBetter && unit.isCandidate(member)) {
        best = member;
      }
    }
    return best;
  }

  /** Moves a unit off a leaving member or back to its slot, or else offers it for rebalancing. */
  private void startRequiredMove(Unit unit) {
    Member owner = memberById.get(unit.assignment.ownerId());
    if (owner == null || unit.assignment.isMoving() || owner.isBusy()) {
      return;
    }
    if (owner.info.isLeaving()) {
      Member successor = selectSuccessor(unit);
      if (successor == null) {
        unit.setAssignment(unit.assignment.withReleasing());
        timer.requestPlan();
      } else if (!successor.isBusy()) {
        startMove(unit, owner, successor);
      }
    } else if (belongsInSlot(unit)) {
      Assignment slot = table.getUnitAssignment(ItemKeys.getSlot(unit.key));
      Member successor = memberById.get(slot.ownerId());
      if (successor != null
          && successor.id != owner.id
          && successor.isEligible
          && !successor.isBusy()
          && !slot.isMoving()) {
        startMove(unit, owner, successor);
      }
    } else if (unit.failure == null) {
      owner.movableUnits.add(unit);
    }
  }

  private void startMove(Unit unit, Member owner, Member successor) {
    owner.addLoad(unit, -1);
    successor.addLoad(unit, 1);
    owner.movingCount += unit.getSize();
    successor.movingCount += unit.getSize();
    unit.setAssignment(unit.assignment.withSuccessor(successor.id));
  }

  /**
   * No member reports on a slot whose items all have their own entries after failures, so its move
   * would block the others until its timeout.
   */
  private void finishEmptyMoves() {
    Map<Long, Integer> removedCountBySlot = new HashMap<>();
    for (Unit unit : units) {
      if (!ItemKeys.isSlot(unit.key) && !layout.getRequiredUnits().containsKey(unit.key)) {
        removedCountBySlot.merge(ItemKeys.getSlot(unit.key), 1, Integer::sum);
      }
    }
    for (Unit unit : units) {
      if (unit.assignment.isMoving()
          && removedCountBySlot.getOrDefault(unit.key, 0) == unit.getSize()) {
        unit.setAssignment(unit.assignment.withOwner(unit.assignment.successorId()));
        timer.requestPlan();
      }
    }
  }

  /** Each move lowers the sum of the squared loads, so rebalancing ends. */
  private void balanceOwners() {
    List<Member> members = new ArrayList<>(memberById.values());
    members.removeIf(member -> member.info.isLeaving());
    double meanLoad = members.stream().mapToInt(member -> member.ownedCount).average().orElse(0);
    int maxUnitSize = units.stream().mapToInt(Unit::getSize).max().orElse(1);
    LoadRange range = new LoadRange(meanLoad, maxUnitSize - 1);
    do {
      members.sort(Comparator.comparingInt(member -> member.ownedCount));
    } while (tryStartBalancingMove(members, range));
  }

  /**
   * Moves one unit from the most to the least loaded member for which that is possible. Behind a
   * busy member it stops at the mean, since a move beyond it would be undone later.
   */
  private boolean tryStartBalancingMove(List<Member> ascendingMembers, LoadRange range) {
    boolean hasBusyReceiver = false;
    for (Member receiver : ascendingMembers) {
      if (hasBusyReceiver && receiver.ownedCount * OWNER_TOLERANCE >= range.mean()) {
        break;
      }
      hasBusyReceiver |= receiver.isBusy();
      if (receiver.isEligible
          && !receiver.isBusy()
          && tryMoveTo(receiver, ascendingMembers, range)) {
        return true;
      }
    }
    return false;
  }

  private boolean tryMoveTo(Member receiver, List<Member> ascendingMembers, LoadRange range) {
    boolean hasBusyDonor = false;
    for (int index = ascendingMembers.size() - 1; index >= 0; index--) {
      Member donor = ascendingMembers.get(index);
      if (donor.ownedCount <= receiver.ownedCount * OWNER_TOLERANCE
          || (range.includesMember(donor) && range.includesMember(receiver))
          || (hasBusyDonor && donor.ownedCount <= range.mean())) {
        break;
      }
      hasBusyDonor |= donor.isBusy();
      Unit unit = donor.isBusy() ? null : selectUnit(donor, receiver);
      if (unit != null) {
        donor.movableUnits.remove(unit);
        startMove(unit, donor, receiver);
        return true;
      }
    }
    return false;
  }

  /** Prefers a unit that {@code receiver} already follows, or whose standby can stay. */
  private @Nullable Unit selectUnit(Member donor, Member receiver) {
    Unit selected = null;
    for (Unit unit : donor.movableUnits) {
      // The donor keeps at least the load of the receiver, so no move causes another.
      if (2 * unit.getSize() <= donor.ownedCount - receiver.ownedCount
          && unit.isCandidate(receiver)) {
        Member standby = memberById.get(unit.assignment.standbyId());
        if (standby != null && (standby.id == receiver.id || standby.isRemoteFrom(receiver))) {
          return unit;
        }
        selected = selected == null ? unit : selected;
      }
    }
    return selected;
  }

  private void assignStandbys() {
    Map<String, List<Member>> membersByZone = new TreeMap<>();
    for (Member member : memberById.values()) {
      if (member.isEligible && member.info.acceptsStandbys()) {
        member.tieBreaker = random.nextInt();
        membersByZone.computeIfAbsent(member.info.zone(), zone -> new ArrayList<>()).add(member);
      }
    }
    for (Unit unit : units) {
      Member standby = memberById.get(unit.assignment.standbyId());
      if (standby != null) {
        standby.standbyCount += unit.getSize();
      }
    }
    // In the order in which they got their owners, the units of one owner would share a standby.
    Collections.shuffle(units, random);
    membersByZone.values().forEach(members -> members.sort(BY_STANDBY_LOAD));
    for (Unit unit : units) {
      Member owner = memberById.get(unit.assignment.ownerId());
      if (owner != null && !unit.assignment.isMoving()) {
        updateStandby(unit, owner, membersByZone);
      }
    }
  }

  /** A standby is in the owner's zone only if no other zone has a candidate. */
  private void updateStandby(Unit unit, Member owner, Map<String, List<Member>> membersByZone) {
    Member best = null;
    for (List<Member> members : membersByZone.values()) {
      for (Member member : members) {
        if (member.id != owner.id && unit.isCandidate(member)) {
          boolean isBetter =
              best == null
                  || (member.isRemoteFrom(owner) == best.isRemoteFrom(owner)
                      ? BY_STANDBY_LOAD.compare(member, best) < 0
                      : member.isRemoteFrom(owner));
          best = isBetter ? member : best;
          break;
        }
      }
    }
    if (best == null) {
      return;
    }
    Member standby = memberById.get(unit.assignment.standbyId());
    if (standby != null) {
      boolean isBetter =
          best.isRemoteFrom(owner) == standby.isRemoteFrom(owner)
              ? tryRebalanceStandby(unit, standby, best)
              : best.isRemoteFrom(owner);
      if (!isBetter) {
        return;
      }
      addStandbyLoad(standby, -unit.getSize(), membersByZone);
    }
    addStandbyLoad(best, unit.getSize(), membersByZone);
    unit.setAssignment(unit.assignment.withStandby(best.id));
  }

  private boolean tryRebalanceStandby(Unit unit, Member donor, Member receiver) {
    boolean isAccepted =
        donor.standbyCount > (receiver.standbyCount + unit.getSize()) * STANDBY_TOLERANCE
            && tryStartStandbyRound.getAsBoolean()
            && receiver.rebalancedStandbyCount < evenShare * STANDBY_SHARE_PER_ROUND;
    receiver.rebalancedStandbyCount += isAccepted ? unit.getSize() : 0;
    return isAccepted;
  }

  /** Keeps the member's zone sorted by load. */
  private void addStandbyLoad(
      Member member, int itemCount, Map<String, List<Member>> membersByZone) {
    List<Member> members = membersByZone.getOrDefault(member.info.zone(), new ArrayList<>());
    boolean isCandidate = members.remove(member);
    member.standbyCount += itemCount;
    member.tieBreaker = random.nextInt();
    if (isCandidate) {
      int index = Collections.binarySearch(members, member, BY_STANDBY_LOAD);
      members.add(index < 0 ? -index - 1 : index, member);
    }
  }
}
