package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the partitions that no node can join (R21, R22), and says what an operator can do. */
final class BlockedJoins {

  private final ClusterPoll poll;
  private final UnavailableSources unavailable;
  private final JoinerReports joiners;

  BlockedJoins(ClusterPoll poll) {
    this.poll = poll;
    unavailable = UnavailableSources.fromPoll(poll);
    joiners = new JoinerReports(poll);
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
    List<Integer> joinable =
        selectPartitions(
            membership ->
                membership.countVoters() < membership.members().size()
                    && !membership.hasConflict()
                    && !membership.isStateLost());
    List<Integer> waiting =
        joinable.stream().filter(partition -> !listUncoveredNodes(partition).isEmpty()).toList();
    if (!waiting.isEmpty()) {
      causes.add(new HealthCause(HealthCause.Kind.SOURCE_MISSING, describeWait(waiting)));
    }
    List<Integer> disconnected =
        joinable.stream()
            .filter(partition -> !waiting.contains(partition))
            .filter(partition -> !joiners.listAwaitedNodes(partition, poll.state()).isEmpty())
            .toList();
    if (!disconnected.isEmpty()) {
      causes.add(
          new HealthCause(HealthCause.Kind.SOURCE_MISSING, describeDisconnection(disconnected)));
    }
    return causes;
  }

  /** Describes the waits for nodes that {@link JoinerReports#selectMissingNodeIds} omits. */
  private String describeDisconnection(List<Integer> partitions) {
    return "Joins of %s on %s are waiting for answers from %s. Restore the connections between these nodes."
        .formatted(
            HealthEvaluator.describePartitions(partitions),
            formatNodeIds(partitions, partition -> joiners.listJoinerIds(getMembership(partition))),
            formatNodeIds(
                partitions, partition -> joiners.listAwaitedNodes(partition, poll.state())));
  }

  private static String formatNodeIds(
      List<Integer> partitions, Function<Integer, List<String>> listNodeIds) {
    return partitions.stream()
        .map(listNodeIds)
        .flatMap(List::stream)
        .distinct()
        .sorted()
        .collect(Collectors.joining(", "));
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
    List<String> missingIds =
        unavailableIds.stream().filter(unavailable.missingNodeIds()::contains).toList();
    if (!missingIds.isEmpty()) {
      description += " Start or reconnect %s.".formatted(String.join(", ", missingIds));
    }
    List<String> runningIds = missingIds.stream().filter(poll.reports()::containsKey).toList();
    if (!runningIds.isEmpty()) {
      description +=
          " This command reaches %s, but a joining node does not."
              .formatted(String.join(", ", runningIds));
    }
    List<String> unreadableIds =
        unavailableIds.stream().filter(nodeId -> !missingIds.contains(nodeId)).toList();
    if (!unreadableIds.isEmpty()) {
      description +=
          " Fix the read errors on the disk of %s.".formatted(String.join(", ", unreadableIds));
    }
    // Without a majority of zones, giving up a node's state resumes nothing.
    if (!joiners.hasMajorityWithout(unavailable.missingNodeIds())
        || TrustPlan.fromPoll(poll, survivorIds).partitionCount() == 0) {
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
