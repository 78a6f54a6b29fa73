package io.puffinwal.simulation.oracle;

import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.server.replica.DeletedLogPage;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.runtime.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The root of all checks of one simulation, and its counters of rare paths. */
public final class Oracle {
  final Scheduler scheduler;
  final int zoneCount;
  final int quorumSize;
  long maxUsedTombstoneGeneration;
  private final Map<String, LogHistory> logByName = new LinkedHashMap<>();
  private final Map<String, ConsumerHistory> consumerByName = new LinkedHashMap<>();
  private final Map<QuorumLogId, QuorumLogHistory> quorumLogById = new LinkedHashMap<>();
  private final Set<QuorumLogId> usedEpochIds = new HashSet<>();
  boolean hasTrustRequest;
  RebuildOrder rebuildOrder = new RebuildOrder();
  private final Map<Host, DiskHistory> diskByHost = new LinkedHashMap<>();
  private final Map<RarePath, long[]> countByPath = new EnumMap<>(RarePath.class);
  private final MembershipChecker membershipChecker = new MembershipChecker(this);

  /** Every version of a page of deleted logs. A page's owner id is its index here, plus 1. */
  final List<Map<LogName, ReplicaState>> pageContents = new ArrayList<>();

  private boolean ignoresViolations;
  private int maxFeatureLevel;
  private boolean hasHistoryNumber;
  private int minFeatureLevel = Integer.MAX_VALUE;

  /** One drop per consumer while a rebuild's conflict may reset the cursors; otherwise null. */
  private @Nullable List<ConsumerHistory.Call> cursorResets;

  private final Set<Long> expiredConsumerIds = new HashSet<>();
  private long maxHeldBytes = Long.MAX_VALUE;

  public Oracle(Scheduler scheduler, int zoneCount) {
    this.scheduler = scheduler;
    this.zoneCount = zoneCount;
    quorumSize = zoneCount / 2 + 1;
  }

  /** For runs in which the oracle follows only the cluster state, and sees no client or disk. */
  public void ignoreViolations() {
    ignoresViolations = true;
  }

  public LogHistory getLog(String name) {
    return logByName.computeIfAbsent(name, key -> new LogHistory(this, name));
  }

  @Nullable LogHistory findLog(String name) {
    return logByName.get(name);
  }

  public Collection<LogHistory> listLogs() {
    return logByName.values();
  }

  public ConsumerHistory getConsumer(String name, String logPrefix) {
    return consumerByName.computeIfAbsent(
        name,
        key -> {
          var consumer = new ConsumerHistory(this, new ConsumerInfo(name, logPrefix));
          if (cursorResets != null) {
            cursorResets.add(consumer.startDrop());
          }
          return consumer;
        });
  }

  public Collection<ConsumerHistory> listConsumers() {
    return consumerByName.values();
  }

  /** Starts to track the disk of a new node. */
  public DiskHistory addDisk(String nodeId, Host host) {
    DiskHistory disk = new DiskHistory(this, nodeId, host);
    diskByHost.put(host, disk);
    return disk;
  }

  /** Returns the observer that checks and traces messages. */
  public SimulatedNetwork.Observer createMessageChecker() {
    return new MessageChecker(this);
  }

  /**
   * R26: returns true if a read from the bare {@code sequence} cannot tell a true statement from a
   * loss: it has started beyond the log's end, or has waited long enough for a statement and an
   * open.
   */
  public boolean isReadStartAmbiguous(LogHistory.Bounds before, long sequence) {
    return hasHistoryNumber
        && (sequence > before.endSequence()
            || scheduler.getNowNanos() - before.timeNanos() >= Duration.ofSeconds(1).toNanos());
  }

  /** Checks a cluster state that the metadata store has just accepted. */
  public void checkClusterState(ClusterState state) {
    maxFeatureLevel = Math.max(maxFeatureLevel, state.featureLevel());
    hasHistoryNumber |= state.historyNumber() > 0;
    minFeatureLevel = Math.min(minFeatureLevel, state.featureLevel());
    membershipChecker.checkState(state);
    for (ConsumerRegistration consumer : state.consumers().registrations()) {
      if (consumer.isExpired() && expiredConsumerIds.add(consumer.getId())) {
        getConsumer(consumer.name().name(), consumer.name().logPrefix()).checkExpiry(maxHeldBytes);
      }
    }
  }

  /**
   * R23: checks a rebuild that stops a partition. The faults cause only lossless forks, which the
   * states prove from feature level 6 on. Below it, the rebuild and the resolution reset the
   * cursors.
   */
  void checkRebuildConflict(int partition) {
    require(
        minFeatureLevel < Release.RELEASE_040_FEATURE_LEVEL,
        Violation.Invariant.MEMBERSHIP,
        "The rebuild of a lossless fork stops partition",
        partition);
    if (cursorResets == null) {
      cursorResets =
          new ArrayList<>(listConsumers().stream().map(ConsumerHistory::startDrop).toList());
    }
  }

  /** Returns true from a rebuild that stops a partition until {@link #finishCursorResets}. */
  public boolean isResettingCursors() {
    return cursorResets != null;
  }

  /** Records that the metadata store is verified and has no conflict. */
  public void finishCursorResets() {
    if (cursorResets != null) {
      cursorResets.forEach(reset -> reset.finishDrop(/* isAcknowledged= */ false));
      cursorResets = null;
    }
  }

  /** Sets the size in bytes that a consumer may hold without expiring. */
  public void setMaxHeldBytes(long maxHeldBytes) {
    this.maxHeldBytes = maxHeldBytes;
  }

  /** Returns the highest feature level that any history has had. */
  public int getMaxFeatureLevel() {
    return maxFeatureLevel;
  }

  public ClusterState getClusterState() {
    return membershipChecker.getState();
  }

  /** Records that the metadata store has returned to {@code state}, which it held earlier. */
  public void restoreClusterState(ClusterState state) {
    membershipChecker.restoreState(state);
  }

  /**
   * Returns the stored state, followed by the last state of each history that the store has lost.
   */
  public List<ClusterState> listHeadStates() {
    return membershipChecker.listHeads();
  }

  /** Returns the states that have had {@code version}: one per history. */
  public List<ClusterState> listClusterStates(long version) {
    return membershipChecker.listStates(version);
  }

  /** R22: returns true once an operator has run a command that can make a running node copy. */
  public boolean mayHaveGivenUpState() {
    return hasTrustRequest || getRebuiltVersion() > 0;
  }

  /** Records a repeated {@code cluster init}, whose rebuilds need not exceed any earlier state. */
  public void recordInitialization() {
    membershipChecker.markStatesForeign();
    rebuildOrder = new RebuildOrder();
  }

  /** Records that no node holds a state that the metadata store has lost. */
  public void acceptStoredState() {
    membershipChecker.isStoredStateAccepted = true;
  }

  /** Returns the version of the last rebuilt state, or 0. */
  public long getRebuiltVersion() {
    return membershipChecker.rebuiltVersion;
  }

  public void countPath(RarePath path) {
    countByPath.computeIfAbsent(path, key -> new long[1])[0]++;
  }

  public void countPathIf(boolean isReached, RarePath path) {
    if (isReached) {
      countPath(path);
    }
  }

  public long getPathCount(RarePath path) {
    long[] count = countByPath.get(path);
    return count == null ? 0 : count[0];
  }

  DiskHistory getDisk(Host host) {
    return Objects.requireNonNull(diskByHost.get(host));
  }

  /**
   * Returns the disk of the machine that runs, or last ran, the node's latest incarnation. After a
   * metadata restore, a machine of a lost history can have a higher one than the stored state
   * names.
   */
  DiskHistory getLatestDisk(String nodeId) {
    NodeInfo node = listHeadStates().getFirst().nodes().get(nodeId);
    return diskByHost.values().stream()
        .filter(disk -> disk.nodeId.equals(nodeId))
        .max(
            Comparator.comparing(
                    (DiskHistory disk) -> node != null && disk.incarnation == node.incarnation())
                .thenComparingLong(disk -> disk.incarnation))
        .orElseThrow();
  }

  QuorumLogHistory getQuorumLog(QuorumLogId id) {
    QuorumLogHistory history = quorumLogById.get(id);
    if (history == null) {
      history = new QuorumLogHistory(this, id);
      quorumLogById.put(id, history);
      membershipChecker.addQuorumLog(history);
      countPathIf(
          !id.isMetadataLog()
              && !DeletedLogPage.isPageId(id)
              && !usedEpochIds.add(new QuorumLogId(id.name(), 0, id.epoch(), 0)),
          RarePath.SEGMENT_ROLLED);
    }
    return history;
  }

  /** Reports a violation unless {@code isValid}; the message is the values, joined by spaces. */
  void require(boolean isValid, Violation.Invariant invariant, @Nullable Object... values) {
    if (!isValid && !ignoresViolations) {
      scheduler.reportViolation(
          invariant, Arrays.stream(values).map(String::valueOf).collect(Collectors.joining(" ")));
    }
  }
}
