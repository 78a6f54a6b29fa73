package io.puffinwal.server.lifecycle;

import static io.puffinwal.server.metadata.RebuildPromise.VERSIONS_PER_GENERATION;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.CommitSet;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeMetadata.Status;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.JoinOrigins;
import io.puffinwal.server.metadata.RebuildPromise;
import io.puffinwal.server.metadata.StoredClusterState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a {@link RebuildPlan} from the nodes' copies of the cluster state, without I/O. */
final class RebuildPlanner {
  /** Limits the effect of a wrong clock on the counters, which then last for over 500 rebuilds. */
  private static final long MAX_CLOCK_TERM = 1L << 41;

  /** The answer of one node. */
  record NodeCopy(
      Status status,
      boolean refusesStore,
      long incarnation,
      @Nullable StoredClusterState stored,
      long promisedVersion) {
    /** Chooses between two answers for one node id, from two addresses or from a clone. */
    NodeCopy selectLater(NodeCopy other) {
      return other.getVersion() > getVersion() ? other : this;
    }

    boolean isIncludedIn(StoredClusterState storeState, String nodeId) {
      return (stored == null || storeState.includesState(stored))
          && storeState.includesIncarnation(nodeId, incarnation, stored)
          && storeState.lineage().getRebuiltVersion() >= promisedVersion;
    }

    private long getVersion() {
      return stored == null ? -1 : stored.state().version();
    }
  }

  private final SortedMap<String, NodeCopy> copyByNodeId;
  private final Map<String, String> failureByAddress;
  private final @Nullable StoredClusterState storeState;

  /** The states that no other state includes: one per history. */
  private final List<StoredClusterState> heads = new ArrayList<>();

  private final List<NodeCopy> duplicateCopies = new ArrayList<>();

  RebuildPlanner(
      SortedMap<String, NodeCopy> copyByNodeId,
      Map<String, String> failureByAddress,
      @Nullable StoredClusterState storeState) {
    this.copyByNodeId = copyByNodeId;
    this.failureByAddress = failureByAddress;
    this.storeState = storeState;
  }

  /** Adds the answer of a further process with the id of a node, whose history is merged too. */
  void addDuplicate(NodeCopy copy) {
    duplicateCopies.add(copy);
  }

  /**
   * Returns a plan whose version exceeds every promise. A lost disk keeps none, so the clock also
   * raises it above an earlier rebuild from the same state. Throws {@link
   * ClusterOperationException} if the copies do not prove the latest state.
   */
  RebuildPlan createPlan(boolean acceptsUnreachable, Instant now) {
    long clockTerm = Math.clamp(now.toEpochMilli(), 0, MAX_CLOCK_TERM);
    long promisedVersion = streamCopies().mapToLong(NodeCopy::promisedVersion).max().orElse(0);
    return createPlan(
        acceptsUnreachable,
        usedVersion ->
            Math.max(usedVersion + clockTerm, limitCounter(promisedVersion))
                + 2 * RebuildPromise.MIN_VERSION_GAP);
  }

  /** Keeps the arithmetic on a reported counter from overflowing; a plan at the limit fails. */
  private static long limitCounter(long counter) {
    return Math.min(counter, RebuildPromise.MAX_VERSION);
  }

  /** Like {@link #createPlan}, for the answers to a {@code PrepareRebuild} of {@code version}. */
  RebuildPlan createPromisedPlan(boolean acceptsUnreachable, long version) {
    return createPlan(
        acceptsUnreachable,
        usedVersion -> {
          if (version < usedVersion + RebuildPromise.MIN_VERSION_GAP
              || streamCopies()
                  .anyMatch(copy -> copy.promisedVersion != 0 && copy.promisedVersion != version)) {
            throw new ClusterOperationException(
                "Nothing was written, because a node has answered a later rebuild than that of version=%d. Run the command again."
                    .formatted(version));
          }
          return version;
        });
  }

  private Stream<NodeCopy> streamCopies() {
    return Stream.concat(copyByNodeId.values().stream(), duplicateCopies.stream());
  }

  /** {@code selectVersion} maps the result of {@link #computeUsedVersion} to the new version. */
  private RebuildPlan createPlan(boolean acceptsUnreachable, LongUnaryOperator selectVersion) {
    streamCopies().forEach(copy -> addHead(copy.stored));
    if (heads.isEmpty()) {
      throw new ClusterOperationException(
          "No node supplied a cluster state: nodesWithoutState=%s failures=%s. Start the nodes, which then wait for the rebuild, and check the endpoints. If no node has ever served, run 'puffin cluster init' and format the nodes again."
              .formatted(copyByNodeId.keySet(), failureByAddress));
    }
    boolean isNeeded = storeState == null || !isAcceptedByAllNodes(storeState);
    addHead(storeState);
    Map<String, ClusterState> stateByNodeId = new TreeMap<>();
    copyByNodeId.forEach(
        (nodeId, copy) -> {
          if (copy.stored != null) {
            stateByNodeId.put(nodeId, copy.stored.state());
          }
        });
    List<Integer> rivalPartitions = JoinOrigins.listRivalPartitions(heads);
    boolean hasRivalHistories = !rivalPartitions.isEmpty();
    if (hasRivalHistories) {
      heads.forEach(this::requireMigratedHistory);
    }
    ClusterState latest =
        HistoryMerger.mergeStates(
            heads.stream().map(StoredClusterState::state).toList(), rivalPartitions, stateByNodeId);
    // The store may also look current only because the nodes with a later state are unreachable.
    requireProof(latest, acceptsUnreachable);
    SortedMap<String, String> failureByUnknownAddress = selectUnknownFailures();
    if (!acceptsUnreachable && !failureByUnknownAddress.isEmpty()) {
      throw new ClusterOperationException(
          "These addresses did not answer, and may belong to nodes that were added after the latest state found; nothing was changed: %s. Start those nodes, or correct the endpoints. If they are destroyed, pass --accept-unreachable."
              .formatted(failureByUnknownAddress));
    }
    if (isNeeded
        && !acceptsUnreachable
        && !latest.nodes().keySet().stream().allMatch(this::isReached)) {
      copyByNodeId.forEach(this::requireRefusal);
    }
    return new RebuildPlan(
        isNeeded,
        isForked(),
        hasDivergentJoin(),
        rivalPartitions,
        hasRivalHistories ? heads.stream().map(this::listHolders).toList() : List.of(),
        storeState == null ? OptionalLong.empty() : OptionalLong.of(storeState.state().version()),
        latest.version(),
        latest.nodes().keySet().stream().filter(this::isReached).toList(),
        describeFailures(latest, List.copyOf(latest.nodes().keySet())),
        List.copyOf(failureByUnknownAddress.keySet()),
        isNeeded
            ? createState(
                latest,
                selectVersion.applyAsLong(computeUsedVersion(latest)),
                hasRivalHistories,
                acceptsUnreachable)
            : latest,
        List.copyOf(heads));
  }

  /** Returns the least version whose rebuilt state would lower no counter. */
  private long computeUsedVersion(ClusterState latest) {
    long generation =
        latest.partitions().stream().mapToLong(Membership::generation).max().orElseThrow();
    // An incarnation is a version that its node has used, even if no copy holds it any longer.
    long version =
        streamCopies().mapToLong(NodeCopy::incarnation).reduce(latest.version(), Math::max);
    return Math.max(
        limitCounter(Math.max(version, latest.tombstoneGeneration())),
        limitCounter(generation) * VERSIONS_PER_GENERATION);
  }

  /** The promises to a rebuild have ended the histories that precede it and whose joins it has. */
  private boolean hasDivergentJoin() {
    return heads.stream()
            .filter(
                head ->
                    heads.stream()
                        .map(StoredClusterState::lineage)
                        .noneMatch(
                            other ->
                                other.getRebuiltVersion() > head.state().version()
                                    && other.includesJoins(head.lineage())))
            .map(head -> head.lineage().lastJoin())
            .distinct()
            .count()
        > 1;
  }

  private boolean isAcceptedByAllNodes(StoredClusterState stored) {
    return stored.rollback() == StoredClusterState.Rollback.NONE
        && copyByNodeId.entrySet().stream()
            .allMatch(entry -> entry.getValue().isIncludedIn(stored, entry.getKey()));
  }

  /** A read that a node accepts ends its promise, so it could adopt an unreachable node's state. */
  private void requireRefusal(String nodeId, NodeCopy copy) {
    if (copy.status == Status.SERVING
        && storeState != null
        // A refusal of an unflagged state that includes the node's copy concerns an earlier value.
        && (!copy.refusesStore || storeState.rollback() == StoredClusterState.Rollback.NONE)
        && copy.isIncludedIn(storeState, nodeId)) {
      throw new ClusterOperationException(
          "Node %s has not detected that ZooKeeper's state is outdated; nothing was changed. Check that it reaches ZooKeeper, and run the command again."
              .formatted(nodeId));
    }
  }

  private SortedMap<String, String> selectUnknownFailures() {
    SortedMap<String, String> failures = new TreeMap<>(failureByAddress);
    Stream.concat(
            heads.stream(),
            copyByNodeId.values().stream().flatMap(copy -> Stream.ofNullable(copy.stored)))
        .flatMap(stored -> stored.state().nodes().values().stream())
        .forEach(node -> failures.remove(node.address()));
    return failures;
  }

  private void addHead(@Nullable StoredClusterState stored) {
    if (stored != null && heads.stream().noneMatch(head -> head.includesState(stored))) {
      heads.removeIf(stored::includesState);
      heads.add(stored);
    }
  }

  private boolean isForked() {
    return heads.size() > 1;
  }

  /** Histories of release 0.2 can share segment ids, and their cursors cannot be reset. */
  private void requireMigratedHistory(StoredClusterState head) {
    if (!head.state().consumers().isMigrated()) {
      throw new ClusterOperationException(
          "The history has forked, and these nodes hold a history of version 0.2; nothing was changed: nodeIds=%s. Rebuild the metadata with version 0.3.1, or move their data directories aside and format them."
              .formatted(listHolders(head)));
    }
  }

  /** Returns the nodes whose state is in no history but that of {@code head}. */
  private List<String> listHolders(StoredClusterState head) {
    return copyByNodeId.entrySet().stream()
        .filter(
            entry -> {
              StoredClusterState stored = entry.getValue().stored;
              return stored != null
                  && heads.stream()
                      .filter(each -> each.includesState(stored))
                      .toList()
                      .equals(List.of(head));
            })
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean hasStatus(String nodeId, Status status) {
    NodeCopy copy = copyByNodeId.get(nodeId);
    return copy != null && copy.status == status;
  }

  /** A used disk without a copy, as an earlier release leaves it, reveals nothing. */
  private boolean isReached(String nodeId) {
    NodeCopy copy = copyByNodeId.get(nodeId);
    return copy != null && (copy.stored != null || copy.status == Status.EMPTY);
  }

  /** Returns true if the node's process is known to have used no state beyond the latest one. */
  private boolean keepsServing(String nodeId) {
    return !isForked() && hasStatus(nodeId, Status.SERVING);
  }

  private void requireProof(ClusterState latest, boolean acceptsUnreachable) {
    List<Membership> unproven =
        latest.partitions().stream()
            .filter(
                membership ->
                    !isMajorityReached(membership) || !(acceptsUnreachable || isProven(membership)))
            .toList();
    if (unproven.isEmpty()) {
      return;
    }
    List<String> nodeIds =
        unproven.stream()
            .flatMap(
                membership -> membership.includeLastVoters().commitSet().listNodeIds().stream())
            .toList();
    throw new ClusterOperationException(
        "The nodes that answered cannot prove the latest membership of %d partitions; nothing was changed. Start these nodes: %s.%s"
            .formatted(
                unproven.size(),
                describeFailures(latest, nodeIds),
                unproven.stream().allMatch(this::isMajorityReached)
                    ? " If they are destroyed and no other disk was restored from a snapshot, pass --accept-unreachable."
                    : ""));
  }

  private SortedMap<String, String> describeFailures(ClusterState latest, List<String> nodeIds) {
    SortedMap<String, String> failureByNodeId = new TreeMap<>();
    for (String nodeId : nodeIds) {
      if (!isReached(nodeId)) {
        String address = latest.getNode(nodeId).address();
        String cause =
            copyByNodeId.containsKey(nodeId)
                ? "its data directory holds no cluster state"
                : failureByAddress.getOrDefault(address, "the node was not found there");
        failureByNodeId.put(nodeId, address + ": " + cause);
      }
    }
    return failureByNodeId;
  }

  private boolean isMajorityReached(Membership membership) {
    return Integer.bitCount(selectReachedZones(membership)) >= membership.getQuorumSize();
  }

  private int selectReachedZones(Membership membership) {
    return membership.selectZones(member -> isReached(member.nodeId()));
  }

  /**
   * A later state that has counted votes is on the disks of some majority of zones, which may
   * include a zone outside the known commit set. As in a join (R21), only a process that has run
   * throughout is certain not to have forgotten it. After a fork, a serving process may have
   * started from a rolled-back disk in the other history.
   */
  private boolean isProven(Membership membership) {
    Membership sources = membership.includeLastVoters();
    for (CommitSet.Entry entry : sources.commitSet().entries()) {
      String nodeId = entry.nodeId();
      if (!keepsServing(nodeId)) {
        sources = sources.restartNode(entry.zoneIndex(), nodeId, hasStatus(nodeId, Status.EMPTY));
      }
    }
    return sources.commitSet().listNodeIds().stream().allMatch(this::isReached)
        || sources.coversAllQuorums(this::isReached);
  }

  private ClusterState createState(
      ClusterState latest, long version, boolean hasRivalHistories, boolean acceptsUnreachable) {
    if (version > RebuildPromise.MAX_VERSION) {
      throw new ClusterOperationException(
          "Earlier rebuilds have exhausted the generations; nothing was changed: version=%d maxVersion=%d. Export the logs, and import them into a new cluster."
              .formatted(version, RebuildPromise.MAX_VERSION));
    }
    SortedMap<String, NodeInfo> nodes = new TreeMap<>(latest.nodes());
    boolean isProven = latest.partitions().stream().allMatch(this::isProven);
    nodes.replaceAll(
        (nodeId, merged) -> {
          NodeInfo node = copyByNodeId.containsKey(nodeId) ? merged : applyLatestStart(merged);
          boolean isGivenUp = hasRivalHistories || !(isProven || isReached(nodeId));
          // No process has the new incarnation, so one that is still running stops.
          return (keepsServing(nodeId) || node.incarnation() == 0
                  ? node
                  : node.withIncarnation(version - 1, node.address()))
              .raiseMinDiskIncarnation(
                  isGivenUp ? version : mergeMinDiskIncarnations(nodeId, version));
        });
    ClusterState renumbered = latest.withVersion(version);
    // R26: a fork that looks lossless may still hide the rollback of all disks of a partition, and
    // an unreachable node may be the only one that knows a later state.
    boolean mayLoseRecords =
        isForked() || acceptsUnreachable || !nodes.keySet().stream().allMatch(this::isReached);
    return (mayLoseRecords ? renumbered.startHistory() : renumbered)
        .withTombstoneGeneration(version)
        .withNodes(nodes)
        .withConsumers(
            hasRivalHistories ? latest.consumers().resetCursors(version) : latest.consumers())
        .withPartitions(
            latest.partitions().stream()
                .map(membership -> createMembership(membership, version / VERSIONS_PER_GENERATION))
                .toList());
  }

  /**
   * Returns {@code merged} with the incarnation, address and release of its latest start in any
   * history, which the merged state can lack. An entry with incarnation 0 may be a new registration
   * of the id, and is returned unchanged.
   */
  private NodeInfo applyLatestStart(NodeInfo merged) {
    return heads.stream()
        .flatMap(head -> Stream.ofNullable(head.state().nodes().get(merged.id())))
        .filter(node -> merged.incarnation() > 0 && node.incarnation() > merged.incarnation())
        .max(Comparator.comparingLong(NodeInfo::incarnation))
        .map(
            node ->
                merged
                    .withIncarnation(node.incarnation(), node.address())
                    .withRelease(node.release()))
        .orElse(merged);
  }

  /** A disk that one history has given up may have been started again in another. */
  private long mergeMinDiskIncarnations(String nodeId, long rebuiltVersion) {
    return heads.stream()
        .flatMap(head -> Stream.ofNullable(head.state().nodes().get(nodeId)))
        .mapToLong(
            node ->
                node.incarnation() > 0 && node.minDiskIncarnation() > node.incarnation()
                    ? rebuiltVersion
                    : node.minDiskIncarnation())
        .max()
        .orElseThrow();
  }

  /**
   * A zone whose member or target may have used an unknown state could have been in any quorum, and
   * its last voter may be stale. It rejoins like a restarted disk.
   */
  private Membership createMembership(Membership latest, long generation) {
    Membership membership = latest.includeLastVoters();
    for (CommitSet.Entry entry : membership.commitSet().entries()) {
      Member member = latest.members().get(entry.zoneIndex());
      if (!keepsServing(entry.nodeId())
          || (member.nodeId().equals(entry.nodeId()) && !keepsServing(member.targetNodeId()))) {
        membership = membership.restartNode(entry.zoneIndex(), entry.nodeId(), false);
      }
    }
    return membership.withGeneration(generation);
  }
}
