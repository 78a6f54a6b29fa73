package io.puffinwal.server.repair;

import io.puffinwal.protocol.cluster.TombstoneGenerations;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Replica;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/**
 * R15: forgets a tombstone once this node refuses every request of a client that could still take
 * the segment for current. See {@link TombstoneGenerations}.
 */
final class TombstoneCollector {
  /**
   * Tombstones whose deletion was committed in {@code tombstoneGeneration} or earlier, and that
   * were stored before anti-entropy round {@code round}.
   */
  private record Batch(long tombstoneGeneration, long round, ArrayDeque<Replica> tombstones) {}

  private final NodeContext context;
  private final AntiEntropy antiEntropy;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final Map<Long, ArrayDeque<Replica>> postponedTombstonesByRound = new TreeMap<>();
  private boolean isRemovalScheduled;
  private long lastStampedTombstoneGeneration = -1;

  /**
   * A tombstone generation that the metadata store itself has reached. A stamp from a restored
   * store is too low, so a later generation that is known only from peers must not expire it.
   */
  private long verifiedTombstoneGeneration;

  TombstoneCollector(NodeContext context, AntiEntropy antiEntropy) {
    this.context = context;
    this.antiEntropy = antiEntropy;
  }

  /**
   * Once per tombstone generation, bounds the tombstone generation of the deletions so far. The
   * tombstone generation that this node knows may lag, so the bound comes from a read of the
   * metadata store that starts after the tombstones arrived.
   */
  void stampTombstones() {
    long tombstoneGeneration = context.cluster().getState().tombstoneGeneration();
    if (tombstoneGeneration == lastStampedTombstoneGeneration) {
      return;
    }
    lastStampedTombstoneGeneration = tombstoneGeneration;
    postponedTombstonesByRound.forEach(
        (round, postponed) -> batches.addFirst(new Batch(Long.MIN_VALUE, round, postponed)));
    postponedTombstonesByRound.clear();
    ArrayDeque<Replica> tombstones = new ArrayDeque<>(context.table().takeNewTombstones());
    long round = antiEntropy.getNextRound();
    context
        .cluster()
        .refresh(
            () -> {
              verifiedTombstoneGeneration = tombstoneGeneration;
              if (!tombstones.isEmpty()) {
                batches.add(
                    new Batch(
                        context.cluster().getState().tombstoneGeneration(), round, tombstones));
              }
            });
  }

  void removeExpiredTombstones() {
    if (!batches.isEmpty() && !isRemovalScheduled) {
      isRemovalScheduled = true;
      context.loop().executeInGroup(SchedulingGroup.MAINTENANCE, this::removeNextTombstones);
    }
  }

  private void removeNextTombstones() {
    isRemovalScheduled = false;

    do {
      Batch batch = batches.peekFirst();
      if (batch == null
          || !TombstoneGenerations.isExpired(
              batch.tombstoneGeneration, verifiedTombstoneGeneration)) {
        return;
      }
      Replica tombstone = batch.tombstones.pollFirst();
      if (tombstone == null) {
        batches.removeFirst();
      } else if (!tombstone.isRemoved()) {
        // Waiting for the voters is not needed for safety; it keeps them from leaking the segment,
        // or from recreating it here. If a removed voter brings it back, it is an orphan.
        if (antiEntropy.areVotersSynchronized(tombstone.getPartition(), batch.round)) {
          context.table().remove(tombstone);
        } else {
          postponedTombstonesByRound
              .computeIfAbsent(batch.round, _ -> new ArrayDeque<>())
              .add(tombstone);
        }
      }
    } while (!context.loop().shouldYield());
    removeExpiredTombstones();
  }
}
