package io.puffinwal.server.replica;

import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * Visits partitions in time slices, so that a change of all of them does not stall the appends. The
 * visitor sees a partition's state at the time of the visit. Not thread-safe.
 */
public final class PartitionScanner {
  private final EventLoop loop;
  private final IntConsumer visitor;
  private final Runnable onComplete;
  private final BitSet queuedPartitions = new BitSet();
  private int nextPartition;
  private boolean isScheduled;

  /** {@code onComplete} runs in a time slice whenever no partition is left. */
  public PartitionScanner(EventLoop loop, IntConsumer visitor, Runnable onComplete) {
    this.loop = loop;
    this.visitor = visitor;
    this.onComplete = onComplete;
  }

  /**
   * Visits {@code partitions} in later tasks, once each, unless they are added again after that.
   */
  public void addPartitions(BitSet partitions) {
    queuedPartitions.or(partitions);
    if (!isScheduled && !queuedPartitions.isEmpty()) {
      isScheduled = true;
      loop.executeInGroup(SchedulingGroup.RECOVERY, this::visitPartitions);
    }
  }

  /** Returns true if {@code partition} awaits a visit. */
  public boolean isQueued(int partition) {
    return queuedPartitions.get(partition);
  }

  /** Continues after the last visit, so frequent additions do not starve the high indexes. */
  private void visitPartitions() {
    do {
      int partition = findNextPartition(queuedPartitions, nextPartition);
      queuedPartitions.clear(partition);
      nextPartition = partition + 1;
      visitor.accept(partition);
    } while (!queuedPartitions.isEmpty() && !loop.shouldYield());
    if (queuedPartitions.isEmpty()) {
      isScheduled = false;
      onComplete.run();
    } else {
      loop.executeInGroup(SchedulingGroup.RECOVERY, this::visitPartitions);
    }
  }

  /** Returns the first of {@code partitions} from {@code startIndex} on, cyclically, or -1. */
  public static int findNextPartition(BitSet partitions, int startIndex) {
    int partition = partitions.nextSetBit(startIndex);
    return partition >= 0 ? partition : partitions.nextSetBit(0);
  }
}
