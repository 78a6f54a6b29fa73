package io.puffinwal.server.repair;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.rpc.NodeChannel;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Copies the records that this node's voters lack, at a bounded rate, fewest copies first. */
final class Backfiller {
  private static final int MAX_RUNNING_COUNT = 32;
  private static final int MAX_READ_BYTES = 128 << 10;

  /** Copying pauses while the journal is this far behind, because live appends wait behind it. */
  private static final int MAX_JOURNAL_BACKLOG_BYTES = 2 << 20;

  /** Repair keeps this fraction of the configured rate under any live load. */
  private static final int MIN_RATE_DIVISOR = 8;

  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration THROTTLE_DELAY = Duration.ofMillis(2);

  /** A timer that is this late shows that live requests saturate the event loop. */
  private static final long OVERLOAD_LATENESS_NANOS = 2_000_000;

  /** After such a timer, only one copy runs at a time for this long. */
  private static final long OVERLOAD_HOLD_NANOS = 20_000_000;

  private final NodeContext context;
  private final ReplicaTable table;
  private final RepairSettings settings;
  private final List<PartitionSynchronizer> synchronizers;
  private final ArrayDeque<ReplicaCopy> waitingCopies = new ArrayDeque<>();
  private final Set<Replica> queuedReplicas = new HashSet<>();
  private int runningCount;
  private long nextPassNanos;

  /** The time from which the rate limit admits another read. */
  private long nextReadNanos;

  private boolean isThrottled;
  private boolean isProbeScheduled;
  private long overloadEndNanos;
  private long repairedBytes;
  private long allowedBytesPerSecond;
  private long rateSampleNanos;

  /** The journal's growth without the repaired bytes, at {@link #rateSampleNanos}. */
  private long rateSampleLiveBytes;

  private long repairedRecordCount;

  Backfiller(
      NodeContext context, RepairSettings settings, List<PartitionSynchronizer> synchronizers) {
    this.context = context;
    this.settings = settings;
    this.synchronizers = synchronizers;
    table = context.table();
    nextPassNanos = context.loop().getNanoTime();
    nextReadNanos = nextPassNanos;
    overloadEndNanos = nextPassNanos;
    rateSampleNanos = nextPassNanos;
    rateSampleLiveBytes = context.store().getWriteOffset();
    allowedBytesPerSecond = settings.bytesPerSecond();
  }

  long getRepairedBytes() {
    return repairedBytes;
  }

  long getRepairedRecordCount() {
    return repairedRecordCount;
  }

  /** Queues the incomplete replicas, at most twice per scan interval, and starts copying. */
  void copyMissingRecords() {
    long nowNanos = context.loop().getNanoTime();
    updateAllowedRate(nowNanos);
    if (nowNanos - nextPassNanos < 0 || table.getMissingRecordCount() == 0) {
      return;
    }
    nextPassNanos = nowNanos + settings.scanInterval().toNanos() / 2;
    for (PartitionSynchronizer synchronizer : synchronizers) {
      Partition partition = synchronizer.getPartition();
      if (partition.isVoter() && partition.getMissingRecordCount() > 0) {
        queuePartition(synchronizer, nowNanos);
      }
    }
    startWaitingCopies();
  }

  /**
   * Gives repair only what live appends leave of the configured rate. Otherwise repair saturates a
   * busy node, which is then replaced as slow, and its substitute needs repair in turn.
   */
  private void updateAllowedRate(long nowNanos) {
    long elapsedNanos = nowNanos - rateSampleNanos;
    if (elapsedNanos < settings.scanInterval().toNanos() / 4) {
      return;
    }
    long liveBytes = context.store().getWriteOffset() - repairedBytes;
    long liveBytesPerSecond =
        (long) (Math.max(0, liveBytes - rateSampleLiveBytes) * 1e9 / elapsedNanos);
    allowedBytesPerSecond =
        Math.max(
            Math.ceilDiv(settings.bytesPerSecond(), MIN_RATE_DIVISOR),
            settings.bytesPerSecond() - liveBytesPerSecond);
    rateSampleNanos = nowNanos;
    rateSampleLiveBytes = liveBytes;
  }

  private void queuePartition(PartitionSynchronizer synchronizer, long nowNanos) {
    Partition partition = synchronizer.getPartition();
    boolean isUrgent =
        synchronizer.countCompletePeers() < partition.getMembership().getQuorumSize();
    boolean isInGracePeriod =
        nowNanos - synchronizer.getVoterSinceNanos() < settings.historyGracePeriod().toNanos();
    if (!isUrgent && isInGracePeriod && hasPredecessorThatMayReturn(partition)) {
      return;
    }
    for (Replica replica : partition.listIncompleteReplicas()) {
      if (!queuedReplicas.add(replica)) {
        continue;
      }
      if (isUrgent) {
        waitingCopies.addFirst(new ReplicaCopy(replica));
      } else {
        waitingCopies.addLast(new ReplicaCopy(replica));
      }
    }
  }

  private boolean hasPredecessorThatMayReturn(Partition partition) {
    ClusterState state = context.cluster().getState();
    return partition.getMembership().formerNodeIds().stream()
        .map(state::getNode)
        .anyMatch(
            node ->
                state.getZoneIndex(node.id()) == table.getZoneIndex()
                    && node.mode() == NodeInfo.Mode.ACTIVE);
  }

  private void startWaitingCopies() {
    scheduleOverloadProbe();
    int maxRunningCount =
        context.loop().getNanoTime() - overloadEndNanos < 0 ? 1 : MAX_RUNNING_COUNT;
    while (!isThrottled && runningCount < maxRunningCount && !waitingCopies.isEmpty()) {
      if (context.loop().getNanoTime() - nextReadNanos < 0
          || context.durability().getBacklogBytes() > MAX_JOURNAL_BACKLOG_BYTES) {
        isThrottled = true;
        context
            .loop()
            .schedule(
                THROTTLE_DELAY.toNanos(),
                () -> {
                  isThrottled = false;
                  startWaitingCopies();
                });
        return;
      }
      waitingCopies.removeFirst().readNextRange();
    }
  }

  /** A node that lags for lack of CPU time would miss further appends while it copies. */
  private void scheduleOverloadProbe() {
    if (isProbeScheduled || waitingCopies.isEmpty()) {
      return;
    }
    isProbeScheduled = true;
    long dueNanos = context.loop().getNanoTime() + THROTTLE_DELAY.toNanos();
    context.loop().schedule(THROTTLE_DELAY.toNanos(), () -> handleOverloadProbe(dueNanos));
  }

  private void handleOverloadProbe(long dueNanos) {
    isProbeScheduled = false;
    long nowNanos = context.loop().getNanoTime();
    if (nowNanos - dueNanos >= OVERLOAD_LATENESS_NANOS) {
      overloadEndNanos = nowNanos + OVERLOAD_HOLD_NANOS;
    }
  }

  private void chargeRateLimit(int sizeBytes) {
    long earliestNanos = context.loop().getNanoTime() - 2 * THROTTLE_DELAY.toNanos();
    if (nextReadNanos - earliestNanos < 0) {
      nextReadNanos = earliestNanos;
    }
    nextReadNanos += TimeUnit.SECONDS.toNanos(sizeBytes) / allowedBytesPerSecond;
  }

  /** Returns the nodes that may hold the partition's records, those of this zone first. */
  private List<String> listSources(Partition partition) {
    ClusterState state = context.cluster().getState();
    Membership membership = partition.getMembership();
    List<String> nodeIds = new ArrayList<>();
    membership.members().forEach(member -> nodeIds.add(member.nodeId()));
    Collections.rotate(nodeIds, context.loop().getRandom().nextInt(nodeIds.size()));
    for (String nodeId : membership.formerNodeIds()) {
      boolean isPreferred =
          state.getZoneIndex(nodeId) == table.getZoneIndex()
              && state.getNode(nodeId).condition() != NodeInfo.Condition.SLOW;
      nodeIds.add(isPreferred ? 0 : nodeIds.size(), nodeId);
    }
    nodeIds.removeIf(
        nodeId -> nodeId.equals(table.getNodeId()) || !getChannel(nodeId).isResponsive());
    return nodeIds;
  }

  private NodeChannel getChannel(String nodeId) {
    return context.peers().getChannel(nodeId, TrafficClass.BULK);
  }

  /** One pass over the gaps of a replica. Records that no source has are left for a later pass. */
  private final class ReplicaCopy {
    private final Replica replica;
    private List<String> sources = List.of();
    private int sourceIndex;
    private int failedSourceCount;
    private long startIndex;

    /** The least index after {@link #startIndex} that a source which lacks it has offered. */
    private long nextAvailableIndex;

    ReplicaCopy(Replica replica) {
      this.replica = replica;
    }

    void readNextRange() {
      if (sources.isEmpty()) {
        sources = listSources(replica.getPartition());
      }
      if (!isActive() || sources.isEmpty() || context.store().isFull()) {
        queuedReplicas.remove(replica);
        return;
      }
      ReplicaState state = replica.getState();
      startIndex = replica.getLog().findMissingIndex(Math.max(startIndex, state.trimIndex()));
      long endIndex =
          Math.min(state.position().end(), replica.getLog().findStoredIndex(startIndex));
      if (startIndex >= endIndex) {
        queuedReplicas.remove(replica);
        return;
      }
      if (failedSourceCount == 0) {
        nextAvailableIndex = endIndex;
      }
      runningCount++;
      getChannel(sources.get(sourceIndex))
          .request(
              new Read(replica.getId(), startIndex, endIndex, MAX_READ_BYTES),
              TIMEOUT,
              this::handleResponse);
    }

    private boolean isActive() {
      return !replica.isRemoved()
          && replica.getPartition().isVoter()
          && replica.getMissingRecordCount() > 0;
    }

    private void handleResponse(Message message) {
      runningCount--;
      if (isActive() && message instanceof Records response && applyResponse(response)) {
        failedSourceCount = 0;
      } else {
        sourceIndex = (sourceIndex + 1) % sources.size();
        if (++failedSourceCount == sources.size()) {
          failedSourceCount = 0;
          startIndex = nextAvailableIndex;
        }
      }
      waitingCopies.addFirst(this);
      startWaitingCopies();
    }

    /** Returns true if the response made progress. */
    private boolean applyResponse(Records response) {
      QuorumLogId id = replica.getId();
      RecordBatch records = response.records();
      long missingCount = replica.getMissingRecordCount();
      switch (response.result()) {
        case OK -> {
          if (records.isIntact(id)) {
            ReplicaState state = replica.getState();
            chargeRateLimit(records.getSizeBytes());
            repairedBytes += records.getSizeBytes();
            repairedRecordCount += records.count();
            table.store(
                id, replica, state, records.slice(state.trimIndex(), state.position().end()));
          }
        }
        case TRIMMED -> table.update(id, own -> ReplicaRules.applyTrim(own, records.firstIndex()));
        case DELETED -> table.deleteIfPresent(id);
        default -> {
          if (records.firstIndex() > startIndex) {
            nextAvailableIndex = Math.min(nextAvailableIndex, records.firstIndex());
          }
        }
      }
      return replica.getMissingRecordCount() < missingCount;
    }
  }
}
