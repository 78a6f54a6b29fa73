package io.puffinwal.ownership.internal.group;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The members of a group and the assignment of each unit. Any thread may call the public methods,
 * and may see a part of an update.
 */
public final class AssignmentTable {
  final TrackedMap<Integer, MemberInfo> members = new TrackedMap<>();
  final TrackedMap<Long, Assignment> assignments = new TrackedMap<>();
  private volatile CoordinatorStatus status = CoordinatorStatus.NONE;

  public CoordinatorStatus getStatus() {
    return status;
  }

  /** Returns the members by id, which is the order of their admission. */
  public NavigableMap<Integer, MemberInfo> getMembers() {
    return members.getView();
  }

  /** Returns the assignments by unit key. */
  public NavigableMap<Long, Assignment> getAssignments() {
    return assignments.getView();
  }

  public @Nullable MemberInfo findMember(int memberId) {
    return members.get(memberId);
  }

  /** Returns the assignment of the unit that contains an item. */
  public Assignment getItemAssignment(long itemKey) {
    return getUnitAssignment(getUnitKey(itemKey));
  }

  Assignment getUnitAssignment(long unitKey) {
    Assignment assignment = assignments.get(unitKey);
    return assignment == null ? Assignment.UNASSIGNED : assignment;
  }

  long getUnitKey(long itemKey) {
    return assignments.get(itemKey) == null ? ItemKeys.getSlot(itemKey) : itemKey;
  }

  /** Returns the id of the process that {@code member} describes, or {@code NO_MEMBER}. */
  int findMemberId(MemberInfo member) {
    for (Map.Entry<Integer, MemberInfo> entry : getMembers().entrySet()) {
      if (entry.getValue().incarnation() == member.incarnation()) {
        return entry.getKey();
      }
    }
    return Assignment.NO_MEMBER;
  }

  void applyUpdate(TableUpdate update) {
    members.applyChanges(update.members(), update.removedMemberIds(), update.isCheckpoint());
    assignments.applyChanges(update.assignments(), update.removedUnitKeys(), update.isCheckpoint());
    status = update.status();
  }

  boolean hasChanges() {
    return members.hasChanges() || assignments.hasChanges();
  }

  TableUpdate createCheckpoint(CoordinatorStatus newStatus) {
    return new TableUpdate(
        true,
        newStatus,
        List.copyOf(getMembers().entrySet()),
        List.of(),
        List.copyOf(getAssignments().entrySet()),
        List.of());
  }

  /** Returns an update with the changes since the previous call. */
  TableUpdate drainChanges(CoordinatorStatus newStatus) {
    List<Integer> memberIds = members.drainChangedKeys();
    List<Long> unitKeys = assignments.drainChangedKeys();
    return new TableUpdate(
        false,
        newStatus,
        members.listEntries(memberIds),
        members.listAbsentKeys(memberIds),
        assignments.listEntries(unitKeys),
        assignments.listAbsentKeys(unitKeys));
  }
}
