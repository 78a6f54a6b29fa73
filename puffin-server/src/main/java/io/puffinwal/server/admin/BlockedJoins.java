package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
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
            .filter(partition -> !listUncoveredNodes(partition).isEmpty())
            .toList();
    if (!waiting.isEmpty()) {
      causes.add(new HealthCause(HealthCause.Kind.SOURCE_MISSING, describeWait(waiting)));
    }
    return causes;
  }

  private String describeConflict(List<Integer> partitions) {
    return ("Replicas may hold two histories, so these are stopped: %s. A rebuild of the metadata has listed the nodes of each history, or a node's output names a log after 'Contradicting replicas'. "
            + "Name the nodes that hold the right history in 'puffin cluster trust-disks'. "
            + "Every node then restarts and keeps a copy of its data directory.")
        .formatted(HealthEvaluator.describePartitions(partitions));
  }

  private String describeLoss(List<Integer> partitions) {
    List<String> nodeIds =
        listUncoveredNodes(
            partitions, (partition, nodeId) -> getMembership(partition).isLostMember(nodeId));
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
    List<String> unavailableIds =
        partitions.stream()
            .flatMap(partition -> unavailable.listAwaitedNodes(partition, poll.state()).stream())
            .distinct()
            .sorted()
            .toList();
    List<String> survivorIds =
        listUncoveredNodes(
            partitions,
            (partition, nodeId) ->
                isAvailable(partition, nodeId) && !getMembership(partition).isLostMember(nodeId));
    String description =
        "Joins of %s are waiting for the state on %s, which may hold the only copy of acknowledged records or of the latest membership."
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
    if (!hasReachableMajority() || TrustPlan.fromPoll(poll, survivorIds).partitionCount() == 0) {
      return description;
    }
    return description
        + " If that is impossible, and the disks of %s were not restored, replaced or damaged, run '%s', which declares the awaited state gone."
            .formatted(String.join(", ", survivorIds), formatCommand(survivorIds))
        + (missingIds.isEmpty()
            ? ""
            : " Stop an unreachable node first if it still runs, because its next start renews the wait.");
  }

  private List<Integer> selectPartitions(Predicate<Membership> filter) {
    return IntStream.range(0, poll.state().partitions().size())
        .filter(partition -> filter.test(poll.state().getMembership(partition)))
        .boxed()
        .toList();
  }

  /** Without a majority of zones, giving up a node's state resumes nothing. */
  private boolean hasReachableMajority() {
    return poll.state().nodes().values().stream()
            .filter(node -> poll.reports().containsKey(node.id()))
            .map(NodeInfo::zone)
            .distinct()
            .count()
        > poll.state().zones().size() / 2;
  }

  private List<String> listUncoveredNodes(
      List<Integer> partitions, BiPredicate<Integer, String> filter) {
    return partitions.stream()
        .flatMap(
            partition ->
                listUncoveredNodes(partition).stream()
                    .filter(nodeId -> filter.test(partition, nodeId)))
        .distinct()
        .sorted()
        .toList();
  }

  private List<String> listUncoveredNodes(int partition) {
    return unavailable.listUncoveredNodes(partition, poll.state());
  }

  private boolean isAvailable(int partition, String nodeId) {
    return unavailable.selectAvailableNodes(partition, getMembership(partition)).test(nodeId);
  }

  private Membership getMembership(int partition) {
    return poll.state().getMembership(partition);
  }

  private static String formatCommand(List<String> nodeIds) {
    return "puffin cluster trust-disks " + String.join(" ", nodeIds);
  }
}
