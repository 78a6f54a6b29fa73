package io.puffinwal.server.hold;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.DroppedCursors;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Removes the cursors of dropped consumers from this node's metadata logs, which frees their share
 * of the replica limit. Anti-entropy removes those that a peer still sends. Not thread-safe.
 */
final class CursorCollector {
  private static final Duration PASS_DELAY = Duration.ofSeconds(2);
  private static final Duration STEP_DELAY = Duration.ofMillis(10);
  private static final int MAX_STEP_REPLICA_COUNT = 128;

  private final NodeContext context;

  /** The registry lists only the latest drops, which may change faster than a pass ends. */
  private final Set<Long> droppedIds = new HashSet<>();

  private long lastDroppedId;
  private boolean isRunning;
  private boolean isPassRequired;

  CursorCollector(NodeContext context) {
    this.context = context;
  }

  void start() {
    context
        .cluster()
        .addListener(
            state -> {
              if (state.consumers().getLastDroppedId() != lastDroppedId) {
                lastDroppedId = state.consumers().getLastDroppedId();
                requestPass();
              }
            });
  }

  void requestPass() {
    droppedIds.addAll(context.cluster().getState().consumers().droppedIds());
    isPassRequired = true;
    if (!isRunning) {
      schedulePass();
    }
  }

  private void schedulePass() {
    isRunning = isPassRequired && !droppedIds.isEmpty() && context.table().getLimit().hasCursors();
    isPassRequired = false;
    if (isRunning) {
      scheduleStep(PASS_DELAY, 0, null);
    } else {
      droppedIds.clear();
    }
  }

  private void scheduleStep(Duration delay, int partitionIndex, @Nullable QuorumLogId afterId) {
    context
        .loop()
        .schedule(
            delay.toNanos(),
            () ->
                context
                    .loop()
                    .executeInGroup(
                        SchedulingGroup.MAINTENANCE, () -> visitReplicas(partitionIndex, afterId)));
  }

  private void visitReplicas(int startPartitionIndex, @Nullable QuorumLogId afterId) {
    List<Partition> partitions = context.table().getPartitions();
    var droppedCursors = new DroppedCursors(context.cluster().getState(), droppedIds);
    int visitCount = 0;
    for (int index = startPartitionIndex; index < partitions.size(); index++) {
      for (Replica replica :
          partitions.get(index).getReplicasAfter(index == startPartitionIndex ? afterId : null)) {
        removeCursors(replica, droppedCursors);
        if (++visitCount == MAX_STEP_REPLICA_COUNT) {
          scheduleStep(STEP_DELAY, index, replica.getId());
          return;
        }
      }
    }
    schedulePass();
  }

  /** A full node keeps its reserve for truncations and takeovers. */
  private void removeCursors(Replica replica, DroppedCursors droppedCursors) {
    ReplicaState state = replica.getState();
    if (replica.getPartition().isServing()
        && context.table().getAdmissionPolicy().admitsCleanup()) {
      context.table().update(replica, droppedCursors::removeFrom);
    } else if (replica.getPartition().isVoter() || replica.getPartition().isJoinTarget()) {
      isPassRequired |= !droppedCursors.removeFrom(state).equals(state);
    }
  }
}
