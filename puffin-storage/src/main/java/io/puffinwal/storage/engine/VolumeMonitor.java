package io.puffinwal.storage.engine;

import io.puffinwal.protocol.text.Units;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.stream.FilePool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the capacity within what the file system can hold, so that the store refuses appends before
 * another program's files make it use its reserve.
 */
final class VolumeMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(VolumeMonitor.class);
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;

  private final StoreContext context;
  private final Disk disk;
  private final SpacePolicy policy;
  private final FilePool pool;
  private boolean isCapacityReduced;

  /** Makes the first measurement. Blocks. */
  VolumeMonitor(StoreContext context, Disk disk, SpacePolicy policy) {
    this.context = context;
    this.disk = disk;
    this.policy = policy;
    pool = context.streams().pool();
    updateCapacity(disk.getUsableBytes(), pool.getAllocatedBytes());
  }

  /** Applies the capacity to the file pool, now and after each further measurement. */
  void applyLimits() {
    pool.setLimits(policy.getPoolLimitBytes(), policy.getReserveBytes());
    context.scheduleStep(CHECK_INTERVAL_NANOS, this::measureVolume);
  }

  private void measureVolume() {
    long allocatedBytes = pool.getAllocatedBytes();
    context
        .tasks()
        .runTask(
            disk::getUsableBytes,
            usableBytes -> {
              updateCapacity(usableBytes, Math.min(allocatedBytes, pool.getAllocatedBytes()));
              applyLimits();
            });
  }

  private void updateCapacity(long usableBytes, long allocatedBytes) {
    policy.setUsableBytes(usableBytes, allocatedBytes);
    boolean wasReduced = isCapacityReduced;
    isCapacityReduced = policy.getCapacityBytes() < context.settings().capacityBytes();
    if (isCapacityReduced && !wasReduced) {
      LOGGER.warn(
          "File system has too little free space for capacity={}. Using capacity={} until that changes.",
          Units.formatByteSize(context.settings().capacityBytes()),
          Units.formatByteSize(policy.getCapacityBytes()));
    }
  }
}
