package io.puffinwal.storage.engine;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/**
 * Reads every record and index node from the disk at a limited rate, so that damage is repaired
 * while other copies exist. Each cycle starts with a checkpoint, which rewrites all other data that
 * a restart depends on.
 *
 * <p>Each cycle starts at a random log and each log at a random record, so a node that restarts
 * more often than it completes a cycle still reaches every record.
 */
final class Scrubber {
  private static final int READ_BYTES = 960 << 10;

  // At most 71 MB/s, which is 6 TB a day, and 10,000 requests per second.
  private static final long NANOS_PER_BYTE = 14;
  private static final long NANOS_PER_DISK_REQUEST = 100_000;

  /** While one worker reads, the others wait, so a read's duration does not lower the rate. */
  private static final int WORKER_COUNT = 8;

  private final StoreContext context;
  private final ReadBatcher reads;
  private final Runnable requestCheckpoint;
  private Iterator<IndexedLog> logs = Collections.emptyIterator();

  /** The time at which the reads so far are within the rate limits. */
  private long scheduledNanos;

  private int workerCount;

  /** {@code reads} must bypass the cache. */
  Scrubber(StoreContext context, ReadBatcher reads, Runnable requestCheckpoint) {
    this.context = context;
    this.reads = reads;
    this.requestCheckpoint = requestCheckpoint;
  }

  void scheduleCycle() {
    logs = Collections.emptyIterator();
    context.scheduleStep(
        context.settings().scrubInterval().toNanos(),
        () -> {
          requestCheckpoint.run();
          List<IndexedLog> allLogs = context.table().listLogs();
          Collections.rotate(allLogs, context.loop().getRandom().nextInt());
          logs = allLogs.iterator();
          scheduledNanos = context.loop().getNanoTime();
          for (workerCount = 0; workerCount < WORKER_COUNT; workerCount++) {
            context.executeStep(this::scrubNextLog);
          }
        });
  }

  private void scrubNextLog() {
    if (logs.hasNext()) {
      IndexedLog log = logs.next();
      long endIndex = log.getStoredEndIndex();
      long startIndex = Math.min(log.findStoredIndex(0), endIndex);
      long splitIndex = context.loop().getRandom().nextLong(startIndex, endIndex + 1);
      scrubRange(
          log, splitIndex, endIndex, () -> scrubRange(log, 0, splitIndex, this::scrubNextLog));
    } else if (--workerCount == 0) {
      scheduleCycle();
    }
  }

  private void scrubRange(IndexedLog log, long startIndex, long endIndex, Runnable onComplete) {
    long storedIndex = log.findStoredIndex(startIndex);
    if (storedIndex >= endIndex) {
      context.executeStep(onComplete);
      return;
    }
    reads.submitRead(
        new ReadBatcher.Request(
            log,
            storedIndex,
            endIndex,
            READ_BYTES,
            (records, diskRequestCount) -> {
              long nextIndex = records.getEndIndex();
              context.scheduleStep(
                  chargeRead(records.getSizeBytes(), diskRequestCount),
                  () -> scrubRange(log, nextIndex, endIndex, onComplete));
            }));
  }

  /** Returns the delay of the worker's next read. */
  private long chargeRead(long sizeBytes, int diskRequestCount) {
    long nowNanos = context.loop().getNanoTime();
    long delayNanos =
        Math.max(0, scheduledNanos - nowNanos)
            + Math.max(sizeBytes * NANOS_PER_BYTE, diskRequestCount * NANOS_PER_DISK_REQUEST);
    scheduledNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}
