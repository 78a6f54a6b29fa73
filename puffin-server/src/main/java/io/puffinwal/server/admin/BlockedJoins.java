package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds the partitions that no node can join (R21, R22), and says what an operator can do. */
final class BlockedJoins {

  private final ClusterPoll poll;

  BlockedJoins(ClusterPoll poll) {
    this.poll = poll;
  }

  static boolean isBlocked(Membership membership, ClusterPoll poll) {
    return membership.hasConflict() || findUncoveredZones(membership, poll) != 0;
  }

  List<HealthCause> listCauses() {
    List<HealthCause> causes = new ArrayList<>();
    List<Integer> conflicting = selectPartitions(Membership::hasConflict);
    if (!conflicting.isEmpty()) {
      causes.add(new HealthCause(HealthCause.Kind.CONFLICT, describeConflict(conflicting)));
    }
    List<Integer> lost = selectPartitions(Membership::isStateLost);
    if (!lost.isEmpty()) {
      causes.add(new HealthCause(HealthCause.Kind.STATE_LOST, describeLoss(lost)));
    }
    List<Integer> waiting =
        selectPartitions(
            membership ->
                membership.countVoters() < membership.members().size()
                    && !membership.hasConflict()
                    && !membership.isStateLost()
                    && isBlocked(membership, poll));
    if (!waiting.isEmpty()) {
      causes.add(new HealthCause(HealthCause.Kind.SOURCE_MISSING, describeWait(waiting)));
    }
    return causes;
  }

  private String describeConflict(List<Integer> partitions) {
    return ("Replicas hold contradicting committed state, so these are stopped: %s. A node's output names each log after 'Contradicting replicas'. "
            + "Save the data directories, format the nodes that hold the wrong history, "
            + "then name the others in 'puffin cluster trust-disks'.")
        .formatted(HealthEvaluator.describePartitions(partitions));
  }

  private String describeLoss(List<Integer> partitions) {
    List<String> nodeIds = listUncoveredNodes(partitions, Member::isLost);
    return ("The disks of a majority of zones (nodes %s) were empty, rolled back or damaged. "
            + "Acknowledged records may be lost, so these stay unavailable: %s. Only if those nodes "
            + "run on their latest, intact disks again, run '%s'.")
        .formatted(
            String.join(", ", nodeIds),
            HealthEvaluator.describePartitions(partitions),
            formatCommand(nodeIds));
  }

  /**
   * A disk that is known to have lost state is never proposed as a replacement for a missing one.
   */
  private String describeWait(List<Integer> partitions) {
    Predicate<Member> isReachable = member -> poll.reports().containsKey(member.nodeId());
    List<String> missingIds =
        listUncoveredNodes(partitions, member -> !member.isLost() && !isReachable.test(member));
    List<String> restartedIds =
        listUncoveredNodes(partitions, member -> !member.isLost() && isReachable.test(member));
    String description =
        "Joins of %s are waiting for the state on %s, which may be the only copy of acknowledged records. Start or reconnect %2$s."
            .formatted(
                HealthEvaluator.describePartitions(partitions), String.join(", ", missingIds));
    if (TrustPlan.fromPoll(poll, restartedIds).partitionCount() == 0) {
      return description;
    }
    return description
        + " If that is impossible, and the disks of the restarted nodes %s were not restored, replaced or damaged, run '%s'."
            .formatted(String.join(", ", restartedIds), formatCommand(restartedIds));
  }

  private List<Integer> selectPartitions(Predicate<Membership> filter) {
    return IntStream.range(0, poll.state().partitions().size())
        .filter(partition -> filter.test(poll.state().getMembership(partition)))
        .boxed()
        .toList();
  }

  private List<String> listUncoveredNodes(List<Integer> partitions, Predicate<Member> filter) {
    return partitions.stream()
        .map(poll.state()::getMembership)
        .flatMap(
            membership -> membership.listMembers(findUncoveredZones(membership, poll)).stream())
        .filter(filter)
        .map(Member::nodeId)
        .distinct()
        .sorted()
        .toList();
  }

  private static int findUncoveredZones(Membership membership, ClusterPoll poll) {
    return membership.findUncoveredZones(
        membership.selectZones(member -> poll.reports().containsKey(member.nodeId())));
  }

  private static String formatCommand(List<String> nodeIds) {
    return "puffin cluster trust-disks " + String.join(" ", nodeIds);
  }
}
