package io.puffinwal.server.placement;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The assignment of one zone's partitions to its nodes while moves are being chosen. */
final class ZonePlan {
  /**
   * A node holds at most this multiple of an even share, so failures cannot overload it at will.
   */
  private static final int MAX_SHARE_FACTOR = 2;

  /**
   * A lagging node counts as a quarter more loaded. Excluding it would concentrate a failed node's
   * load on the few others of a busy zone.
   */
  private static final double LAG_COST = 0.5;

  /** Disks whose latencies differ by less than this factor count as equally slow. */
  private static final int SEVERITY_TOLERANCE_FACTOR = 2;

  /** A node of the zone and the partitions that it votes in or is to join. */
  static final class Node {
    final NodeInfo info;
    final NodeAssessment assessment;
    final BitSet partitions = new BitSet();
    int receivedCount;

    /** True if balancing found no partition for it, so that this plan does not search again. */
    boolean isSkippedReceiver;

    /** The write rate, adjusted for the moves so far as if a node's partitions were equal. */
    private double estimatedBytesPerSecond;

    /** The bytes that it has yet to copy for its partitions, or -1 if not computed yet. */
    private double incomingBytes = -1;

    private Node(NodeInfo info, NodeAssessment assessment) {
      this.info = info;
      this.assessment = assessment;
      estimatedBytesPerSecond = (double) assessment.writtenBytesPerSecond();
    }

    int[] listPartitions() {
      return partitions.stream().toArray();
    }

    boolean isDraining() {
      return info.mode() == NodeInfo.Mode.DRAINING;
    }

    /** Returns true if the node may be given a partition that has no quorum otherwise. */
    boolean canVote() {
      return !assessment.isSilent();
    }

    /** Returns true if the node may be given a partition. */
    boolean isAvailable() {
      return !isDraining()
          && assessment.isHealthy()
          && info.condition() == NodeInfo.Condition.HEALTHY;
    }
  }

  private final int zoneIndex;
  private final List<Membership> partitions;
  private final Map<String, NodeAssessment> assessments;
  private final Map<String, Node> nodeById = new LinkedHashMap<>();
  private final SpaceEstimator space;
  private final double evenShare;
  private final double meanBytesPerSecond;

  /** Plans on {@code partitions}, which it modifies and which all zones' plans share. */
  ZonePlan(
      ClusterState state,
      int zoneIndex,
      List<Membership> partitions,
      Map<String, NodeAssessment> assessments) {
    this.zoneIndex = zoneIndex;
    this.partitions = partitions;
    this.assessments = assessments;
    space = new SpaceEstimator(partitions, assessments, nodeById.keySet());
    for (NodeInfo info : state.nodes().values()) {
      if (info.zone().equals(state.zones().get(zoneIndex))) {
        nodeById.put(info.id(), new Node(info, getAssessment(info.id())));
      }
    }
    for (int partition = 0; partition < partitions.size(); partition++) {
      getAssignee(partition).partitions.set(partition);
    }
    evenShare = computeEvenShare(_ -> true);
    meanBytesPerSecond =
        listNodes().stream().mapToDouble(node -> node.estimatedBytesPerSecond).average().orElse(0);
  }

  /** Returns the number of partitions per active node that passes {@code filter}. */
  private double computeEvenShare(Predicate<Node> filter) {
    long activeCount =
        listNodes().stream()
            .filter(node -> !node.isDraining())
            .filter(node -> node.info.incarnation() > 0 || !node.partitions.isEmpty())
            .filter(filter)
            .count();
    return (double) partitions.size() / Math.max(1, activeCount);
  }

  Collection<Node> listNodes() {
    return nodeById.values();
  }

  double getEvenShare() {
    return evenShare;
  }

  Member getMember(int partition) {
    return partitions.get(partition).members().get(zoneIndex);
  }

  Node getAssignee(int partition) {
    return Objects.requireNonNull(nodeById.get(getMember(partition).targetNodeId()));
  }

  /** Returns true if the node has voted in the partition and has not released its records. */
  boolean holdsHistory(Node node, int partition) {
    return getMember(partition).nodeId().equals(node.info.id())
        || partitions.get(partition).formerNodeIds().contains(node.info.id());
  }

  /**
   * Returns true if {@code target} stays below {@code maxSpaceFraction} of its capacity after it
   * has copied the partition and those that it was given before.
   */
  boolean hasSpaceForPartition(Node target, int partition, double maxSpaceFraction) {
    NodeAssessment assessment = target.assessment;
    return isBelowSpaceLimit(
        estimateBytesAfterMove(target, partition),
        maxSpaceFraction * (double) assessment.capacityBytes(),
        assessment.nearlyFullBytes());
  }

  /**
   * Returns true if a move of the partition leaves {@code target} below {@code maxTargetFraction}
   * of its capacity, and both its source and the two nodes together below {@code maxFraction}.
   */
  boolean hasSpaceForExchange(
      Node target, int partition, double maxTargetFraction, double maxFraction) {
    Node source = getAssignee(partition);
    double sourceBytes =
        (double)
            (source.assessment.liveBytes() - space.getStoredBytes(source.info.id(), partition));
    double targetBytes = estimateBytesAfterMove(target, partition);
    double sourceCapacityBytes = (double) source.assessment.capacityBytes();
    double targetCapacityBytes = (double) target.assessment.capacityBytes();
    return target.assessment.hasFreeSpace()
        && targetBytes < maxTargetFraction * targetCapacityBytes
        && sourceBytes < maxFraction * sourceCapacityBytes
        && sourceBytes + targetBytes < maxFraction * (sourceCapacityBytes + targetCapacityBytes);
  }

  /** Returns the share of the zone's reported capacity that holds live records. */
  double computeLiveFraction() {
    long liveBytes = listNodes().stream().mapToLong(node -> node.assessment.liveBytes()).sum();
    long capacityBytes =
        listNodes().stream().mapToLong(node -> node.assessment.capacityBytes()).sum();
    return (double) liveBytes / (double) Math.max(1, capacityBytes);
  }

  /** Returns true if the partition has less than a tenth of its assignee's mean partition size. */
  boolean isNearlyEmpty(int partition) {
    Node node = getAssignee(partition);
    return 10 * space.estimateStoredBytes(node.info.id(), partition) * node.partitions.cardinality()
        < (double) node.assessment.liveBytes();
  }

  /** Returns true if {@code node} still stores records of a partition that has moved away. */
  boolean isReleasing(Node node) {
    return IntStream.range(0, partitions.size())
        .anyMatch(
            partition ->
                !node.partitions.get(partition)
                    && space.getStoredBytes(node.info.id(), partition) > 0);
  }

  private double estimateBytesAfterMove(Node target, int partition) {
    String nodeId = target.info.id();
    if (target.incomingBytes < 0) {
      target.incomingBytes =
          target.partitions.stream()
              .mapToDouble(assigned -> space.estimateIncomingBytes(nodeId, assigned))
              .sum();
    }
    return (double) target.assessment.liveBytes()
        + target.incomingBytes
        + space.estimateIncomingBytes(nodeId, partition);
  }

  /** Returns true if {@code node} has more of the partition's records than its assignee. */
  boolean storesMoreThanAssignee(Node node, int partition) {
    return space.getStoredBytes(node.info.id(), partition)
        > space.getStoredBytes(getAssignee(partition).info.id(), partition);
  }

  /** The reserves of a small store put {@code nearlyFullBytes} below the limit; 0 means unknown. */
  static boolean isBelowSpaceLimit(double sizeBytes, double limitBytes, long nearlyFullBytes) {
    return sizeBytes < limitBytes && (nearlyFullBytes == 0 || sizeBytes < (double) nearlyFullBytes);
  }

  /**
   * Returns true if commits do not get slower without the zone's working voter: every other zone
   * has a voter that is healthy or, if this one is slow, at most about as slow.
   */
  boolean canSpareVoter(int partition) {
    return countVotersAtLeastAsFast(partition) == partitions.get(partition).members().size() - 1;
  }

  /**
   * Returns true if a substitute for the zone's working voter makes commits faster. While other
   * zones are down, the partition commits nothing until the substitute has joined, so only a
   * persistently slow disk justifies that.
   */
  boolean canReplaceVoter(int partition) {
    NodeAssessment own = getAssessment(getMember(partition).nodeId());
    if (!own.isDiskPersistentlySlow()) {
      return canSpareVoter(partition);
    }
    Membership membership = partitions.get(partition);
    int voterCount = countVotersAtLeastAsFast(partition);
    int downCount =
        countOtherZones(
            partition, member -> getAssessment(member.targetNodeId()).isRestartTimeoutExpired());
    return voterCount + downCount == membership.members().size() - 1
        && voterCount + 1 >= membership.getQuorumSize()
        && membership.hasSufficientSources(nodeId -> !getAssessment(nodeId).isSilent());
  }

  private int countVotersAtLeastAsFast(int partition) {
    NodeAssessment own = getAssessment(getMember(partition).nodeId());
    return countOtherZones(
        partition,
        member -> member.isVoter() && isAtLeastAsFast(getAssessment(member.nodeId()), own));
  }

  boolean lacksQuorum(int partition) {
    return partitions.get(partition).countVoters() < partitions.get(partition).getQuorumSize();
  }

  /** Returns true if the other zones have a quorum of voters that pass {@code filter}. */
  boolean hasQuorumInOtherZones(int partition, Predicate<NodeAssessment> filter) {
    return countOtherZones(
            partition, member -> member.isVoter() && filter.test(getAssessment(member.nodeId())))
        >= partitions.get(partition).getQuorumSize();
  }

  /**
   * Returns true if the other zones' nodes that accept records, voting or about to join, are no
   * quorum, and a join has sufficient sources (R21).
   */
  boolean needsSubstituteForQuorum(int partition) {
    Membership membership = partitions.get(partition);
    return countOtherZones(
                partition, member -> getAssessment(member.targetNodeId()).acceptsRecords())
            < membership.getQuorumSize()
        && membership.isInitialized()
        && membership.hasSufficientSources(nodeId -> !getAssessment(nodeId).isSilent());
  }

  /** Removes the zone's voter, if there is one. The partition stays assigned to its node. */
  void vacateZone(int partition) {
    partitions.set(
        partition,
        partitions.get(partition).removeVoter(zoneIndex, getMember(partition).targetNodeId()));
  }

  /** Returns true if the other zones alone can serve a join (R18), and none of them is joining. */
  boolean canOtherZonesServeJoin(int partition) {
    return hasQuorumInOtherZones(partition, NodeAssessment::isResponsive)
        && countOtherZones(
                partition,
                member ->
                    !member.isVoter()
                        && getAssessment(member.targetNodeId()).condition()
                            != NodeInfo.Condition.DOWN)
            == 0;
  }

  /** Returns the available node that passes {@code filter} and has the least cost, if any. */
  Optional<Node> findSubstitute(int partition, Predicate<Node> filter) {
    return findSubstitute(partition, filter, evenShare);
  }

  private Optional<Node> findSubstitute(int partition, Predicate<Node> filter, double share) {
    return findCheapestNode(
        partition,
        filter.and(
            node ->
                node.isAvailable() && node.partitions.cardinality() < MAX_SHARE_FACTOR * share));
  }

  /**
   * Returns a substitute that stays below {@code maxSpaceFraction} of its capacity, if any. The
   * share that limits it excludes the nodes that are known to lack space for {@code partition}.
   */
  Optional<Node> findDrainTarget(int partition, double maxSpaceFraction) {
    Predicate<Node> hasSpace = node -> hasSpaceForPartition(node, partition, maxSpaceFraction);
    return findSubstitute(
        partition,
        hasSpace,
        computeEvenShare(hasSpace.or(node -> node.assessment.capacityBytes() == 0)));
  }

  Optional<Node> findCheapestNode(int partition, Predicate<Node> filter) {
    return listNodes().stream()
        .filter(filter)
        .filter(
            node -> partitions.get(partition).commitSet().canNameNode(zoneIndex, node.info.id()))
        .min(
            Comparator.comparing((Node node) -> !node.isAvailable())
                .thenComparing(node -> node.assessment.isFull())
                .thenComparing(Node::isDraining)
                .thenComparing(node -> node.assessment.isInBackoff())
                .thenComparing(node -> !node.assessment.hasFreeSpace())
                .thenComparing(node -> !holdsHistory(node, partition))
                .thenComparingDouble(this::computeCost));
  }

  /** Removes the zone's voter, if there is one, and makes {@code target} the node that joins. */
  void movePartition(int partition, Node target) {
    Node source = getAssignee(partition);
    double partitionBytesPerSecond =
        source.estimatedBytesPerSecond / source.partitions.cardinality();
    source.estimatedBytesPerSecond -= partitionBytesPerSecond;
    source.incomingBytes = -1;
    source.partitions.clear(partition);
    if (target.incomingBytes >= 0) {
      target.incomingBytes += space.estimateIncomingBytes(target.info.id(), partition);
    }
    target.estimatedBytesPerSecond += partitionBytesPerSecond;
    target.partitions.set(partition);
    target.receivedCount++;
    partitions.set(partition, partitions.get(partition).removeVoter(zoneIndex, target.info.id()));
  }

  /** Weighs partitions and write rate equally: writers with affinity load few partitions. */
  private double computeCost(Node node) {
    double loadCost =
        meanBytesPerSecond == 0 ? 0 : node.estimatedBytesPerSecond / meanBytesPerSecond;
    return node.partitions.cardinality() / evenShare
        + loadCost
        + (node.assessment.isLagging() ? LAG_COST : 0);
  }

  private static boolean isAtLeastAsFast(NodeAssessment other, NodeAssessment own) {
    return other.isHealthy()
        || (own.condition() == NodeInfo.Condition.SLOW
            && other.condition() == NodeInfo.Condition.SLOW
            && other.isResponsive()
            && other.severity() <= SEVERITY_TOLERANCE_FACTOR * own.severity());
  }

  private int countOtherZones(int partition, Predicate<Member> filter) {
    List<Member> members = partitions.get(partition).members();
    int count = 0;
    for (int index = 0; index < members.size(); index++) {
      if (index != zoneIndex && filter.test(members.get(index))) {
        count++;
      }
    }
    return count;
  }

  private NodeAssessment getAssessment(String nodeId) {
    return assessments.getOrDefault(nodeId, NodeAssessment.UNKNOWN);
  }
}
