package io.puffinwal.server.report;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sums the stored records of each partition, in repeated passes. Not thread-safe. */
final class PartitionSizeScanner {
  private static final int MAX_REPLICAS_PER_CALL = 500;
  private static final int MAX_REPLICAS_PER_STEP = 8;

  private final EventLoop loop;
  private final List<Partition> partitions;
  private final List<NodeReport.PartitionSize> pendingSizes = new ArrayList<>();
  private List<NodeReport.PartitionSize> sizes = List.of();
  private int partitionIndex;
  private @Nullable QuorumLogId lastId;
  private long partitionBytes;
  private int remainingReplicaCount;
  private boolean isScanning;

  PartitionSizeScanner(EventLoop loop, List<Partition> partitions) {
    this.loop = loop;
    this.partitions = partitions;
  }

  /** Returns {@link NodeReport#partitionSizes} as of the last complete pass. */
  List<NodeReport.PartitionSize> getSizes() {
    return sizes;
  }

  /** Continues the current pass in time slices, or starts the next. Reads no disk. */
  void scanReplicas() {
    if (!isScanning) {
      isScanning = true;
      remainingReplicaCount = MAX_REPLICAS_PER_CALL;
      loop.runInSlices(
          SchedulingGroup.MAINTENANCE, this::scanNextReplicas, () -> isScanning = false);
    }
  }

  /** Returns false at the end of the pass, or of this call's replicas. */
  private boolean scanNextReplicas() {
    int replicaCount = 0;
    for (Replica replica : partitions.get(partitionIndex).getReplicasAfter(lastId)) {
      if (remainingReplicaCount == 0 || replicaCount++ == MAX_REPLICAS_PER_STEP) {
        return remainingReplicaCount > 0;
      }
      remainingReplicaCount--;
      lastId = replica.getId();
      partitionBytes += replica.getLog().getRetainedBytes();
    }
    if (partitionBytes > 0 || partitionIndex == 0) {
      pendingSizes.add(new NodeReport.PartitionSize(partitionIndex, partitionBytes));
    }
    lastId = null;
    partitionBytes = 0;
    partitionIndex = (partitionIndex + 1) % partitions.size();
    if (partitionIndex == 0) {
      sizes = List.copyOf(pendingSizes);
      pendingSizes.clear();
    }
    return partitionIndex > 0;
  }
}
