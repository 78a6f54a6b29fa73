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
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.AsyncSemaphore.Permit;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.server.replica.AdmissionPolicy.Source;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import io.puffinwal.server.replica.ReplicaTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Copies the records that this node's voters lack, fewest copies first. Reads of many replicas are
 * in flight together, so that a source can merge their disk requests; a {@link RepairWriter} and a
 * {@link RepairWindow} set the pace. Each step takes constant time, however many replicas are
 * incomplete.
 */
final class Backfiller {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext context;
  private final ReplicaTable table;
  private final RepairSettings settings;
  private final List<PartitionSynchronizer> synchronizers;
  private final RepairWriter writer;
  private final RepairWindow networkWindow;
  private final AsyncSemaphore memory;
  private final AsyncSemaphore.Requester window;
  private final RequestScope scope = new RequestScope();

  /** The partitions to copy in order, with the number of replicas left in the pass over each. */
  private final SequencedMap<Partition, Integer> remainingCounts = new LinkedHashMap<>();

  /** Those whose records may lack a quorum of copies. */
  private final Set<Partition> urgentPartitions = new HashSet<>();

  /** Copies between two reads. They go before new ones. */
  private final ArrayDeque<ReplicaCopy> waitingCopies = new ArrayDeque<>();

  /** The number of unfinished copies of each replica, whose ranges are disjoint. */
  private final Map<Replica, Integer> copyCounts = new HashMap<>();

  private boolean isAwaitingPermit;
  private long meanRecordBytes = 1 << 10;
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
    writer =
        new RepairWriter(
            context.loop(),
            settings.bytesPerSecond(),
            context.durability()::runWhenDurable,
            context.store()::areBackgroundWritesPaused);
    // One scheduling group gets half of a semaphore's capacity. The other half is for responses
    // that exceed their estimates.
    memory = new AsyncSemaphore(context.loop(), 2L * Read.WINDOW_BYTES);
    window = memory.createRequester();
    networkWindow = new RepairWindow(context);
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
    urgentPartitions.clear();
    for (PartitionSynchronizer synchronizer : synchronizers) {
      Partition partition = synchronizer.getPartition();
      if (partition.isVoter()
          && partition.getMissingRecordCount() > 0
          && !synchronizer.isOutdated()) {
        queuePartition(synchronizer);
      }
    }
    startReads();
  }

  private void queuePartition(PartitionSynchronizer synchronizer) {
    Partition partition = synchronizer.getPartition();
    int remainingCount =
        remainingCounts.getOrDefault(partition, partition.getIncompleteReplicas().size());
    if (synchronizer.countCompletePeers() < partition.getMembership().getQuorumSize()) {
      if (!synchronizer.hasWorkingPredecessor()) {
        urgentPartitions.add(partition);
      }
      remainingCounts.putFirst(partition, remainingCount);
    } else if (!synchronizer.isAwaitingPredecessor(settings.historyGracePeriod())) {
      remainingCounts.put(partition, remainingCount);
    }
  }

  private void startReads() {
    memory.setGroupLimit(networkWindow.getWindowBytes());
    if (isAwaitingPermit || !selectNextCopy()) {
      return;
    }
    isAwaitingPermit = true;
    ReplicaCopy copy = waitingCopies.removeFirst();
    window.acquirePermit(
        SchedulingGroup.MAINTENANCE,
        copy.estimateWeight(),
        scope,
        permit -> {
          isAwaitingPermit = false;
          copy.readNextRange(permit);
          startReads();
        });
  }

  /** Returns true if a copy is waiting, after starting on the next replica if none was. */
  private boolean selectNextCopy() {
    while (waitingCopies.isEmpty() && !remainingCounts.isEmpty()) {
      Map.Entry<Partition, Integer> first = remainingCounts.firstEntry();
      Partition partition = first.getKey();
      int remainingCount = Math.min(first.getValue(), partition.getIncompleteReplicas().size());
      if (remainingCount == 0 || !partition.isVoter()) {
        remainingCounts.remove(partition);
      } else {
        remainingCounts.put(partition, remainingCount - 1);
        Replica replica = partition.selectNextIncompleteReplica();
        if (!copyCounts.containsKey(replica)) {
          waitingCopies.add(new ReplicaCopy(replica, 0, Long.MAX_VALUE));
        }
      }
    }
    return !waitingCopies.isEmpty();
  }

  /** Returns the nodes that may hold the replica's records, those of this zone first. */
  private List<String> listSources(Replica replica) {
    Partition partition = replica.getPartition();
    ClusterState state = context.cluster().getState();
    Membership membership = partition.getMembership();
    List<String> nodeIds = new ArrayList<>();
    membership.members().forEach(member -> nodeIds.add(member.nodeId()));
    nodeIds.remove(table.getNodeId());
    // Consecutive replicas are adjacent on disk, so each window of them is read from one source.
    Collections.rotate(nodeIds, partition.getIndex() + (int) (repairedBytes / Read.WINDOW_BYTES));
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

  /**
   * One pass over the gaps of a replica in [startIndex, limitIndex), with one read at a time.
   * Records that no source has are left for a later pass.
   */
  private final class ReplicaCopy {
    private final Replica replica;
    private List<String> sources = List.of();
    private int sourceIndex;
    private int failedSourceCount;
    private long startIndex;
    private long limitIndex;

    /** The least index after {@link #startIndex} that a source which lacks it has offered. */
    private long nextAvailableIndex;

    /** The records that the last read added, or 0. */
    private long copiedCount;

    /** The size of the last response if it was dropped for lack of memory, or 0. */
    private long droppedBytes;

    ReplicaCopy(Replica replica, long startIndex, long limitIndex) {
      this.replica = replica;
      this.startIndex = startIndex;
      this.limitIndex = limitIndex;
      copyCounts.merge(replica, 1, Integer::sum);
    }

    long estimateWeight() {
      long recordCount =
          Math.min(
              replica.getMissingRecordCount(), RepairWriter.MIN_WINDOW_BYTES / meanRecordBytes);
      return Read.OVERHEAD_BYTES
          + Math.max(droppedBytes, Math.max(1, recordCount) * meanRecordBytes);
    }

    void readNextRange(Permit permit) {
      if (sources.isEmpty()) {
        sources = listSources(replica);
      }
      long endIndex = isActive() && !sources.isEmpty() && hasSpace() ? selectNextGap() : 0;
      if (startIndex >= endIndex) {
        permit.release();
        finishCopy();
        return;
      }
      if (failedSourceCount == 0) {
        nextAvailableIndex = endIndex;
      }
      Read read = new Read(replica.getId(), startIndex, endIndex, RepairWriter.MIN_WINDOW_BYTES);
      getChannel(sources.get(sourceIndex))
          .request(read, TIMEOUT, response -> handleResponse(read, response, permit));
    }

    /** Moves the start index to the next missing record, and returns the end of the next read. */
    private long selectNextGap() {
      ReplicaState state = replica.getState();
      startIndex = replica.getLog().findMissingIndex(Math.max(startIndex, state.trimIndex()));
      long endIndex =
          Math.min(
              Math.min(limitIndex, state.position().end()),
              replica.getLog().findStoredIndex(startIndex));
      if (copiedCount > 0 && endIndex - startIndex > 2 * copiedCount && !selectNextCopy()) {
        // Too few replicas remain to fill the window, so a second copy takes half of this gap.
        long middleIndex = startIndex + (endIndex - startIndex) / 2;
        waitingCopies.add(new ReplicaCopy(replica, middleIndex, limitIndex));
        limitIndex = middleIndex;
        return middleIndex;
      }
      return endIndex;
    }

    private boolean hasSpace() {
      Source source =
          urgentPartitions.contains(replica.getPartition()) ? Source.URGENT_REPAIR : Source.REPAIR;
      return !table
          .getAdmissionPolicy()
          .decideRecords(source, replica.getId(), replica, /* sizeBytes= */ 0)
          .isRefused();
    }

    private boolean isActive() {
      return !replica.isRemoved()
          && replica.getPartition().isVoter()
          && replica.getMissingRecordCount() > 0;
    }

    private void handleResponse(Read read, Message message, Permit permit) {
      if (!isActive() || !(message instanceof Records response)) {
        finishRead(permit, () -> {});
        return;
      }
      RecordBatch records = read.selectRecords(response);
      if (records.count() == 0) {
        finishRead(permit, () -> applyAbsence(response));
        return;
      }
      networkWindow.recordResponse(sources.get(sourceIndex), records.getSizeBytes());
      meanRecordBytes += (records.getSizeBytes() / records.count() - meanRecordBytes) / 8;
      permit.release();
      int weight = Read.OVERHEAD_BYTES + records.getSizeBytes();
      if (memory.getUsedWeight() + weight > memory.getCapacity()) {
        droppedBytes = records.getSizeBytes();
        waitingCopies.add(this);
        startReads();
        return;
      }
      droppedBytes = 0;
      Permit retained = memory.forcePermit(SchedulingGroup.MAINTENANCE, weight);
      records.data().retain();
      context
          .loop()
          .offloadTask(
              () -> records.isIntact(read.id()),
              isIntact ->
                  writer.submitWrite(
                      records.getSizeBytes(),
                      () -> {
                        finishRead(retained, isIntact ? () -> storeRecords(records) : () -> {});
                        records.data().release();
                      }));
    }

    /** Applies the outcome of a read, unless the replica no longer needs it, and continues. */
    private void finishRead(Permit permit, Runnable applyOutcome) {
      permit.release();
      long missingCount = replica.getMissingRecordCount();
      if (isActive()) {
        applyOutcome.run();
      }
      copiedCount = missingCount - replica.getMissingRecordCount();
      if (copiedCount > 0) {
        failedSourceCount = 0;
      } else {
        sourceIndex = (sourceIndex + 1) % sources.size();
        if (++failedSourceCount == sources.size()) {
          failedSourceCount = 0;
          startIndex = nextAvailableIndex;
        }
      }
      if (isActive()) {
        waitingCopies.add(this);
      } else {
        finishCopy();
      }
      startReads();
    }

    private void finishCopy() {
      copyCounts.computeIfPresent(replica, (_, count) -> count == 1 ? null : count - 1);
    }

    private void storeRecords(RecordBatch records) {
      if (hasSpace()) {
        ReplicaState state = replica.getState();
        repairedBytes += records.getSizeBytes();
        repairedRecordCount += records.count();
        table.store(
            replica.getId(),
            replica,
            state,
            records.slice(state.trimIndex(), state.position().end()));
      }
    }

    private void applyAbsence(Records response) {
      QuorumLogId id = replica.getId();
      long reportedIndex = response.records().firstIndex();
      switch (response.result()) {
        case TRIMMED -> table.update(id, own -> ReplicaRules.applyTrim(own, reportedIndex));
        case DELETED -> table.deleteIfPresent(id);
        default -> {
          if (reportedIndex > startIndex) {
            nextAvailableIndex = Math.min(nextAvailableIndex, reportedIndex);
          }
        }
      }
    }
  }
}
