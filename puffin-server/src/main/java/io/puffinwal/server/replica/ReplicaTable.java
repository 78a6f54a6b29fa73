package io.puffinwal.server.replica;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.TombstoneStamps;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.TombstoneGenerations;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.SessionLimits;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** All replicas of a node, kept consistent with its store and with the cluster state. */
public final class ReplicaTable {
  /** Watches individual replicas. */
  public interface Observer {
    /** Returns the progress listener of a replica that is being created, if it has one. */
    @Nullable ProgressListener findProgressListener(QuorumLogId id);
  }

  /** Receives two states of one quorum log that contradict each other (R22). */
  public interface ConflictListener {
    void handleContradiction(QuorumLogId id, ReplicaState left, ReplicaState right);

    /** Called when one state of a segment has committed records that the sealed other lacks. */
    void checkSealedEnd(QuorumLogId id, ReplicaState left, ReplicaState right);
  }

  /** Learns of segment replicas as they enter and leave the table. */
  public interface SegmentListener {
    /** Runs before the first state of {@code segment} is stored. */
    void handleCreation(Replica segment);

    void handleRemoval(Replica segment);
  }

  /** The most that one replica adds to a sum of missing records, so that no sum overflows. */
  private static final long MAX_SUMMED_MISSING_COUNT = 1L << 32;

  private final LogStore store;
  private final DeletedLogTable deletedLogs;
  private final ReplicaLimit limit;
  private final QuotaTable quotas;
  private final AdmissionPolicy admission;
  private final String nodeId;
  private final int zoneIndex;
  private final List<Partition> partitions = new ArrayList<>();
  private final Map<QuorumLogId, Replica> replicasById = new HashMap<>();

  private List<Replica> newTombstones = new ArrayList<>();
  private @Nullable Observer observer;
  private @Nullable ConflictListener conflictListener;
  private @Nullable SegmentListener segmentListener;
  private Consumer<Replica> metadataLogListener = _ -> {};
  private Consumer<Replica> removalListener = _ -> {};
  private Consumer<Replica> entryListener = _ -> {};
  private Consumer<Replica> truncationListener = _ -> {};
  private long tombstoneGeneration;
  private long storedTombstoneGeneration;
  private long missingRecordCount;
  private long missingOrphanRecordCount;

  public ReplicaTable(
      EventLoop loop,
      LogStore store,
      DeletedLogTable deletedLogs,
      ClusterState state,
      SessionLimits limits) {
    limit = new ReplicaLimit(this, limits);
    quotas = new QuotaTable(loop, store, partitions);
    admission = new AdmissionPolicy(this, store, limit, quotas, loop::getNanoTime);
    this.deletedLogs = deletedLogs;
    this.store = store;
    nodeId = store.getNodeId();
    zoneIndex = state.getZoneIndex(nodeId);
    for (Membership membership : state.partitions()) {
      partitions.add(new Partition(partitions.size(), nodeId, zoneIndex, membership));
    }
    updateClusterState(state, new BitSet());
    for (StoredLog log : store.listLogs()) {
      if (DeletedLogPage.isPageId(log.getId())) {
        deletedLogs.registerPage(log);
        continue;
      }
      Replica replica = register(log);
      limit.recordTransition(log.getId(), ReplicaState.EMPTY, log.getState());
      updateMissingCount(replica);
      if (log.getState().isDeleted()) {
        newTombstones.add(replica);
      }
    }
  }

  public void setObserver(Observer newObserver) {
    observer = newObserver;
  }

  public void setConflictListener(ConflictListener listener) {
    conflictListener = listener;
  }

  public void setSegmentListener(SegmentListener listener) {
    segmentListener = listener;
  }

  /** Sets the listener for each metadata log whose position or commit position has changed. */
  public void setEntryListener(Consumer<Replica> listener) {
    entryListener = listener;
  }

  /** Sets the listener for each segment whose committed truncation index may have risen. */
  public void setTruncationListener(Consumer<Replica> listener) {
    truncationListener = listener;
  }

  void setRemovalListener(Consumer<Replica> listener) {
    removalListener = listener;
  }

  void setMetadataLogListener(Consumer<Replica> listener) {
    metadataLogListener = listener;
  }

  /** Returns false, after reporting them, if two states of {@code id} contradict each other. */
  public boolean checkConsistency(QuorumLogId id, ReplicaState left, ReplicaState right) {
    boolean areContradictory =
        ConflictRules.areContradictory(
            id,
            left,
            right,
            segment -> getStateOrEmpty(findReplica(segment.getId(id.name()))).position().end() > 0);
    if (areContradictory) {
      Objects.requireNonNull(conflictListener).handleContradiction(id, left, right);
    } else if (ConflictRules.exceedsSealedEnd(id, left, right)
        || ConflictRules.exceedsSealedEnd(id, right, left)) {
      Objects.requireNonNull(conflictListener).checkSealedEnd(id, left, right);
    }
    return !areContradictory;
  }

  public String getNodeId() {
    return nodeId;
  }

  public int getZoneIndex() {
    return zoneIndex;
  }

  public List<Partition> getPartitions() {
    return Collections.unmodifiableList(partitions);
  }

  /** Returns a new set of the indexes of all partitions. */
  public BitSet selectAllPartitions() {
    BitSet indexes = new BitSet();
    indexes.set(0, partitions.size());
    return indexes;
  }

  /**
   * Returns the partition that a request names.
   *
   * @throws InvalidRequestException if there is none
   */
  public Partition getPartition(int index) {
    if (index >= partitions.size()) {
      throw new InvalidRequestException(
          "Partition does not exist: partition=%d partitionCount=%d"
              .formatted(index, partitions.size()));
    }
    return partitions.get(index);
  }

  /**
   * Returns the replica in memory. For a metadata log null does not mean absent, because a deleted
   * log's state may be on disk only: use {@link #getState}, or {@link #checkAdmission} first.
   */
  public @Nullable Replica findReplica(QuorumLogId id) {
    return replicasById.get(id);
  }

  /** A new replica gets the state that an append with a gap would leave: only the promise. */
  @Nullable Replica findOrCreateSegment(QuorumLogId id, long confirmedTombstoneGeneration) {
    Replica replica = findReplica(id);
    if (replica != null
        || !admission.admitsSegment(id)
        || checkAdmission(id, confirmedTombstoneGeneration) != Result.OK) {
      return replica;
    }
    ReplicaState state = ReplicaState.EMPTY.withPromise(id.epoch(), ReplicaState.NO_OWNER);
    return store(id, null, state, RecordBatch.createEmpty(0));
  }

  public AdmissionPolicy getAdmissionPolicy() {
    return admission;
  }

  public QuotaTable getQuotas() {
    return quotas;
  }

  public ReplicaLimit getLimit() {
    return limit;
  }

  public DeletedLogTable getDeletedLogs() {
    return deletedLogs;
  }

  /** Returns false while the state of {@code id} is unknown without a disk read (R24). */
  public boolean isStateLoaded(QuorumLogId id) {
    return !id.isMetadataLog()
        || findReplica(id) != null
        || deletedLogs.isLoaded(deletedLogs.findPage(id));
  }

  /**
   * Runs {@code onDone}, possibly during this call, once {@link #isStateLoaded} or the read has
   * failed. The state stays loaded only during that task.
   */
  public void loadState(QuorumLogId id, Runnable onDone) {
    getPartition(id.partition());
    if (isStateLoaded(id)) {
      onDone.run();
      return;
    }
    deletedLogs.loadPage(
        Objects.requireNonNull(deletedLogs.findPage(id)),
        isLoaded -> {
          if (isLoaded) {
            loadState(id, onDone);
          } else {
            onDone.run();
          }
        });
  }

  /** Returns the state of {@code id}, which must be loaded. */
  public ReplicaState getState(QuorumLogId id) {
    return getState(id, findReplica(id));
  }

  private ReplicaState getState(QuorumLogId id, @Nullable Replica replica) {
    return replica != null ? replica.getState() : deletedLogs.getState(id);
  }

  /** Returns an evicted replica, whose state must be loaded, to memory. */
  public void restoreIfEvicted(QuorumLogId id) {
    if (findReplica(id) == null) {
      store(id, null, deletedLogs.getState(id), RecordBatch.createEmpty(0));
    }
  }

  public static ReplicaState getStateOrEmpty(@Nullable Replica replica) {
    return replica == null ? ReplicaState.EMPTY : replica.getState();
  }

  public int getReplicaCount() {
    return replicasById.size();
  }

  /** Returns the part of {@link #getMissingRecordCount} that belongs to orphans. */
  public long getMissingOrphanRecordCount() {
    return missingOrphanRecordCount;
  }

  /** R15: records, in memory only, whether the replica's log will never list it. */
  public void setOrphan(Replica replica, boolean isOrphan) {
    if (replica.isOrphan != isOrphan) {
      long missingCount = replica.missingRecordCount;
      setMissingCount(replica, 0);
      replica.isOrphan = isOrphan;
      setMissingCount(replica, missingCount);
    }
  }

  /** Returns the number of retained records and pages that this node's voters lack. */
  public long getMissingRecordCount() {
    long count = missingRecordCount;
    for (DeletedLogTable.Page page : deletedLogs.getUnreadablePages()) {
      count += getPartition(page.getPartition()).isVoter() ? 1 : 0;
    }
    return count;
  }

  /** Returns the greatest tombstone generation known from the metadata store or from a peer. */
  public long getTombstoneGeneration() {
    return tombstoneGeneration;
  }

  /**
   * Returns the tombstone generation of the cluster state on this node's disk. It bounds the leases
   * that this node confirms, because a restart loses a generation that only a peer has reported.
   */
  long getStoredTombstoneGeneration() {
    return storedTombstoneGeneration;
  }

  /** Must precede the use of a peer's state, which may rest on a tombstone that has expired. */
  public void raiseTombstoneGeneration(long newTombstoneGeneration) {
    tombstoneGeneration = Math.max(tombstoneGeneration, newTombstoneGeneration);
  }

  /**
   * Returns OK if this node votes on {@code id} and accepts {@code confirmedTombstoneGeneration}
   * for it. After OK, {@link #findReplica} returns null in this task only if there is no state.
   */
  public Result checkAdmission(QuorumLogId id, long confirmedTombstoneGeneration) {
    if (!getPartition(id.partition()).isServing() || DeletedLogPage.isPageId(id)) {
      return Result.NOT_VOTER;
    }
    if (id.isMetadataLog()) {
      return admitMetadataLog(id);
    }
    return checkSegmentAdmission(getPartition(id.partition()), confirmedTombstoneGeneration);
  }

  /** Returns the result of {@link #checkAdmission} for every segment of {@code partition}. */
  public Result checkSegmentAdmission(Partition partition, long confirmedTombstoneGeneration) {
    if (!partition.isServing()) {
      return Result.NOT_VOTER;
    }
    return TombstoneGenerations.isExpired(confirmedTombstoneGeneration, tombstoneGeneration)
        ? Result.EXPIRED_GENERATION
        : Result.OK;
  }

  /** A node does not vote on a state that it cannot look up. It loads it for the caller's retry. */
  private Result admitMetadataLog(QuorumLogId id) {
    if (findReplica(id) != null) {
      return Result.OK;
    }
    if (!isStateLoaded(id)) {
      loadState(id, () -> {});
      return Result.NOT_VOTER;
    }
    restoreIfEvicted(id);
    return Result.OK;
  }

  public void updateClusterState(ClusterState state, BitSet changedPartitions) {
    storedTombstoneGeneration = state.tombstoneGeneration();
    raiseTombstoneGeneration(storedTombstoneGeneration);
    changedPartitions.stream()
        .forEach(index -> updateMembership(partitions.get(index), state.getMembership(index)));
  }

  private void updateMembership(Partition partition, Membership membership) {
    int voterChange = partition.isVoter() ? -1 : 0;
    partition.updateMembership(membership);
    voterChange += partition.isVoter() ? 1 : 0;
    missingRecordCount += voterChange * partition.missingRecordCount;
    missingOrphanRecordCount += voterChange * partition.missingOrphanRecordCount;
  }

  /**
   * Applies {@code transition} to the replica of {@code id}, which is created if that changes it.
   * Its state must be loaded.
   */
  public void update(QuorumLogId id, UnaryOperator<ReplicaState> transition) {
    Replica replica = findReplica(id);
    ReplicaState previous = getState(id, replica);
    store(id, replica, previous, transition.apply(previous), RecordBatch.createEmpty(0));
  }

  /** Applies {@code transition} to {@code replica}, which must not have been removed. */
  public void update(Replica replica, UnaryOperator<ReplicaState> transition) {
    ReplicaState previous = replica.getState();
    store(
        replica.getId(), replica, previous, transition.apply(previous), RecordBatch.createEmpty(0));
  }

  /**
   * Stores {@code state} and those of {@code records} that it retains. Returns the replica, or null
   * if there was none and there is nothing to store.
   *
   * @param existing the result of {@link #findReplica}
   */
  public @Nullable Replica store(
      QuorumLogId id, @Nullable Replica existing, ReplicaState state, RecordBatch records) {
    return store(id, existing, getStateOrEmpty(existing), state, records);
  }

  /** Saves reading the state of {@code existing}, which is {@code previous}, again. */
  @Nullable Replica store(
      QuorumLogId id,
      @Nullable Replica existing,
      ReplicaState previous,
      ReplicaState state,
      RecordBatch records) {
    if (records.count() == 0
        && (state.equals(previous) || (state.isDeleted() && previous.isDeleted()))) {
      return existing;
    }
    Replica replica = existing != null ? existing : register(store.createLog(id));
    if (existing != null && !state.isPositionAcknowledged() && replica.getPartition().isVoter()) {
      replica.earlierAcknowledged = replica.getAcknowledged();
    }
    if (records.count() == 0 && differsOnlyInCommit(previous, state)) {
      store.updateCommit(replica.getLog(), state);
    } else {
      store.write(replica.getLog(), state, records);
      long addedCount = state.position().end() - previous.position().end();
      if (!id.isMetadataLog() && isExtension(previous, state, records)) {
        setMissingCount(replica, replica.missingRecordCount + addedCount - records.count());
      } else if (addedCount > 0 || replica.missingRecordCount > 0) {
        updateMissingCount(replica);
      }
      if (state.isDeleted()) {
        newTombstones.add(replica);
      }
    }
    if (replica.isLivePathSuspended) {
      updateLivePath(replica);
    }
    limit.recordTransition(id, existing == null ? ReplicaState.EMPTY : previous, state);
    QuotaTable.updateCharge(replica);
    replica.updateLeaseBit(state);
    replica.getPartition().getDigests().recordTransition(id, previous, state);
    if (id.isMetadataLog()) {
      metadataLogListener.accept(replica);
      if (!state.position().equals(previous.position())
          || !state.commit().equals(previous.commit())) {
        entryListener.accept(replica);
      }
    } else if (state.commit().truncationIndex() > previous.commit().truncationIndex()) {
      truncationListener.accept(replica);
    }
    if (replica.isObserved() && (state.isDeleted() || state.commit().isAfter(previous.commit()))) {
      replica.reportProgress(null);
    }
    return replica;
  }

  /**
   * R20: overwrites a state that is not trusted, and keeps the stored records that {@code state}
   * retains. Unlike {@link #store}, this may lower any field and revoke a tombstone.
   */
  public void replaceState(QuorumLogId id, ReplicaState state, RecordBatch records) {
    Replica replica = findReplica(id);
    if (replica == null || state.isDeleted()) {
      store(id, replica, state, records);
    } else if (replica.getState().isDeleted()) {
      remove(replica);
      store(id, null, state, records);
    } else if (records.count() > 0 || !state.equals(replica.getState())) {
      replica.getPartition().getDigests().recordTransition(id, replica.getState(), state);
      limit.recordTransition(id, replica.getState(), state);
      store.write(replica.getLog(), state, records);
      QuotaTable.updateCharge(replica);
      updateMissingCount(replica);
      metadataLogListener.accept(replica);
      truncationListener.accept(replica);
    }
  }

  /** Sets {@link Replica#getExceededLimitBytes}. */
  public void setExceededLimitBytes(Replica replica, long limitBytes) {
    if (limitBytes != replica.exceededLimitBytes) {
      replica.exceededLimitBytes = limitBytes;
      updateLivePath(replica);
    }
  }

  /**
   * R7: makes {@code segment} refuse live records while every quorum includes a full peer. A relay
   * would otherwise commit each of them in that peer's reserve.
   *
   * @param cause null if a quorum has space
   */
  public void setQuorumCause(Replica segment, Admission.@Nullable Cause cause) {
    if (!Objects.equals(cause, segment.quorumCause)) {
      segment.quorumCause = cause;
      updateLivePath(segment);
    }
  }

  /** The live path checks no limit, so it is suspended for a segment that has reached one. */
  void updateLivePath(Replica segment) {
    boolean isSuspended = !admission.admitsLivePath(segment);
    if (isSuspended != segment.isLivePathSuspended) {
      segment.isLivePathSuspended = isSuspended;
      store.setLivePathSuspended(segment.getLog(), isSuspended);
    }
  }

  /** Applies a peer's tombstone, if this node holds the segment. */
  public void deleteIfPresent(QuorumLogId id) {
    if (findReplica(id) != null) {
      update(id, state -> ReplicaState.TOMBSTONE);
    }
  }

  /** R15: stores the stamp of {@code tombstone}, which must not have been removed. */
  public void storeStamp(Replica tombstone, long stamp) {
    store.write(
        tombstone.getLog(), TombstoneStamps.createTombstone(stamp), RecordBatch.createEmpty(0));
  }

  /** Forgets {@code replica}, including its promise or tombstone. */
  public void remove(Replica replica) {
    replica.isRemoved = true;
    QuotaTable.updateCharge(replica);
    limit.recordTransition(replica.getId(), replica.getState(), ReplicaState.EMPTY);
    removalListener.accept(replica);
    if (segmentListener != null && !replica.getId().isMetadataLog()) {
      segmentListener.handleRemoval(replica);
    }
    replicasById.remove(replica.getId());
    replica.getPartition().getDigests().removeReplica(replica);
    replica.getPartition().replicas.remove(replica.getId());
    setMissingCount(replica, 0);
    store.removeLog(replica.getLog());
  }

  /** Schedules the repair of records that the store has found damaged. */
  public void handleDamagedRecords(StoredLog log) {
    Replica replica = findReplica(log.getId());
    if (replica != null) {
      updateMissingCount(replica);
    } else if (DeletedLogPage.isPageId(log.getId())) {
      deletedLogs.handleDamagedRecords(log);
    }
  }

  /** Returns the tombstones that were stored or loaded since the previous call. */
  public List<Replica> takeNewTombstones() {
    List<Replica> tombstones = newTombstones;
    newTombstones = new ArrayList<>();
    return tombstones;
  }

  private Replica register(StoredLog log) {
    Partition partition = getPartition(log.getId().partition());
    Replica replica = new Replica(log, partition);
    replica.progressListener = observer == null ? null : observer.findProgressListener(log.getId());
    replica.quota = quotas.findAccount(log.getId().name());
    replicasById.put(log.getId(), replica);
    partition.getDigests().addReplica(replica);
    partition.replicas.put(log.getId(), replica);
    if (segmentListener != null && !log.getId().isMetadataLog()) {
      segmentListener.handleCreation(replica);
    }
    return replica;
  }

  private static boolean differsOnlyInCommit(ReplicaState previous, ReplicaState state) {
    return state.position().equals(previous.position())
        && state.commit().truncationIndex() == previous.commit().truncationIndex()
        && state.promisedEpoch() == previous.promisedEpoch()
        && state.ownerId() == previous.ownerId()
        && state.trimIndex() == previous.trimIndex()
        && state.cursors().equals(previous.cursors())
        && state.maxTimestampMillis() == previous.maxTimestampMillis()
        && state.isDeleted() == previous.isDeleted();
  }

  /**
   * Such a write changes no earlier gap, and a recount would cost time in proportion to the
   * extents.
   */
  private static boolean isExtension(
      ReplicaState previous, ReplicaState state, RecordBatch records) {
    return state.position().end() > previous.position().end()
        && (records.count() == 0
            || (records.firstIndex() >= previous.position().end()
                && records.getEndIndex() == state.position().end()))
        && state.trimIndex() == previous.trimIndex();
  }

  private void updateMissingCount(Replica replica) {
    setMissingCount(replica, replica.countMissingRecords());
  }

  private void setMissingCount(Replica replica, long count) {
    if (count == replica.missingRecordCount) {
      return;
    }
    Partition partition = replica.getPartition();
    long change =
        Math.min(count, MAX_SUMMED_MISSING_COUNT)
            - Math.min(replica.missingRecordCount, MAX_SUMMED_MISSING_COUNT);
    partition.missingRecordCount += change;
    missingRecordCount += partition.isVoter() ? change : 0;
    if (replica.isOrphan) {
      partition.missingOrphanRecordCount += change;
      missingOrphanRecordCount += partition.isVoter() ? change : 0;
    }
    if (replica.missingRecordCount == 0) {
      partition.incompleteReplicas.add(replica);
    } else if (count == 0) {
      partition.incompleteReplicas.remove(replica);
    }
    replica.missingRecordCount = count;
  }
}
