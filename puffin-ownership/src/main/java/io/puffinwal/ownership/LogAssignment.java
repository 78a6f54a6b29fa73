package io.puffinwal.ownership;

import java.util.Optional;

/**
 * The members that a group has chosen for one log.
 *
 * @param successor the member that catches up for a planned move
 */
public record LogAssignment(
    Optional<GroupMember> owner, Optional<GroupMember> standby, Optional<GroupMember> successor) {}
