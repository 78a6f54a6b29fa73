package io.puffinwal.server.placement;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Chooses the partitions that move to another node of their zone. Pure functions, which return
 * their argument if nothing moves. A move only vacates a zone and names the node that is to join.
 *
 * <p>A voter that still accepts records is removed only while every other zone of the partition has
 * a voter that is healthy or no slower, or if its disk stays severely slow during a zone outage.
 * One that is down is removed only if a substitute can join, or the other zones have a quorum.
 * Balancing, a drain and the replacement of a full node, move a partition only to a node with space
 * for it.
 */
public final class PartitionPlanner {
  /** The most partitions that one call of {@link #balancePartitions} moves in one zone. */
  static final int MAX_PACED_MOVES = 32;

  private static final double MAX_RECEIVER_SPACE_FRACTION = 0.75;

  /** A node is full at about 0.9. */
  private static final double MAX_SPACE_FRACTION = 0.85;

  /**
   * Above this occupancy of its zone, a full node keeps its nearly empty partitions. Moving them
   * frees no space, and writers need them to return to the node.
   */
  private static final double HIGH_ZONE_SPACE_FRACTION = 0.7;

  private PartitionPlanner() {}

  /**
   * Gives all partitions of evictable nodes to substitutes at once, and those of any node that is
   * down or full if they have no quorum without it. A full node also returns the partitions that it
   * has not been able to copy.
   */
  public static ClusterState replaceUnhealthyNodes(
      ClusterState state, Map<String, NodeAssessment> assessments) {
    return planZones(
        state,
        assessments,
        assessment -> assessment.isEvictable() || assessment.isDown() || assessment.isFull(),
        plan -> {
          for (ZonePlan.Node node : plan.listNodes()) {
            restoreQuorums(plan, node);
            evictNode(plan, node);
            returnUncopiedPartitions(plan, node);
            startExchange(plan, node);
            returnVacancies(plan, node);
          }
        });
  }

  /**
   * R21: removes the voters that are down and have no substitute, where the other zones have a
   * quorum of responsive voters. Those then pass a barrier, after which no join needs the silent
   * node. A quorum that includes a slow or full voter suffices only after the restart timeout,
   * because commits would wait for that voter until the removed one has rejoined.
   */
  public static ClusterState removeSilentVoters(
      ClusterState state, Map<String, NodeAssessment> assessments) {
    return planZones(
        state,
        assessments,
        NodeAssessment::isDown,
        plan -> {
          for (ZonePlan.Node node : plan.listNodes()) {
            if (node.assessment.isDown()) {
              Predicate<NodeAssessment> isAdequate =
                  node.assessment.isRestartTimeoutExpired()
                      ? NodeAssessment::isResponsive
                      : NodeAssessment::isHealthy;
              for (int partition : node.listPartitions()) {
                if (plan.getMember(partition).isVoter()
                    && plan.hasQuorumInOtherZones(partition, isAdequate)) {
                  plan.vacateZone(partition);
                }
              }
            }
          }
        });
  }

  /** Makes one round of moves that drain nodes and even out the partition counts. */
  public static ClusterState balancePartitions(
      ClusterState state, Map<String, NodeAssessment> assessments) {
    return planZones(
        state,
        assessments,
        _ -> true,
        plan -> {
          int moveBudget = MAX_PACED_MOVES - countUnfinishedJoins(plan);
          while (moveBudget > 0 && (drainPartition(plan) || balancePartition(plan))) {
            moveBudget--;
          }
        });
  }

  /**
   * Returns the number of moves until drained nodes are empty and the healthy ones are even, except
   * that balancing gives no partition to a node that fails {@code hasFreeSpace}.
   */
  public static int countPendingMoves(ClusterState state, Predicate<String> hasFreeSpace) {
    int moveCount = 0;
    for (int zoneIndex = 0; zoneIndex < state.zones().size(); zoneIndex++) {
      ZonePlan plan = new ZonePlan(state, zoneIndex, state.partitions(), Map.of());
      List<ZonePlan.Node> healthyNodes =
          plan.listNodes().stream()
              .filter(
                  node -> !node.isDraining() && node.info.condition() == NodeInfo.Condition.HEALTHY)
              .toList();
      int[] counts =
          healthyNodes.stream()
              .filter(node -> hasFreeSpace.test(node.info.id()))
              .mapToInt(node -> node.partitions.cardinality())
              .sorted()
              .toArray();
      int partitionCount = state.partitions().size();
      boolean isZoneComplete =
          counts.length == plan.listNodes().stream().filter(node -> !node.isDraining()).count();
      int evictedCount =
          partitionCount
              - healthyNodes.stream().mapToInt(node -> node.partitions.cardinality()).sum();
      int deficit = 0;
      for (int index = 0; index < counts.length; index++) {
        // The nodes with the greatest counts keep the remainder of the division.
        int expectedCount =
            isZoneComplete ? (partitionCount + index) / counts.length : (int) plan.getEvenShare();
        deficit += Math.max(0, expectedCount - counts[index]);
      }
      moveCount += Math.max(evictedCount, deficit);
    }
    return moveCount;
  }

  /** Returns the active nodes that have less than an even share of their zone's partitions. */
  public static List<String> listNodesBelowEvenShare(ClusterState state) {
    List<String> nodeIds = new ArrayList<>();
    for (int zoneIndex = 0; zoneIndex < state.zones().size(); zoneIndex++) {
      ZonePlan plan = new ZonePlan(state, zoneIndex, state.partitions(), Map.of());
      plan.listNodes().stream()
          .filter(
              node ->
                  !node.isDraining() && node.partitions.cardinality() < (int) plan.getEvenShare())
          .forEach(node -> nodeIds.add(node.info.id()));
    }
    return nodeIds;
  }

  /**
   * Returns the assessed, active nodes that have space for none of the partitions that a drain or
   * balancing would move to them.
   */
  public static List<String> listNodesWithoutSpace(
      ClusterState state, Map<String, NodeAssessment> assessments) {
    List<String> nodeIds = new ArrayList<>();
    for (int zoneIndex = 0; zoneIndex < state.zones().size(); zoneIndex++) {
      ZonePlan plan = new ZonePlan(state, zoneIndex, state.partitions(), assessments);
      plan.listNodes().stream()
          .filter(node -> !node.isDraining() && assessments.containsKey(node.info.id()))
          .filter(node -> lacksSpaceForMoves(plan, node))
          .forEach(node -> nodeIds.add(node.info.id()));
    }
    return nodeIds;
  }

  private static boolean lacksSpaceForMoves(ZonePlan plan, ZonePlan.Node receiver) {
    int[] partitions =
        plan.listNodes().stream()
            .filter(node -> node.isDraining() || isDonor(plan, node, receiver))
            .flatMapToInt(node -> node.partitions.stream())
            .toArray();
    return partitions.length > 0
        && Arrays.stream(partitions)
            .noneMatch(
                partition -> plan.hasSpaceForPartition(receiver, partition, MAX_SPACE_FRACTION));
  }

  private static boolean isDonor(ZonePlan plan, ZonePlan.Node node, ZonePlan.Node receiver) {
    return node.partitions.cardinality()
        > Math.max(receiver.partitions.cardinality() + 1, (int) plan.getEvenShare());
  }

  /** Returns true if the node has room for the records of partitions that move to it. */
  public static boolean hasFreeSpace(NodeReport report) {
    return ZonePlan.isBelowSpaceLimit(
        (double) report.liveBytes(),
        MAX_RECEIVER_SPACE_FRACTION * (double) report.capacityBytes(),
        report.nearlyFullBytes());
  }

  /** Runs {@code planner} for each zone that has a node whose assessment passes {@code filter}. */
  private static ClusterState planZones(
      ClusterState state,
      Map<String, NodeAssessment> assessments,
      Predicate<NodeAssessment> filter,
      Consumer<ZonePlan> planner) {
    List<Membership> partitions = new ArrayList<>(state.partitions());
    for (int zoneIndex = 0; zoneIndex < state.zones().size(); zoneIndex++) {
      String zone = state.zones().get(zoneIndex);
      if (state.nodes().values().stream()
          .anyMatch(
              node ->
                  node.zone().equals(zone)
                      && filter.test(
                          assessments.getOrDefault(node.id(), NodeAssessment.UNKNOWN)))) {
        planner.accept(new ZonePlan(state, zoneIndex, partitions, assessments));
      }
    }
    return partitions.equals(state.partitions()) ? state : state.withPartitions(partitions);
  }

  /** Only space limits these moves, because these partitions commit nothing until they move. */
  private static void restoreQuorums(ZonePlan plan, ZonePlan.Node node) {
    // A full node serves reads and truncations, so it is an improvement over one that is down.
    Predicate<ZonePlan.Node> isImprovement =
        target ->
            node.assessment.isDown()
                ? target.canVote()
                : node.assessment.isFull() && target.assessment.acceptsRecords();
    if (plan.listNodes().stream().noneMatch(isImprovement)) {
      return;
    }
    for (int partition : node.listPartitions()) {
      if (plan.needsSubstituteForQuorum(partition)) {
        plan.findCheapestNode(
                partition,
                isImprovement.and(
                    target ->
                        node.assessment.isDown()
                            || plan.hasSpaceForPartition(target, partition, MAX_SPACE_FRACTION)))
            .ifPresent(target -> plan.movePartition(partition, target));
      }
    }
  }

  private static void evictNode(ZonePlan plan, ZonePlan.Node node) {
    NodeAssessment assessment = node.assessment;
    if (!assessment.isEvictable()
        || plan.listNodes().stream().noneMatch(ZonePlan.Node::isAvailable)) {
      return;
    }
    boolean isDown = assessment.isDown();
    // A node on backoff may still be slow, so it is an improvement only over one that is down.
    Predicate<ZonePlan.Node> isImprovement = target -> isDown || !target.assessment.isInBackoff();
    for (int partition : node.listPartitions()) {
      if (!plan.getMember(partition).isVoter()
          || (isDown ? plan.canOtherZonesServeJoin(partition) : plan.canReplaceVoter(partition))) {
        plan.findSubstitute(
                partition,
                isImprovement.and(target -> hasSpaceToSubstitute(plan, node, target, partition)))
            .ifPresent(target -> plan.movePartition(partition, target));
      }
    }
  }

  /** A slow voter still stores records, which a substitute that has become full would not. */
  private static boolean hasSpaceToSubstitute(
      ZonePlan plan, ZonePlan.Node node, ZonePlan.Node target, int partition) {
    if (node.assessment.isFull()) {
      return canRelieveFullNode(plan, target, partition)
          && !(plan.computeLiveFraction() >= HIGH_ZONE_SPACE_FRACTION
              && plan.isNearlyEmpty(partition));
    }
    return node.assessment.isDown()
        || !plan.getMember(partition).isVoter()
        || plan.hasSpaceForPartition(target, partition, MAX_SPACE_FRACTION);
  }

  /**
   * Moves each partition of a full {@code node} to a former voter that has more of its records. The
   * eviction and share limits do not apply, because that node has carried this load before.
   */
  private static void returnUncopiedPartitions(ZonePlan plan, ZonePlan.Node node) {
    if (!node.assessment.isFull()) {
      return;
    }
    for (int partition : node.listPartitions()) {
      if (!plan.getMember(partition).isVoter() || plan.canSpareVoter(partition)) {
        plan.findCheapestNode(
                partition,
                target ->
                    target.isAvailable()
                        && !target.assessment.isInBackoff()
                        && plan.holdsHistory(target, partition)
                        && plan.storesMoreThanAssignee(target, partition)
                        && canRelieveFullNode(plan, target, partition))
            .ifPresent(target -> plan.movePartition(partition, target));
      }
    }
  }

  /**
   * Returns each vacancy of a full substitute {@code node} to the last voter, if the partition has
   * no quorum. A substitute needs space for all uncommitted tails, and the last voter may not
   * (R18).
   */
  private static void returnVacancies(ZonePlan plan, ZonePlan.Node node) {
    if (!node.assessment.isFull()) {
      return;
    }
    for (int partition : node.listPartitions()) {
      Member member = plan.getMember(partition);
      if (!member.isLost()
          && !member.nodeId().equals(node.info.id())
          && plan.lacksQuorum(partition)) {
        plan.findCheapestNode(
                partition, target -> target.canVote() && target.info.id().equals(member.nodeId()))
            .ifPresent(target -> plan.movePartition(partition, target));
      }
    }
  }

  /**
   * Relieves a full {@code node} whose partitions are too large for an ordinary move. It releases
   * records as they are copied, and can then take smaller partitions from the receiver.
   */
  private static void startExchange(ZonePlan plan, ZonePlan.Node node) {
    if (!node.assessment.isFull() || !node.assessment.isEvictable() || plan.isReleasing(node)) {
      return;
    }
    for (int partition : node.listPartitions()) {
      if (plan.getMember(partition).isVoter() && plan.canSpareVoter(partition)) {
        Optional<ZonePlan.Node> receiver =
            plan.findSubstitute(
                partition,
                target ->
                    !target.assessment.isInBackoff()
                        && plan.hasSpaceForExchange(
                            target, partition, MAX_SPACE_FRACTION, MAX_RECEIVER_SPACE_FRACTION));
        if (receiver.isPresent()) {
          plan.movePartition(partition, receiver.get());
          return;
        }
      }
    }
  }

  /** A partition that the full node has not been able to copy may return to a fuller node. */
  private static boolean canRelieveFullNode(ZonePlan plan, ZonePlan.Node target, int partition) {
    return plan.hasSpaceForPartition(
        target,
        partition,
        plan.storesMoreThanAssignee(target, partition)
            ? MAX_SPACE_FRACTION
            : MAX_RECEIVER_SPACE_FRACTION);
  }

  private static int countUnfinishedJoins(ZonePlan plan) {
    return (int)
        plan.listNodes().stream()
            .filter(ZonePlan.Node::isAvailable)
            .flatMapToInt(node -> node.partitions.stream())
            .filter(partition -> !plan.getMember(partition).isVoter())
            .count();
  }

  private static boolean drainPartition(ZonePlan plan) {
    for (ZonePlan.Node node : plan.listNodes()) {
      if (!node.isDraining()) {
        continue;
      }
      for (int partition : node.listPartitions()) {
        if (!plan.getMember(partition).isVoter() || plan.canSpareVoter(partition)) {
          Optional<ZonePlan.Node> target = plan.findDrainTarget(partition, MAX_SPACE_FRACTION);
          if (target.isPresent()) {
            plan.movePartition(partition, target.get());
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Moves one partition to the node with the fewest partitions that has space for one. While a node
   * of the zone is unavailable, only nodes below an even share receive partitions, so the
   * substitutes that were chosen by load stay.
   */
  private static boolean balancePartition(ZonePlan plan) {
    Predicate<ZonePlan.Node> isEligible =
        node ->
            node.isAvailable()
                && !node.assessment.isInBackoff()
                && !node.assessment.isLagging()
                && node.assessment.hasFreeSpace();
    boolean isZoneComplete =
        plan.listNodes().stream().allMatch(node -> node.isDraining() || isEligible.test(node));
    List<ZonePlan.Node> receivers =
        plan.listNodes().stream()
            .filter(isEligible)
            .filter(node -> !node.isSkippedReceiver)
            .filter(
                node -> isZoneComplete || node.partitions.cardinality() < (int) plan.getEvenShare())
            // At most doubling per round exposes few partitions to a disk that is still slow.
            .filter(node -> 2 * node.receivedCount <= node.partitions.cardinality())
            .sorted(Comparator.comparingInt(node -> node.partitions.cardinality()))
            .toList();
    for (ZonePlan.Node receiver : receivers) {
      if (movePartitionTo(plan, receiver)) {
        return true;
      }
      receiver.isSkippedReceiver = true;
    }
    return false;
  }

  /** Takes a partition from the fullest donor, preferring one whose history the receiver holds. */
  private static boolean movePartitionTo(ZonePlan plan, ZonePlan.Node receiver) {
    List<ZonePlan.Node> donors =
        plan.listNodes().stream()
            .filter(node -> node.assessment.isHealthy())
            .filter(node -> isDonor(plan, node, receiver))
            .sorted(Comparator.comparingInt(node -> -node.partitions.cardinality()))
            .toList();
    boolean isAnyNodeBehind =
        plan.listNodes().stream()
            .anyMatch(
                node ->
                    node.isAvailable()
                        && node.partitions.cardinality() < (int) plan.getEvenShare());
    if (isAnyNodeBehind && receiver.partitions.cardinality() >= (int) plan.getEvenShare()) {
      return false;
    }
    for (boolean requiresHistory : new boolean[] {true, false}) {
      for (ZonePlan.Node donor : donors) {
        for (int partition : donor.listPartitions()) {
          if ((!requiresHistory || plan.holdsHistory(receiver, partition))
              && plan.getMember(partition).isVoter()
              && plan.canSpareVoter(partition)
              && plan.hasSpaceForPartition(receiver, partition, MAX_SPACE_FRACTION)) {
            plan.movePartition(partition, receiver);
            return true;
          }
        }
      }
    }
    return false;
  }
}
