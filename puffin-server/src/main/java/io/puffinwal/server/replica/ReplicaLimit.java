package io.puffinwal.server.replica;

import static java.util.Objects.requireNonNull;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.HeapUsage.Level;
import io.puffinwal.server.session.SessionLimits;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Measures the heap of the replicas. As it grows, the {@link AdmissionPolicy} refuses in this
 * order:
 *
 * <ol>
 *   <li>at 3/4 of the limit, the first record of a segment whose log has many others on this node;
 *   <li>at the limit, that of a log with any other, and new logs;
 *   <li>at 9/8 of the limit and its takeover reserve, every new segment, and so takeovers.
 * </ol>
 *
 * <p>A group frees replicas only through its internal logs, so none of that applies to them. New
 * replicas of snapshot logs are refused from 37/32, and those of the other internal logs from
 * 75/64. A new snapshot log stays for good, so it is also refused once the replicas that do not
 * free themselves reach 17/16. Snapshots therefore leave takeovers half of the last eighth.
 *
 * <p>Cursors have a budget of their own, and only their excess counts as usage. From half of that
 * budget and 3/4 of the limit, it refuses new consumers. From the whole budget and 7/8, it refuses
 * a consumer's first cursor in a log. Held segments do not count for that, because only a cursor
 * releases them.
 *
 * <p>A writer that loses all its connections leaves a recovered segment (R29), so one restart of
 * the cluster can add half as many replicas again. These count as usage only beyond the heap that
 * the limits above leave free.
 *
 * <p>Truncations need no new replica, and a takeover without records leaves only a tombstone. The
 * last eighth therefore frees itself. To the protocol a refusal is a full node or a lost request.
 * Joins and repair copy only what a peer has admitted, so they stop only where the heap would be
 * exhausted: on a node with a smaller heap, or with the partitions of a failed node.
 */
public final class ReplicaLimit {
  /** The heap that a replica needs without its metadata entry. */
  public static final int HEAP_BYTES_PER_REPLICA = 768;

  /** A log that is truncated as it is written has fewer segments. */
  private static final int LONG_LOG_SEGMENT_COUNT = 16;

  /** The cursors' own budget, as a fraction of the limit and in addition to it. */
  private static final double CURSOR_BUDGET_RATIO = 1.0 / 2;

  /** Bounds the cursors that held segments admit. No new segment raises the usage this far. */
  private static final double MAX_CURSOR_USED_RATIO = 19.0 / 16;

  /** Recovered segments use only the heap above this usage. Joins keep 1/16 beyond takeovers. */
  private static final double RESERVED_RATIO = 19.0 / 16;

  /** Bounds the heap for recovered segments. What a small heap has above it is working memory. */
  private static final double MAX_RECOVERED_HEAP_RATIO = 3.0 / 2;

  /** Lets a relay complete a tail that a peer with a slightly lower usage has accepted. */
  private static final double RELAY_MARGIN_RATIO = 1.0 / 16;

  private static final double MAX_SEGMENT_RATIO = 9.0 / 8;
  private static final double MAX_SNAPSHOT_SEGMENT_RATIO = 37.0 / 32;
  private static final double MAX_GROUP_SEGMENT_RATIO = 75.0 / 64;
  private static final double MAX_SNAPSHOT_LOG_RATIO = 17.0 / 16;

  private final ReplicaTable table;
  private final long maxReplicaCount;
  private final SessionLimits limits;
  private final double takeoverLimitRatio;
  private final long cursorBudgetBytes;
  private final Map<LogName, Integer> segmentCountsByName = new HashMap<>();

  /** The segments that have promised a recovery epoch, until their tombstones expire. */
  private final Set<QuorumLogId> recoveredIds = new ObjectOpenHashSet<>();

  /** The empty segments whose first record was refused. */
  private final Set<QuorumLogId> refusedIds = new ObjectOpenHashSet<>();

  private long entryBytes;
  private long cursorBytes;
  private long heldSegmentCount;
  private long tombstoneCount;

  ReplicaLimit(ReplicaTable table, SessionLimits limits) {
    this.limits = limits;
    this.table = table;
    maxReplicaCount = limits.maxReplicaCount();
    takeoverLimitRatio = 1 + (double) limits.takeoverReserveCount() / maxReplicaCount;
    cursorBudgetBytes = (long) (CURSOR_BUDGET_RATIO * maxReplicaCount * HEAP_BYTES_PER_REPLICA);
  }

  void recordTransition(QuorumLogId id, ReplicaState previous, ReplicaState state) {
    entryBytes += state.entry().length - previous.entry().length;
    cursorBytes += state.cursors().getSizeBytes() - previous.cursors().getSizeBytes();
    tombstoneCount += (state.isDeleted() ? 1 : 0) - (previous.isDeleted() ? 1 : 0);
    int change = countSegment(id, state) - countSegment(id, previous);
    if (change != 0 && segmentCountsByName.merge(id.name(), change, Integer::sum) == 0) {
      segmentCountsByName.remove(id.name());
    }
    if (isRecovered(id, state) && !isRecovered(id, previous)) {
      // The id of a request would be a second copy on the heap.
      recoveredIds.add(requireNonNull(table.findReplica(id)).getId());
    } else if (state.promisedEpoch() == 0 && !state.isDeleted()) {
      recoveredIds.remove(id);
    }
    if (!refusedIds.isEmpty() && !isEmptySegment(id, state)) {
      refusedIds.remove(id);
    }
  }

  void recordFirstRecordRefusal(Replica segment) {
    if (!segment.isRemoved() && isEmptySegment(segment.getId(), segment.getState())) {
      refusedIds.add(segment.getId());
    }
  }

  private static boolean isEmptySegment(QuorumLogId id, ReplicaState state) {
    return countSegment(id, state) > 0 && state.position().end() == 0;
  }

  private static boolean isRecovered(QuorumLogId id, ReplicaState state) {
    return RecoveryEpochs.isRecoveryEpoch(state.promisedEpoch())
        && state.promisedEpoch() > id.epoch()
        && !id.isMetadataLog();
  }

  private static int countSegment(QuorumLogId id, ReplicaState state) {
    boolean isSegment = !id.isMetadataLog() && !id.isArchive();
    return isSegment && state.promisedEpoch() > 0 && !state.isDeleted() ? 1 : 0;
  }

  public long getMaxReplicaCount() {
    return maxReplicaCount;
  }

  /** Returns the heap that the sources' states of all joins may use together. */
  public long getMaxJoinBytes() {
    return limits.maxJoinBytes();
  }

  /** Returns the usage that refusals depend on, as a fraction of the limit. */
  public double getUsedRatio() {
    double heapBytes =
        Math.min(
            (double) limits.maxReplicaBytes(),
            MAX_RECOVERED_HEAP_RATIO * maxReplicaCount * HEAP_BYTES_PER_REPLICA);
    double spareCount =
        (heapBytes - Math.min(cursorBytes, cursorBudgetBytes)) / HEAP_BYTES_PER_REPLICA
            - RESERVED_RATIO * maxReplicaCount;
    return getTotalRatio() - Math.clamp(spareCount, 0, recoveredIds.size()) / maxReplicaCount;
  }

  /** Returns the replicas, tombstones, entries and excess cursors as a fraction of the limit. */
  private double getTotalRatio() {
    long stateBytes = entryBytes + Math.max(0, cursorBytes - cursorBudgetBytes);
    return (double) (table.getReplicaCount() + stateBytes / HEAP_BYTES_PER_REPLICA)
        / maxReplicaCount;
  }

  /** Sets the number of segments that this node stores only for consumers. */
  public void setHeldSegmentCount(long segmentCount) {
    heldSegmentCount = segmentCount;
  }

  public boolean hasCursors() {
    return cursorBytes > 0;
  }

  boolean refusesConsumers() {
    return cursorBytes >= cursorBudgetBytes / 2 && getUsedRatio() >= 3.0 / 4;
  }

  boolean refusesCursors() {
    return cursorBytes >= cursorBudgetBytes
        && (getUsedRatio() >= 7.0 / 8 + (double) heldSegmentCount / maxReplicaCount
            || exceedsReserves(MAX_CURSOR_USED_RATIO));
  }

  boolean refusesCopies() {
    return (long) table.getReplicaCount() * HEAP_BYTES_PER_REPLICA + entryBytes + cursorBytes
        >= limits.maxReplicaBytes();
  }

  boolean refusesLog(LogName name) {
    if (!name.isInternal()) {
      return isAtLimit();
    }
    double temporaryRatio = (double) (tombstoneCount + refusedIds.size()) / maxReplicaCount;
    return refusesSegment(name)
        || (name.isSnapshotLog() && getUsedRatio() - temporaryRatio >= MAX_SNAPSHOT_LOG_RATIO);
  }

  private boolean isAtLimit() {
    return getUsedRatio() >= 1;
  }

  boolean refusesSegment(LogName name) {
    if (!name.isInternal()) {
      return refusesSegments();
    }
    return exceedsReserves(
        name.isSnapshotLog() ? MAX_SNAPSHOT_SEGMENT_RATIO : MAX_GROUP_SEGMENT_RATIO);
  }

  /** Returns true if only internal logs may get a new segment. */
  boolean refusesSegments() {
    return exceedsReserves(MAX_SEGMENT_RATIO);
  }

  /** The takeover reserve and the recovered segments use the same heap, so they do not add up. */
  private boolean exceedsReserves(double usedRatio) {
    return getUsedRatio() >= usedRatio && getTotalRatio() >= usedRatio * takeoverLimitRatio;
  }

  /** Returns what this node refuses because of its own usage. */
  public Level getLevel() {
    return refusesSegments() ? Level.ABOVE_LIMIT : getRecordLevel(0);
  }

  /** Returns true if the expiry of tombstones may end refusals. */
  public boolean hasBlockingTombstones() {
    return tombstoneCount > 0 && isAtLimit();
  }

  /** Like {@link #refusesRecords}, for a relay for which a reader waits. */
  boolean refusesRelayedRecords(QuorumLogId id, ReplicaState state) {
    return refusesRecords(id, state, getRecordLevel(RELAY_MARGIN_RATIO));
  }

  private Level getRecordLevel(double marginRatio) {
    double usedRatio = getUsedRatio() - marginRatio;
    if (usedRatio >= 1) {
      return Level.AT_LIMIT;
    }
    return usedRatio >= 3.0 / 4 ? Level.HIGH : Level.LOW;
  }

  /** Returns true if the segment {@code id} must stay empty at {@code level}. */
  boolean refusesRecords(QuorumLogId id, ReplicaState state, Level level) {
    if (level == Level.LOW || state.position().end() > 0 || id.name().isInternal()) {
      return false;
    }
    int otherCount = segmentCountsByName.getOrDefault(id.name(), 0) - countSegment(id, state);
    return otherCount >= (level == Level.HIGH ? LONG_LOG_SEGMENT_COUNT : 1);
  }

  String describeLimit(String problem) {
    return "%s for the node's heap: replicaCount=%d entryBytes=%d cursorBytes=%d limit=%d. Truncate or delete logs, drop abandoned consumers, or raise -Xmx."
        .formatted(problem, table.getReplicaCount(), entryBytes, cursorBytes, maxReplicaCount);
  }
}
