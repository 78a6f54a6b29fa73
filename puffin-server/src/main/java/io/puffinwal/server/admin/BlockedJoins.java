package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds the partitions that no node can join (R21, R22), and says what an operator can do. */
final class BlockedJoins {

  private final ClusterPoll poll;
  private final UnavailableSources unavailable;

  BlockedJoins(ClusterPoll poll) {
    this.poll = poll;
    unavailable = UnavailableSources.fromPoll(poll);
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
                        && !membership.isStateLost())
            .stream()
            .filter(partition -> findUncoveredZones(partition) != 0)
            .toList();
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
    List<String> nodeIds = listUncoveredNodes(partitions, _ -> -1, Member::isLost);
    return ("The disks of a majority of zones (nodes %s) were empty, rolled back or damaged. "
            + "Acknowledged records may be lost, so these stay unavailable: %s. Only if those nodes "
            + "run on their latest, intact disks again, start all other nodes and run '%s'.")
        .formatted(
            String.join(", ", nodeIds),
            HealthEvaluator.describePartitions(partitions),
            formatCommand(nodeIds));
  }

  /**
   * A disk that is known to have lost state is never proposed as a replacement for a missing one.
   */
  private String describeWait(List<Integer> partitions) {
    IntUnaryOperator selectAvailableZones =
        partition ->
            unavailable.selectAvailableZones(partition, poll.state().getMembership(partition));
    List<String> unavailableIds =
        listUncoveredNodes(
            partitions, selectAvailableZones.andThen(mask -> ~mask), member -> !member.isLost());
    List<String> restartedIds =
        listUncoveredNodes(partitions, selectAvailableZones, member -> !member.isLost());
    String description =
        "Joins of %s are waiting for the state on %s, which may be the only copy of acknowledged records."
            .formatted(
                HealthEvaluator.describePartitions(partitions), String.join(", ", unavailableIds));
    List<String> missingIds = unavailableIds.stream().filter(poll.failures()::containsKey).toList();
    if (!missingIds.isEmpty()) {
      description += " Start or reconnect %s.".formatted(String.join(", ", missingIds));
    }
    List<String> unreadableIds =
        unavailableIds.stream().filter(poll.reports()::containsKey).toList();
    if (!unreadableIds.isEmpty()) {
      description +=
          " Fix the read errors on the disk of %s.".formatted(String.join(", ", unreadableIds));
    }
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

  private List<String> listUncoveredNodes(
      List<Integer> partitions, IntUnaryOperator selectZones, Predicate<Member> filter) {
    return partitions.stream()
        .flatMap(
            partition ->
                poll
                    .state()
                    .getMembership(partition)
                    .listMembers(findUncoveredZones(partition) & selectZones.applyAsInt(partition))
                    .stream())
        .filter(filter)
        .map(Member::nodeId)
        .distinct()
        .sorted()
        .toList();
  }

  private int findUncoveredZones(int partition) {
    return unavailable.findUncoveredZones(partition, poll.state().getMembership(partition));
  }

  private static String formatCommand(List<String> nodeIds) {
    return "puffin cluster trust-disks " + String.join(" ", nodeIds);
  }
}
