package io.puffinwal.ownership;

import io.puffinwal.ownership.internal.group.AssignmentTable;
import io.puffinwal.ownership.internal.group.MemberInfo;
import java.util.Optional;

/**
 * A process in a group, as it has described itself to {@link OwnerGroupBuilder}.
 *
 * @param zone empty if it has set none
 * @param address empty if it has set none
 */
public record GroupMember(String name, String zone, String address) {
  static GroupMember convertInfo(MemberInfo info) {
    return new GroupMember(info.name(), info.zone(), info.address());
  }

  static Optional<GroupMember> findMember(AssignmentTable table, int memberId) {
    return Optional.ofNullable(table.findMember(memberId)).map(GroupMember::convertInfo);
  }
}
