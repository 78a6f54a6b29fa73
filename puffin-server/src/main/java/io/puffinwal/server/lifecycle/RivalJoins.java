package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import java.util.List;
import java.util.stream.IntStream;

/**
 * R26: decides whether rival histories may have joined in the same partition. Within the fault
 * model they have joined in different ones and no commit is lost, so the cursors must remain. Pure
 * functions.
 */
final class RivalJoins {
  private RivalJoins() {}

  /** {@code nodeIdsByHistory} has the nodes that hold only that one of {@code states}. */
  static boolean hasDisputedPartition(
      List<ClusterState> states, List<List<String>> nodeIdsByHistory) {
    return IntStream.range(0, states.getFirst().partitions().size())
        .mapToObj(index -> states.stream().map(state -> state.getMembership(index)).toList())
        .anyMatch(memberships -> isDisputed(memberships, nodeIdsByHistory));
  }

  /**
   * A join leaves its history on a quorum of disks. If they no longer hold it, they may have been
   * rolled back and have joined in another history, which assigns the same member ids again.
   */
  static boolean isDisputed(List<Membership> memberships, List<List<String>> nodeIdsByHistory) {
    List<Integer> latestIndexes =
        IntStream.range(0, memberships.size())
            .filter(
                index ->
                    memberships.stream()
                        .allMatch(other -> includesJoins(memberships.get(index), other)))
            .boxed()
            .toList();
    return latestIndexes.size() < memberships.size()
        && latestIndexes.stream()
            .noneMatch(index -> hasQuorum(memberships.get(index), nodeIdsByHistory.get(index)));
  }

  private static boolean includesJoins(Membership membership, Membership other) {
    for (int zoneIndex = 0; zoneIndex < membership.members().size(); zoneIndex++) {
      Member member = membership.members().get(zoneIndex);
      Member otherMember = other.members().get(zoneIndex);
      if (member.memberId() < otherMember.memberId()
          || (member.memberId() == otherMember.memberId()
              && !member.nodeId().equals(otherMember.nodeId()))) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasQuorum(Membership membership, List<String> nodeIds) {
    return Integer.bitCount(membership.selectZones(member -> nodeIds.contains(member.nodeId())))
        >= membership.getQuorumSize();
  }
}
