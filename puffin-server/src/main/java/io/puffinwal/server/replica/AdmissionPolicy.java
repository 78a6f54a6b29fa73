package io.puffinwal.server.replica;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.ExceededQuota;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.HeapUsage.Level;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.QuorumLogRequest;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.server.quota.QuotaAccount;
import io.puffinwal.server.replica.Admission.Cause;
import io.puffinwal.server.replica.Admission.Resource;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreStatistics;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a node stores. Truncations, deletions, commits and seals of existing replicas need
 * no decision, because they are how space is freed. Not thread-safe.
 *
 * <p>As the disk fills, it refuses in this order: repair, urgent repair, live records, snapshots,
 * the records of a draining segment or another internal log and new logs, and recovered tails.
 * {@link ReplicaLimit} has the order for the heap, in which a writer is also refused what no quorum
 * has heap for.
 */
public final class AdmissionPolicy {
  /** The origin of records. */
  public enum Source {
    /** The writer, or a relay that counts as the writer's. */
    LIVE,
    /** A writer's tail for which a reader waits (R7). */
    RELAY,
    /** An archive, or a tail that a takeover or recovery copies. */
    RECOVERY,
    /** History of which a quorum has copies. */
    REPAIR,
    /** History that may lack a quorum of copies. */
    URGENT_REPAIR
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(AdmissionPolicy.class);

  private static final String COPY_PROBLEM =
      "Joins and repair wait, because they would add too many replicas";

  private static final String JOIN_SPACE_PROBLEM =
      "A join or barrier waits, because the volume has no space for its copies. Truncate logs, or free space on the volume.";

  /**
   * The state of fewer replicas fits in the files that the smallest node keeps for state changes.
   */
  private static final int MIN_DISK_LIMITED_REPLICA_COUNT = 1024;

  /** A blocked writer retransmits at least once a second. */
  private static final long WRITER_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final ReplicaTable table;
  private final LogStore store;
  private final ReplicaLimit heap;
  private final PeerHeapUsage peerUsage;
  private final QuotaTable quotas;
  private final LongSupplier nanoClock;
  private final Map<String, Long> warnedGenerationsByProblem = new HashMap<>();

  AdmissionPolicy(
      ReplicaTable table,
      LogStore store,
      ReplicaLimit heap,
      QuotaTable quotas,
      LongSupplier nanoClock) {
    this.table = table;
    this.store = store;
    this.heap = heap;
    this.quotas = quotas;
    this.nanoClock = nanoClock;
    peerUsage = new PeerHeapUsage(store.getNodeId());
  }

  public PeerHeapUsage getPeerUsage() {
    return peerUsage;
  }

  /**
   * Decides on {@code sizeBytes} of new records for {@code id}, whose replica may not exist yet.
   */
  public Admission decideRecords(
      Source source, QuorumLogId id, @Nullable Replica replica, long sizeBytes) {
    return switch (source) {
      case LIVE -> {
        Cause cause = findLiveCause(id, replica);
        cause = cause == null && replica != null ? replica.quorumCause : cause;
        yield cause == null ? Admission.Accept.INSTANCE : new Admission.Refuse(cause);
      }
      case RELAY -> decideTail(findLiveCause(id, replica), sizeBytes);
      case RECOVERY -> decideTail(null, sizeBytes);
      case REPAIR -> decideRepair(/* isUrgent= */ false);
      case URGENT_REPAIR -> decideRepair(/* isUrgent= */ true);
    };
  }

  /** Returns the limit of this node that the segment's live records exceed, or null. */
  private @Nullable Cause findLiveCause(QuorumLogId id, @Nullable Replica replica) {
    if (replica != null && replica.exceededLimitBytes != 0) {
      return new Cause(Resource.LOG_LIMIT, replica.exceededLimitBytes, null);
    }
    ExceededQuota quota =
        replica == null ? null : findExceededQuota(replica, nanoClock.getAsLong());
    if (quota != null) {
      return new Cause(Resource.QUOTA, 0, quota);
    }
    if (lacksDiskSpace(id, replica != null && replica.isDraining)) {
      return Cause.DISK;
    }
    if (!refusesFirstRecord(id, ReplicaTable.getStateOrEmpty(replica))) {
      return null;
    }
    if (replica != null) {
      heap.recordFirstRecordRefusal(replica);
    }
    return Cause.HEAP;
  }

  /**
   * The reserve takes the records that end a shortage. A log can leave a full node only after its
   * sent records are committed (R11), an owner group truncates a log only after its snapshot, and a
   * consumer group commits only after its assignment.
   */
  private boolean lacksDiskSpace(QuorumLogId id, boolean isDraining) {
    if (!store.isFull()) {
      return false;
    }
    if (!isDraining && id.name().isSnapshotLog() && isSnapshotReserveExhausted()) {
      return true;
    }
    return !(isDraining || id.name().isInternal()) || store.isReserveExhausted();
  }

  /**
   * The reserve is a twelfth of the capacity. Snapshots leave a quarter of it, so that they cannot
   * stop the heartbeats and elections of any group.
   */
  private boolean isSnapshotReserveExhausted() {
    StoreStatistics statistics = store.getStatistics();
    return statistics.usedBytes() >= statistics.nearlyFullBytes() + statistics.capacityBytes() / 8;
  }

  private static @Nullable ExceededQuota findExceededQuota(Replica segment, long nowNanos) {
    return segment.quota == null ? null : segment.quota.findExceededLimit(nowNanos);
  }

  /** A log whose tail cannot be completed cannot be truncated, so only the volume limits it. */
  private Admission decideTail(@Nullable Cause liveCause, long sizeBytes) {
    if (!store.hasSpaceForTail(sizeBytes)) {
      return new Admission.Refuse(Objects.requireNonNullElse(liveCause, Cause.VOLUME));
    }
    return liveCause == null ? Admission.Accept.INSTANCE : new Admission.UseReserve(liveCause);
  }

  /**
   * Repair never fills the node. It leaves the last sixteenth of the capacity to appends, or half
   * of that if it is urgent. It also waits while garbage is not reclaimed as fast as space is used.
   */
  private Admission decideRepair(boolean isUrgent) {
    StoreStatistics statistics = store.getStatistics();
    long marginBytes = statistics.capacityBytes() / 16;
    // The write that crosses the limit can be as large as a record.
    long urgentBytes = Math.clamp(marginBytes - Limits.MAX_RECORD_BYTES, 0, marginBytes / 2);
    long maxLiveBytes = statistics.nearlyFullBytes() + (isUrgent ? urgentBytes : 0);
    boolean isRefused =
        store.isFull()
            || statistics.liveBytes() >= maxLiveBytes
            || statistics.usedBytes() >= maxLiveBytes + marginBytes;
    return isRefused ? new Admission.Refuse(Cause.DISK) : Admission.Accept.INSTANCE;
  }

  /** Returns true if a frame's entries may take the live path, which checks no limit. */
  boolean admitsLivePath() {
    return !store.isFull();
  }

  /** Returns false if {@code segment} has reached a limit of its own. */
  boolean admitsLivePath(Replica segment) {
    return segment.exceededLimitBytes == 0
        && segment.quorumCause == null
        && !refusesFirstRecord(segment.getId(), segment.getState());
  }

  /** Returns true if the live path must call {@link #admitsQuota}, and charge what it stores. */
  boolean hasQuotas() {
    return !quotas.isEmpty();
  }

  /** Returns false if the live records of {@code segment} exceed its quota. */
  boolean admitsQuota(Replica segment, long nowNanos) {
    return findExceededQuota(segment, nowNanos) == null;
  }

  private boolean refusesFirstRecord(QuorumLogId id, ReplicaState state) {
    if (state.position().end() > 0) {
      return false;
    }
    if (heap.refusesRecords(id, state, heap.getLevel())) {
      logHeapRefusal("Refusing appends to logs with too many segments");
      return true;
    }
    return heap.refusesRecords(id, state, findQuorumLevel(id.partition()));
  }

  private Level findQuorumLevel(int partition) {
    return peerUsage.findQuorumLevel(table.getPartition(partition).getMembership());
  }

  /**
   * R7: returns true if the relay of a writer's tail may use the reserve. While the writer makes
   * progress, the reserve takes one window per segment. The last tail of a writer that has stopped
   * is exempt, because another quorum may have acknowledged it.
   *
   * @param hasQuorumWithoutSender if false, the next takeover copies the sender's tail, so a
   *     refusal saves no replica
   */
  boolean admitsRelay(
      QuorumLogId id, @Nullable Replica segment, BooleanSupplier hasQuorumWithoutSender) {
    boolean exceedsHeap =
        heap.refusesRelayedRecords(id, ReplicaTable.getStateOrEmpty(segment))
            && hasQuorumWithoutSender.getAsBoolean();
    boolean exceedsWindow =
        segment != null
            && segment.excessBytes >= Limits.MAX_TAIL_BYTES
            && segment.getLog().getRetainedBytes() >= Limits.MAX_TAIL_BYTES
            && nanoClock.getAsLong() - segment.lastWriterRefusalNanos < WRITER_TIMEOUT_NANOS;
    return !exceedsHeap && !exceedsWindow;
  }

  /**
   * Records that this node has refused the writer's own records. Retries at the same {@code
   * commitEnd} do not count, because a blocked writer sends no new record until it finds space.
   */
  void recordWriterRefusal(Replica segment, long commitEnd, boolean isForQuota) {
    if (isForQuota && segment.quota != null) {
      segment.quota.recordRefusal();
    }
    if (segment.refusedCommitEnd != (int) commitEnd) {
      segment.refusedCommitEnd = (int) commitEnd;
      segment.lastWriterRefusalNanos = nanoClock.getAsLong();
    }
  }

  /** Charges the {@code storedBytes} of an append to the reserve and the quota that it has used. */
  void recordAppend(Source source, Replica segment, boolean isFull, int storedBytes) {
    segment.excessBytes =
        isFull ? Math.min(segment.excessBytes + storedBytes, Limits.MAX_TAIL_BYTES) : 0;
    if (segment.quota != null && source != Source.RECOVERY) {
      segment.quota.recordAppend(storedBytes);
    }
  }

  /** Returns true if a writer's binding may create a replica. */
  boolean admitsSegment(QuorumLogId id) {
    return !lacksDiskSpace(id, /* isDraining= */ false)
        && (id.name().isInternal()
            ? !heap.refusesSegment(id.name())
            : hasHeapForSegment(id.partition()));
  }

  /** Returns true if {@link #admitsSegment} holds for every log in {@code partition}. */
  boolean admitsAllSegments(int partition) {
    return !store.isFull() && hasHeapForSegment(partition);
  }

  private boolean hasHeapForSegment(int partition) {
    return !heap.refusesSegments() && findQuorumLevel(partition) != Level.ABOVE_LIMIT;
  }

  /** Returns true if a write may run that only tidies up state, and can wait without harm. */
  public boolean admitsCleanup() {
    return !store.isFull();
  }

  /** Returns true if a join, repair or a relay may create a replica that a peer has admitted. */
  public boolean admitsCopy() {
    return !heap.refusesCopies();
  }

  /**
   * Returns true if a join or barrier may store a tail of {@code sizeBytes}. If {@code
   * isDeferrable}, a full node keeps space for one takeover, whose truncation can free more.
   */
  public boolean admitsJoinTail(boolean isDeferrable, long sizeBytes) {
    return store.hasSpaceForTail(sizeBytes)
        && (!isDeferrable || !store.isFull() || store.hasSpaceForDeferrableTail(sizeBytes));
  }

  /** Returns true if a substitute may add a replica, whose state every checkpoint then holds. */
  public boolean hasSpaceForReplica() {
    return table.getReplicaCount() < MIN_DISK_LIMITED_REPLICA_COUNT || !store.isVolumeExhausted();
  }

  /** Logs that a join or barrier lacks space, at most once per tombstone generation. */
  public void logJoinRefusal() {
    if (tryStartWarning(JOIN_SPACE_PROBLEM)) {
      LOGGER.warn(JOIN_SPACE_PROBLEM);
    }
  }

  /** Returns the cause if {@link #admitsCopy} is false, and otherwise null. */
  public @Nullable String findCopyRefusal() {
    return admitsCopy() ? null : heap.describeLimit(COPY_PROBLEM);
  }

  /** Logs the cause of a refused copy, at most once per tombstone generation. */
  public void logCopyRefusal() {
    logHeapRefusal(COPY_PROBLEM);
  }

  /** Returns why no consumer may register, or null. */
  public @Nullable String findConsumerRefusal() {
    return heap.refusesConsumers() ? heap.describeLimit("Too many consumers") : null;
  }

  /** Returns why no log may get a further cursor, or null. */
  public @Nullable String findCursorRefusal() {
    return heap.refusesCursors() ? heap.describeLimit("Too many cursors") : null;
  }

  /** Returns the refusal of a {@link QuorumLogRequest} that would create a replica, or null. */
  public @Nullable Failure findRequestRefusal(Message request) {
    QuorumLogId id = ((QuorumLogRequest) request).id();
    boolean isNewLog = request instanceof Seal && id.isMetadataLog();
    boolean isHeapFull =
        isNewLog
            ? heap.refusesLog(id.name())
            : !id.isMetadataLog() && heap.refusesSegment(id.name());
    boolean isDiskFull =
        isNewLog
            && table.getReplicaCount() >= MIN_DISK_LIMITED_REPLICA_COUNT
            && store.isReserveExhausted();
    if (!(isHeapFull || isDiskFull) || table.findReplica(id) != null) {
      // A seal that reserves an end belongs to the recovery of an existing entry (R25).
      return isNewLog && ((Seal) request).reservedEnd() == 0 ? reserveLog(id) : null;
    }
    String heapProblem = isNewLog ? "Too many logs" : "Too many segments";
    String problem = isHeapFull ? heapProblem : "No space for a new log";
    String description =
        isHeapFull
            ? heap.describeLimit(problem)
            : "%s: capacityBytes=%d. Truncate logs or add nodes."
                .formatted(problem, store.getStatistics().capacityBytes());
    if (tryStartWarning(problem)) {
      LOGGER.warn(description);
    }
    return Failure.ofUnavailable(description);
  }

  /** Returns the refusal of an open that would create a log beyond its quota, or null. */
  private @Nullable Failure reserveLog(QuorumLogId id) {
    QuotaAccount account = quotas.findAccount(id.name());
    Replica metadataLog = account == null ? null : table.findReplica(id);
    if (account == null || (metadataLog != null && QuotaTable.isExistingLog(metadataLog))) {
      return null;
    }
    ExceededQuota quota = account.reserveLog(id.name(), nanoClock.getAsLong());
    if (quota == null) {
      return null;
    }
    account.recordRefusal();
    return Failure.ofUnavailable(
        "Quota is exceeded: logPrefix=\"%s\" %s"
            .formatted(quota.logPrefix(), quota.describeLimit()));
  }

  private void logHeapRefusal(String problem) {
    if (tryStartWarning(problem)) {
      LOGGER.warn(heap.describeLimit(problem));
    }
  }

  /**
   * Returns true once per {@code problem} and tombstone generation. Every waiting log repeats its
   * request, and a warning for each would delay the work that frees replicas.
   */
  private boolean tryStartWarning(String problem) {
    long generation = table.getTombstoneGeneration();
    Long previousGeneration = warnedGenerationsByProblem.put(problem, generation);
    return previousGeneration == null || previousGeneration != generation;
  }
}
