package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.NodeReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Derives a {@link HealthReport} from a poll. It uses the nodes' own answers, because the published
 * conditions are stale during an outage of the metadata store. Only slowness, which endangers no
 * record and which some node of a large cluster always shows, is left to the controller's judgment.
 */
public final class HealthEvaluator {
  private static final int MAX_LISTED_PARTITIONS = 5;

  /** Applies only without a controller, when the check fails anyway. */
  private static final long UNJUDGED_LATENCY_LIMIT_MICROS = 10_000;

  private final ClusterPoll poll;
  private final ClusterState state;
  private final boolean hasController;
  private final List<HealthCause> causes = new ArrayList<>();
  private final List<HealthCause> warnings = new ArrayList<>();

  private HealthEvaluator(ClusterPoll poll) {
    this.poll = poll;
    state = poll.state();
    hasController = poll.reports().values().stream().anyMatch(NodeReport::isActiveController);
  }

  /** A pure function. */
  public static HealthReport evaluate(ClusterPoll poll) {
    return new HealthEvaluator(poll).createReport();
  }

  private HealthReport createReport() {
    List<NodeStatus> nodes = state.nodes().values().stream().map(this::createStatus).toList();
    causes.addAll(new BlockedJoins(poll).listCauses());
    checkQuorums();
    checkVacancies();
    checkMetadata();
    nodes.forEach(this::checkNode);
    List<NodeCheck.FailedLink> failedLinks = new ArrayList<>();
    poll.checks().values().forEach(check -> failedLinks.addAll(check.failedLinks()));
    nodes.forEach(status -> checkWriterLinks(status, failedLinks));
    checkReplication(nodes);
    causes.addAll(FailureDomainCheck.checkControlPlane(poll));
    warnings.addAll(FailureDomainCheck.findSharedMachines(poll));
    causes.addAll(SecurityCheck.listCauses(poll));
    warnings.addAll(SecurityCheck.listWarnings(poll));
    causes.sort(Comparator.comparing(HealthCause::kind));
    warnings.sort(Comparator.comparing(HealthCause::kind));
    return new HealthReport(
        state,
        nodes,
        poll.checks().values().stream().flatMap(check -> check.clients().stream()).toList(),
        List.copyOf(causes),
        List.copyOf(warnings));
  }

  private NodeStatus createStatus(NodeInfo node) {
    int zoneIndex = state.getZoneIndex(node.id());
    int voterCount = 0;
    int joiningCount = 0;
    int historyCount = 0;
    for (Membership membership : state.partitions()) {
      Member member = membership.members().get(zoneIndex);
      if (member.targetNodeId().equals(node.id())) {
        voterCount += member.isVoter() ? 1 : 0;
        joiningCount += member.isVoter() ? 0 : 1;
      } else if (membership.involvesNode(node.id())) {
        historyCount++;
      }
    }
    return new NodeStatus(
        node,
        voterCount,
        joiningCount,
        historyCount,
        poll.reports().get(node.id()),
        poll.failures().getOrDefault(node.id(), ""));
  }

  private void checkQuorums() {
    List<Integer> unavailablePartitions = new ArrayList<>();
    for (int partition = 0; partition < state.partitions().size(); partition++) {
      Membership membership = state.getMembership(partition);
      long reachableVoterCount =
          membership.members().stream()
              .filter(member -> member.isVoter() && poll.reports().containsKey(member.nodeId()))
              .count();
      if (!membership.isStateLost() && reachableVoterCount < membership.getQuorumSize()) {
        unavailablePartitions.add(partition);
      }
    }
    if (!unavailablePartitions.isEmpty()) {
      addCause(
          HealthCause.Kind.NO_QUORUM,
          "No majority of zones has a reachable voter, so appends wait: "
              + describePartitions(unavailablePartitions));
    }
  }

  /** All nodes refuse the same metadata store, so one of their messages suffices. */
  private void checkMetadata() {
    poll.reports().entrySet().stream()
        .filter(entry -> !entry.getValue().metadataRefusal().isEmpty())
        .findFirst()
        .ifPresent(
            entry ->
                addCause(
                    HealthCause.Kind.METADATA_REFUSED,
                    "Node %s: %s".formatted(entry.getKey(), entry.getValue().metadataRefusal())));
  }

  private void checkVacancies() {
    for (int zoneIndex = 0; zoneIndex < state.zones().size(); zoneIndex++) {
      List<Integer> partitions = new ArrayList<>();
      Set<String> targetIds = new TreeSet<>();
      for (int partition = 0; partition < state.partitions().size(); partition++) {
        Membership membership = state.getMembership(partition);
        Member member = membership.members().get(zoneIndex);
        if (!member.isVoter()) {
          partitions.add(partition);
          targetIds.add(member.targetNodeId());
        }
      }
      if (!partitions.isEmpty()) {
        addCause(
            HealthCause.Kind.ZONE_VACANT,
            "Zone %s has no voter in %s; to be joined by %s"
                .formatted(
                    state.zones().get(zoneIndex),
                    describePartitions(partitions),
                    String.join(", ", targetIds)));
      }
    }
  }

  private void checkNode(NodeStatus status) {
    int partitionCount = status.voterCount() + status.joiningCount();
    List<HealthCause> findings = partitionCount > 0 ? causes : warnings;
    String subject =
        "Node %s (zone %s, %d partitions)"
            .formatted(status.node().id(), status.node().zone(), partitionCount);
    NodeReport report = status.report();
    if (report == null) {
      findings.add(
          new HealthCause(
              HealthCause.Kind.NODE_UNREACHABLE, subject + " is unreachable: " + status.failure()));
      return;
    }
    NodeCheck check = poll.checks().get(status.node().id());
    if (check != null && check.isVerifyingFiles()) {
      findings.add(
          new HealthCause(
              HealthCause.Kind.FILES_UNVERIFIED,
              subject + " is verifying the records of changed files"));
    }
    if (check != null && !check.keptCopyPaths().isEmpty()) {
      addCause(
          HealthCause.Kind.HISTORY_KEPT,
          "%s has kept %s, which may hold acknowledged records that the cluster lacks. Reconcile them with 'puffin node export --directory PATH', then move the copy out of the data directory."
              .formatted(subject, String.join(", ", check.keptCopyPaths())));
    }
    if (report.isFull()) {
      findings.add(
          new HealthCause(
              HealthCause.Kind.NODE_FULL,
              "%s is full: usedBytes=%d capacityBytes=%d. Truncate logs or add nodes.%s"
                  .formatted(
                      subject,
                      report.usedBytes(),
                      report.capacityBytes(),
                      describePendingCopies(status.node().id()))));
    }
    if (report.isReadStalled()) {
      findings.add(
          new HealthCause(
              HealthCause.Kind.NODE_SLOW, subject + " is slow: a read of its disk has stalled"));
    } else if (hasController
        ? status.node().condition() == NodeInfo.Condition.SLOW
        : report.latencyMicros() > UNJUDGED_LATENCY_LIMIT_MICROS) {
      findings.add(
          new HealthCause(
              HealthCause.Kind.NODE_SLOW,
              String.format(
                  Locale.ROOT,
                  "%s is slow, or was when it last had load: queue delay and fsync now take %.1f ms; fsync takes %.1f ms",
                  subject,
                  report.latencyMicros() / 1e3,
                  report.syncLatencyMicros() / 1e3)));
    }
    if (report.damagedRecordCount() > 0) {
      warnings.add(
          new HealthCause(
              HealthCause.Kind.RECORDS_DAMAGED,
              "%s has found %d damaged records since it started. Check its disk."
                  .formatted(subject, report.damagedRecordCount())));
    }
  }

  /** Describes the joins and barriers that the full node has not finished, if there are any. */
  private String describePendingCopies(String nodeId) {
    int zoneIndex = state.getZoneIndex(nodeId);
    List<Integer> partitions = new ArrayList<>();
    for (int partition = 0; partition < state.partitions().size(); partition++) {
      Membership membership = state.getMembership(partition);
      Member member = membership.members().get(zoneIndex);
      boolean needsBarrier =
          membership.needsBarrier() && (membership.barrierZoneMask() & (1 << zoneIndex)) == 0;
      if (member.targetNodeId().equals(nodeId) && (!member.isVoter() || needsBarrier)) {
        partitions.add(partition);
      }
    }
    return partitions.isEmpty()
        ? ""
        : (" Its joins or barriers of %s wait while its volume has no space for uncommitted records."
                + " If logs cannot be opened or truncated, free space on that volume or enlarge it.")
            .formatted(describePartitions(partitions));
  }

  private void checkWriterLinks(NodeStatus status, List<NodeCheck.FailedLink> failedLinks) {
    if (status.report() == null || status.voterCount() == 0) {
      return;
    }
    failedLinks.stream()
        .filter(link -> link.nodeId().equals(status.node().id()))
        .findFirst()
        .ifPresent(
            link ->
                addCause(
                    HealthCause.Kind.WRITER_DISCONNECTED,
                    "A writer on host %s cannot reach node %s (zone %s), so the loss of another zone could stop it"
                        .formatted(link.writerHost(), link.nodeId(), status.node().zone())));
  }

  private void checkReplication(List<NodeStatus> nodes) {
    Set<String> synchronizedNodeIds = poll.findSynchronizedNodeIds();
    List<String> unsynchronizedNodeIds = new ArrayList<>();
    Set<String> incompleteZones = new HashSet<>();
    for (NodeStatus status : nodes) {
      NodeReport report = status.report();
      if (report == null || status.voterCount() == 0) {
        continue;
      }
      if (report.missingRecordCount() > 0) {
        incompleteZones.add(status.node().zone());
        addCause(
            HealthCause.Kind.RECORDS_MISSING,
            "Node %s (zone %s) has yet to copy %d records%s"
                .formatted(
                    status.node().id(),
                    status.node().zone(),
                    report.missingRecordCount(),
                    poll.describeIncompleteLog(status.node().id())));
      }
      if (!synchronizedNodeIds.contains(status.node().id())) {
        unsynchronizedNodeIds.add(status.node().id());
      }
    }
    if (state.mayHaveGivenUpDisk() && incompleteZones.containsAll(state.zones())) {
      addCause(
          HealthCause.Kind.RECORDS_MISSING,
          "Every zone lacks records. If their counts do not fall, a given-up disk may have had the only copy. Unless it can return, run 'puffin consumer skip NAME LOG' for each consumer that fails at them, and truncate them");
    }
    if (!unsynchronizedNodeIds.isEmpty()) {
      addCause(
          HealthCause.Kind.NOT_SYNCHRONIZED,
          "Replicas have not been compared with every other current voter on "
              + String.join(", ", unsynchronizedNodeIds));
    }
  }

  private void addCause(HealthCause.Kind kind, String description) {
    causes.add(new HealthCause(kind, description));
  }

  static String describePartitions(List<Integer> partitions) {
    String examples =
        partitions.stream()
            .limit(MAX_LISTED_PARTITIONS)
            .map(String::valueOf)
            .collect(Collectors.joining(", "));
    return partitions.size() == 1
        ? "partition " + examples
        : "%d partitions (%s%s)"
            .formatted(
                partitions.size(),
                examples,
                partitions.size() > MAX_LISTED_PARTITIONS ? ", ..." : "");
  }
}
