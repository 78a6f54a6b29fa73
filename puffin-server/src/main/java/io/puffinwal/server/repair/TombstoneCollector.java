package io.puffinwal.server.repair;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.TombstoneStamps;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.TombstoneGenerations;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaTable;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * R15: forgets a tombstone once this node refuses every request of a client that could still take
 * the segment for current. See {@link TombstoneGenerations}. Stamps are stored and joins copy them,
 * so a restart does not postpone the expiry.
 */
final class TombstoneCollector {
  /** Tombstones that were stored before anti-entropy round {@link #round}. */
  private static final class Batch {
    final ArrayDeque<Replica> tombstones = new ArrayDeque<>();
    long round;

    void addTombstone(Replica tombstone, long tombstoneRound) {
      tombstones.add(tombstone);
      round = Math.max(round, tombstoneRound);
    }
  }

  /** Tombstones that were taken from the table at this node's {@code tombstoneGeneration}. */
  private record Arrivals(long tombstoneGeneration, long round, ArrayDeque<Replica> tombstones) {}

  private final NodeContext context;
  private final ReplicaTable table;
  private final AntiEntropy antiEntropy;
  private final VoterRequests voterRequests;
  private final ArrayDeque<Arrivals> unstampedArrivals = new ArrayDeque<>();
  private final NavigableMap<Long, Batch> batchesByStamp = new TreeMap<>();

  /** Per partition, the {@link Arrivals#tombstoneGeneration} that its last query has covered. */
  private final Map<Integer, Long> queriedGenerations = new HashMap<>();

  /** Per partition with a running query, the tombstones that wait for it. */
  private final Map<Integer, ArrayDeque<Arrivals>> waitingArrivals = new HashMap<>();

  /** Expired tombstones that wait for the voters of their partition. */
  private final Map<Partition, Batch> postponedBatches = new LinkedHashMap<>();

  /** Postponed batches whose partition has become synchronized. */
  private final ArrayDeque<Batch> resumedBatches = new ArrayDeque<>();

  private boolean isRemovalScheduled;
  private long lastStampedTombstoneGeneration = -1;

  /** A tombstone generation that the metadata store itself has reached, not only a peer. */
  private long verifiedTombstoneGeneration;

  TombstoneCollector(NodeContext context, AntiEntropy antiEntropy, VoterRequests voterRequests) {
    this.context = context;
    this.antiEntropy = antiEntropy;
    this.voterRequests = voterRequests;
    table = context.table();
  }

  /**
   * Once per tombstone generation, bounds the tombstone generation of the deletions so far. The
   * tombstone generation that this node knows may lag, so the bound comes from a read of the
   * metadata store that starts after the tombstones arrived, and from the voters, because the store
   * may be a restored backup. A stored or copied stamp counts only after that read too, which does
   * not complete while the store has lost this node's state.
   */
  void stampTombstones() {
    long tombstoneGeneration = context.cluster().getState().tombstoneGeneration();
    if (tombstoneGeneration == lastStampedTombstoneGeneration) {
      return;
    }
    lastStampedTombstoneGeneration = tombstoneGeneration;
    ArrayDeque<Replica> tombstones = new ArrayDeque<>(table.takeNewTombstones());
    long round = antiEntropy.getNextRound();
    context
        .cluster()
        .refresh(
            () -> {
              verifiedTombstoneGeneration = tombstoneGeneration;
              if (!tombstones.isEmpty()) {
                unstampedArrivals.add(new Arrivals(tombstoneGeneration, round, tombstones));
              }
            });
  }

  /** Called periodically. */
  void removeExpiredTombstones() {
    postponedBatches
        .entrySet()
        .removeIf(
            entry ->
                mayRemove(entry.getKey(), entry.getValue().round)
                    && resumedBatches.add(entry.getValue()));
    scheduleSteps();
  }

  private void scheduleSteps() {
    if (!isRemovalScheduled && (!unstampedArrivals.isEmpty() || findExpiredBatch() != null)) {
      isRemovalScheduled = true;
      context.loop().executeInGroup(SchedulingGroup.MAINTENANCE, this::runSteps);
    }
  }

  private void runSteps() {
    isRemovalScheduled = false;
    do {
      Batch batch = findExpiredBatch();
      if (!unstampedArrivals.isEmpty()) {
        stampNextTombstone(unstampedArrivals.getFirst());
      } else if (batch != null) {
        removeNextTombstone(batch);
      } else {
        return;
      }
    } while (!context.loop().shouldYield());
    scheduleSteps();
  }

  private void stampNextTombstone(Arrivals arrivals) {
    Replica tombstone = arrivals.tombstones.removeFirst();
    if (arrivals.tombstones.isEmpty()) {
      unstampedArrivals.removeFirst();
    }
    if (tombstone.isRemoved()) {
      return;
    }
    long knownGeneration = table.getTombstoneGeneration();
    OptionalLong storedStamp = TombstoneStamps.findStamp(tombstone.getState(), knownGeneration);
    if (storedStamp.isEmpty()) {
      // The segment's partition and that of its metadata log confirm leases.
      ClusterState state = context.cluster().getState();
      QuorumLogId id = tombstone.getId();
      if (deferUntilQueried(id.partition(), tombstone, arrivals)
          || deferUntilQueried(
              state.getMetadataLogId(id.name()).partition(), tombstone, arrivals)) {
        return;
      }
      // A restart can lose a peer's generation, and its code could then be decoded as a lower one.
      if (knownGeneration == state.tombstoneGeneration()) {
        table.storeStamp(tombstone, knownGeneration);
      }
    }
    batchesByStamp
        .computeIfAbsent(storedStamp.orElse(knownGeneration), _ -> new Batch())
        .addTombstone(tombstone, arrivals.round);
  }

  /**
   * Returns false if a query of {@code partition} has started after {@code arrivals} and completed.
   * Otherwise returns true, and queues {@code tombstone} again after the next completion.
   */
  private boolean deferUntilQueried(int partition, Replica tombstone, Arrivals arrivals) {
    if (queriedGenerations.getOrDefault(partition, -1L) >= arrivals.tombstoneGeneration) {
      return false;
    }
    ArrayDeque<Arrivals> waiting =
        waitingArrivals.computeIfAbsent(partition, _ -> new ArrayDeque<>());
    boolean isQueryRunning = !waiting.isEmpty();
    if (!isQueryRunning || waiting.getLast().tombstoneGeneration != arrivals.tombstoneGeneration) {
      waiting.add(new Arrivals(arrivals.tombstoneGeneration, arrivals.round, new ArrayDeque<>()));
    }
    waiting.getLast().tombstones.add(tombstone);
    if (!isQueryRunning) {
      long startGeneration = lastStampedTombstoneGeneration;
      Runnable onComplete =
          () -> {
            queriedGenerations.put(partition, startGeneration);
            waitingArrivals.remove(partition);
            unstampedArrivals.addAll(waiting);
            scheduleSteps();
          };
      new TombstoneGenerationQuery(
              context, voterRequests, partition, tombstone.getId().name(), onComplete)
          .sendRequests();
    }
    return true;
  }

  private @Nullable Batch findExpiredBatch() {
    if (!resumedBatches.isEmpty()) {
      return resumedBatches.getFirst();
    }
    Map.Entry<Long, Batch> oldest = batchesByStamp.firstEntry();
    return oldest != null && isExpired(oldest.getKey()) ? oldest.getValue() : null;
  }

  /**
   * A rebuild sets the tombstone generation to its version, which bounds the leases of every
   * history that it has merged. It replaces any earlier stamp, which may come from a restored
   * store. A rebuild of 0.3.0 sets a lower generation, but one that has expired all leases.
   */
  private boolean isExpired(long stamp) {
    long rebuiltVersion = context.cluster().getRebuiltVersion();
    boolean isRebuildReached = rebuiltVersion <= verifiedTombstoneGeneration;
    return TombstoneGenerations.isExpired(
        isRebuildReached ? Math.max(stamp, rebuiltVersion) : stamp, verifiedTombstoneGeneration);
  }

  private void removeNextTombstone(Batch batch) {
    Replica tombstone = batch.tombstones.removeFirst();
    if (batch.tombstones.isEmpty() && resumedBatches.pollFirst() == null) {
      batchesByStamp.pollFirstEntry();
    }
    if (tombstone.isRemoved()) {
      return;
    }
    if (mayRemove(tombstone.getPartition(), batch.round)) {
      table.remove(tombstone);
    } else {
      postponedBatches
          .computeIfAbsent(tombstone.getPartition(), _ -> new Batch())
          .addTombstone(tombstone, batch.round);
    }
  }

  /**
   * Waiting for the voters is not needed for safety; it keeps them from leaking the segment, or
   * from recreating it here. If a removed voter brings it back, it is an orphan. A node whose joins
   * wait for heap does not vote, so it does not wait.
   */
  private boolean mayRemove(Partition partition, long round) {
    return antiEntropy.areVotersSynchronized(partition, round)
        || (partition.isJoinTarget() && !table.getAdmissionPolicy().admitsCopy());
  }
}
