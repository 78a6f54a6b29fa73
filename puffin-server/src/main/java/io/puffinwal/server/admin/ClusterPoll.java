package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.CheckNode;
import io.puffinwal.protocol.message.GetNodeReport;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.placement.NodeAssessment;
import io.puffinwal.server.placement.PartitionPlanner;
import io.puffinwal.server.report.NodeReporter;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The reports of all nodes, collected in two passes.
 *
 * <p>A voter knows that it lacks records only after a peer has delivered its state. In a single
 * pass the receiver could report nothing missing just before a delivery, and the sender nothing
 * undelivered just after it. So deliveries are taken from the first pass and missing records from
 * the second, which starts when the first has ended.
 *
 * @param firstReports the first pass; it has every node of {@code reports}
 * @param reports the second pass
 * @param failures for each other node, why it did not answer
 * @param checks the verifications that preceded the first pass
 */
public record ClusterPoll(
    ClusterState state,
    Map<String, NodeReport> firstReports,
    Map<String, NodeReport> reports,
    Map<String, String> failures,
    Map<String, NodeCheck> checks) {

  /** Asks every node of {@code state} through {@code pool}, on the pool's event loop. */
  static void collect(ClusterState state, NodePool pool, Consumer<ClusterPoll> callback) {
    var poll =
        new ClusterPoll(state, new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    Runnable secondPass =
        () ->
            poll.collectPass(
                pool,
                poll.firstReports.keySet(),
                new GetNodeReport(),
                NodeReport.class,
                poll.reports,
                () -> callback.accept(poll));
    Runnable firstPass =
        () ->
            poll.collectPass(
                pool,
                poll.checks.keySet(),
                new GetNodeReport(),
                NodeReport.class,
                poll.firstReports,
                secondPass);
    poll.collectPass(
        pool, state.nodes().keySet(), new CheckNode(), NodeCheck.class, poll.checks, firstPass);
  }

  /**
   * Returns the nodes that answered, both times for the polled memberships, with nothing
   * undelivered.
   */
  Set<String> findSynchronizedNodeIds() {
    return findSynchronizedNodeIds(Map.of());
  }

  /** {@code ignoredCountByNodeId} counts partitions that are known to be unsynchronized. */
  private Set<String> findSynchronizedNodeIds(Map<String, Long> ignoredCountByNodeId) {
    long generationSum = NodeReporter.sumGenerations(state);
    Set<String> nodeIds = new TreeSet<>();
    firstReports.forEach(
        (nodeId, firstReport) -> {
          NodeReport report = reports.get(nodeId);
          if (report != null
              && firstReport.generationSum() == generationSum
              && report.generationSum() == generationSum
              && firstReport.unsynchronizedCount()
                  <= ignoredCountByNodeId.getOrDefault(nodeId, 0L)) {
            nodeIds.add(nodeId);
          }
        });
    return nodeIds;
  }

  /** Returns a node that knows later memberships than the polled state, if any. */
  Optional<String> findNodeWithNewerState() {
    long generationSum = NodeReporter.sumGenerations(state);
    return reports.entrySet().stream()
        .filter(entry -> entry.getValue().generationSum() > generationSum)
        .max(Comparator.comparingLong(entry -> entry.getValue().generationSum()))
        .map(Map.Entry::getKey);
  }

  /** Returns the progress of a drain. When it is complete, removing the node loses nothing. */
  public MoveProgress computeDrainProgress(String nodeId) {
    int zoneIndex = state.getZoneIndex(nodeId);
    // R22: orphans stay until this node answers or is removed, so they must not block its removal.
    boolean excludesOrphans =
        state.getNode(nodeId).minDiskIncarnation() != 0 && !reports.containsKey(nodeId);
    List<Member> members =
        state.partitions().stream().map(membership -> membership.members().get(zoneIndex)).toList();
    int pendingMoveCount =
        (int) members.stream().filter(member -> member.targetNodeId().equals(nodeId)).count();
    Predicate<String> isReceiver =
        id -> pendingMoveCount > 0 && state.getZoneIndex(id) == zoneIndex;
    return computeProgress(
        pendingMoveCount,
        state.partitions().stream()
            .filter(
                membership ->
                    membership.namesNode(nodeId)
                        && !membership.members().get(zoneIndex).targetNodeId().equals(nodeId)
                        && !isOnlyStandby(membership, nodeId))
            .count(),
        membership -> membership.formerNodeIds().contains(nodeId),
        excludesOrphans,
        listUnhealthyNodeIds().stream().filter(isReceiver).toList(),
        listNodeIdsWithoutSpace().stream().filter(isReceiver).toList());
  }

  /** Returns the end of a sentence that names a log of which the node lacks records, if any. */
  String describeIncompleteLog(String nodeId) {
    NodeCheck check = checks.get(nodeId);
    return check == null || check.incompleteLogName().isEmpty()
        ? ""
        : ", such as those of log=" + check.incompleteLogName();
  }

  /** Returns true if the controller keeps the node as a standby even while it drains. */
  boolean isOnlyStandby(Membership membership, String nodeId) {
    Member member = membership.members().get(state.getZoneIndex(nodeId));
    return membership.countVoters() < state.zones().size()
        && reports.containsKey(nodeId)
        && membership.commitSet().containsNode(nodeId)
        && !member.nodeId().equals(nodeId)
        && state.nodes().values().stream()
            .noneMatch(
                node ->
                    node.zone().equals(state.getNode(nodeId).zone())
                        && node.mode() == NodeInfo.Mode.ACTIVE
                        && reports.containsKey(node.id())
                        && !node.id().equals(member.targetNodeId()));
  }

  public MoveProgress computeRebalanceProgress() {
    List<String> nodeIdsWithoutSpace = listNodeIdsWithoutSpace();
    Predicate<String> canReceive =
        nodeId -> hasFreeSpace(nodeId) && !nodeIdsWithoutSpace.contains(nodeId);
    return computeProgress(
        PartitionPlanner.countPendingMoves(state, canReceive),
        state.partitions().stream()
            .filter(membership -> membership.countVoters() < state.zones().size())
            .count(),
        membership -> !membership.formerNodeIds().isEmpty(),
        /* excludesOrphans= */ false,
        listUnhealthyNodeIds(),
        PartitionPlanner.listNodesBelowEvenShare(state).stream()
            .filter(canReceive.negate())
            .toList());
  }

  private List<String> listNodeIdsWithoutSpace() {
    Map<String, NodeAssessment> assessments = new TreeMap<>();
    reports.forEach(
        (nodeId, report) ->
            assessments.put(
                nodeId,
                NodeAssessment.UNKNOWN
                    .withLiveBytes(report.liveBytes())
                    .withCapacityBytes(report.capacityBytes())
                    .withNearlyFullBytes(report.nearlyFullBytes())
                    .withPartitionSizes(report.partitionSizes())));
    return PartitionPlanner.listNodesWithoutSpace(state, assessments);
  }

  private List<String> listUnhealthyNodeIds() {
    return state.nodes().values().stream()
        .filter(
            node ->
                node.mode() == NodeInfo.Mode.ACTIVE
                    && node.condition() != NodeInfo.Condition.HEALTHY)
        .map(NodeInfo::id)
        .toList();
  }

  private boolean hasFreeSpace(String nodeId) {
    NodeReport report = reports.get(nodeId);
    return report == null || PartitionPlanner.hasFreeSpace(report);
  }

  /** A voter reports each of its partitions with a vacancy as unsynchronized. */
  private Map<String, Long> countVotersBesideVacancies() {
    return state.partitions().stream()
        .filter(membership -> membership.countVoters() < state.zones().size())
        .flatMap(membership -> membership.members().stream().filter(Member::isVoter))
        .collect(Collectors.groupingBy(Member::nodeId, Collectors.counting()));
  }

  private MoveProgress computeProgress(
      int pendingMoveCount,
      long joiningCount,
      Predicate<Membership> isMoved,
      boolean excludesOrphans,
      List<String> unhealthyNodeIds,
      List<String> nodeIdsWithoutSpace) {
    Set<String> synchronizedNodeIds = findSynchronizedNodeIds(countVotersBesideVacancies());
    Set<String> voterIds = new TreeSet<>();
    int incompleteCount = 0;
    for (Membership membership : state.partitions()) {
      if (isMoved.test(membership)) {
        boolean isComplete = true;
        for (Member member : membership.members()) {
          voterIds.add(member.nodeId());
          isComplete &=
              member.isVoter()
                  && synchronizedNodeIds.contains(member.nodeId())
                  && getMissingRecordCount(member.nodeId(), excludesOrphans) == 0;
        }
        incompleteCount += isComplete ? 0 : 1;
      }
    }
    return new MoveProgress(
        pendingMoveCount,
        (int) joiningCount,
        incompleteCount,
        voterIds.stream()
            .mapToLong(voterId -> getMissingRecordCount(voterId, excludesOrphans))
            .sum(),
        unhealthyNodeIds,
        nodeIdsWithoutSpace);
  }

  private long getMissingRecordCount(String nodeId, boolean excludesOrphans) {
    NodeReport report = reports.get(nodeId);
    return report == null
        ? 0
        : report.missingRecordCount() - (excludesOrphans ? report.missingOrphanRecordCount() : 0);
  }

  private <T> void collectPass(
      NodePool pool,
      Set<String> nodeIds,
      Message request,
      Class<T> responseType,
      Map<String, T> results,
      Runnable onComplete) {
    Set<String> pendingNodeIds = new HashSet<>(nodeIds);
    if (nodeIds.isEmpty()) {
      onComplete.run();
    }
    for (String nodeId : nodeIds) {
      pool.getChannel(nodeId, TrafficClass.CONTROL)
          .request(
              request,
              AdminClient.STATE_TIMEOUT,
              response -> {
                if (responseType.isInstance(response)) {
                  results.put(nodeId, responseType.cast(response));
                } else {
                  failures.put(nodeId, AdminClient.toFailure(response).description());
                }
                pendingNodeIds.remove(nodeId);
                if (pendingNodeIds.isEmpty()) {
                  onComplete.run();
                }
              });
    }
  }
}
