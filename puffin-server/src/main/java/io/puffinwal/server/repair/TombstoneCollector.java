package io.puffinwal.server.repair;

import io.puffinwal.protocol.cluster.TombstoneGenerations;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * R15: forgets a tombstone once this node refuses every request of a client that could still take
 * the segment for current. See {@link TombstoneGenerations}.
 */
final class TombstoneCollector {
  private static final int MAX_REMOVALS_PER_CALL = 1024;

  /** Tombstones whose deletion was committed in {@code tombstoneGeneration} or earlier. */
  private record Batch(long tombstoneGeneration, ArrayDeque<Replica> tombstones) {}

  private final NodeContext context;
  private final Predicate<Partition> isSynchronized;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private List<Replica> postponedTombstones = new ArrayList<>();
  private long lastStampedTombstoneGeneration = -1;

  TombstoneCollector(NodeContext context, Predicate<Partition> isSynchronized) {
    this.context = context;
    this.isSynchronized = isSynchronized;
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
    if (!postponedTombstones.isEmpty()) {
      batches.addFirst(new Batch(Long.MIN_VALUE, new ArrayDeque<>(postponedTombstones)));
      postponedTombstones = new ArrayList<>();
    }
    ArrayDeque<Replica> tombstones = new ArrayDeque<>(context.table().takeNewTombstones());
    if (!tombstones.isEmpty()) {
      context
          .cluster()
          .refresh(
              () ->
                  batches.add(
                      new Batch(context.cluster().getState().tombstoneGeneration(), tombstones)));
    }
  }

  void removeExpiredTombstones() {
    long tombstoneGeneration = context.table().getTombstoneGeneration();
    for (int count = 0; count < MAX_REMOVALS_PER_CALL; count++) {
      Batch batch = batches.peekFirst();
      if (batch == null
          || !TombstoneGenerations.isExpired(batch.tombstoneGeneration, tombstoneGeneration)) {
        return;
      }
      Replica tombstone = batch.tombstones.pollFirst();
      if (tombstone == null) {
        batches.removeFirst();
      } else if (!tombstone.isRemoved()) {
        // Waiting for the peers is not needed for safety; it keeps them from leaking the segment,
        // or from recreating it here. A tombstone is sent to them when it leaves the changed list.
        if (!tombstone.isListedAsChanged() && isSynchronized.test(tombstone.getPartition())) {
          context.table().remove(tombstone);
        } else {
          postponedTombstones.add(tombstone);
        }
      }
    }
  }
}
