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
import io.puffinwal.runtime.rpc.NodeChannel;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Copies the records that this node's voters lack, fewest copies first, at the pace of a {@link
 * BackfillThrottle}. Each step takes constant time, however many replicas are incomplete.
 */
final class Backfiller {
  private static final int MAX_RUNNING_COUNT = 32;
  private static final int MAX_READ_BYTES = 128 << 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext context;
  private final ReplicaTable table;
  private final RepairSettings settings;
  private final List<PartitionSynchronizer> synchronizers;
  private final BackfillThrottle throttle;

  /** The partitions to copy in order, with the number of replicas left in the pass over each. */
  private final SequencedMap<Partition, Integer> remainingCounts = new LinkedHashMap<>();

  /** Copies between two reads. They go before new ones. */
  private final ArrayDeque<ReplicaCopy> waitingCopies = new ArrayDeque<>();

  private final Set<Replica> copyingReplicas = new HashSet<>();
  private int runningCount;
  private long nextPassNanos;
  private long repairedBytes;
  private long repairedRecordCount;

  Backfiller(
      NodeContext context, RepairSettings settings, List<PartitionSynchronizer> synchronizers) {
    this.context = context;
    this.settings = settings;
    this.synchronizers = synchronizers;
    table = context.table();
    nextPassNanos = context.loop().getNanoTime();
    throttle =
        new BackfillThrottle(
            context.loop(),
            settings.bytesPerSecond(),
            context.durability()::runWhenDurable,
            this::startReads);
  }

  long getRepairedBytes() {
    return repairedBytes;
  }

  long getRepairedRecordCount() {
    return repairedRecordCount;
  }

  /** Queues the incomplete partitions, at most twice per scan interval, and starts copying. */
  void copyMissingRecords() {
    long nowNanos = context.loop().getNanoTime();
    if (nowNanos - nextPassNanos < 0 || table.getMissingRecordCount() == 0) {
      return;
    }
    nextPassNanos = nowNanos + settings.scanInterval().toNanos() / 2;
    for (PartitionSynchronizer synchronizer : synchronizers) {
      Partition partition = synchronizer.getPartition();
      if (partition.isVoter() && partition.getMissingRecordCount() > 0) {
        queuePartition(synchronizer);
      }
    }
    startReads();
  }

  private void queuePartition(PartitionSynchronizer synchronizer) {
    Partition partition = synchronizer.getPartition();
    int remainingCount =
        remainingCounts.getOrDefault(partition, partition.countIncompleteReplicas());
    if (synchronizer.countCompletePeers() < partition.getMembership().getQuorumSize()) {
      remainingCounts.putFirst(partition, remainingCount);
    } else if (!synchronizer.isAwaitingPredecessor(settings.historyGracePeriod())) {
      remainingCounts.put(partition, remainingCount);
    }
  }

  private void startReads() {
    while (runningCount < MAX_RUNNING_COUNT && selectNextCopy() && throttle.tryAcquire()) {
      waitingCopies.removeFirst().readNextRange();
    }
  }

  /** Returns true if a copy is waiting, after starting on the next replica if none was. */
  private boolean selectNextCopy() {
    while (waitingCopies.isEmpty() && !remainingCounts.isEmpty()) {
      Map.Entry<Partition, Integer> first = remainingCounts.firstEntry();
      Partition partition = first.getKey();
      int remainingCount = Math.min(first.getValue(), partition.countIncompleteReplicas());
      if (remainingCount == 0 || !partition.isVoter()) {
        remainingCounts.remove(partition);
      } else {
        remainingCounts.put(partition, remainingCount - 1);
        Replica replica = partition.selectNextIncompleteReplica();
        if (copyingReplicas.add(replica)) {
          waitingCopies.add(new ReplicaCopy(replica));
        }
      }
    }
    return !waitingCopies.isEmpty();
  }

  /** Returns the nodes that may hold the partition's records, those of this zone first. */
  private List<String> listSources(Partition partition) {
    ClusterState state = context.cluster().getState();
    Membership membership = partition.getMembership();
    List<String> nodeIds = new ArrayList<>();
    membership.members().forEach(member -> nodeIds.add(member.nodeId()));
    Collections.rotate(nodeIds, context.loop().getRandom().nextInt(nodeIds.size()));
    for (String nodeId : membership.formerNodeIds()) {
      NodeInfo.Condition condition = state.getNode(nodeId).condition();
      boolean isPreferred =
          state.getZoneIndex(nodeId) == table.getZoneIndex()
              && (condition == NodeInfo.Condition.HEALTHY || condition == NodeInfo.Condition.FULL);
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
        copyingReplicas.remove(replica);
        return;
      }
      ReplicaState state = replica.getState();
      startIndex = replica.getLog().findMissingIndex(Math.max(startIndex, state.trimIndex()));
      long endIndex =
          Math.min(state.position().end(), replica.getLog().findStoredIndex(startIndex));
      if (startIndex >= endIndex) {
        copyingReplicas.remove(replica);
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
      if (isActive()) {
        waitingCopies.addFirst(this);
      } else {
        copyingReplicas.remove(replica);
      }
      throttle.recordResponse(
          message instanceof Records response ? response.records().getSizeBytes() : 0);
      startReads();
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
