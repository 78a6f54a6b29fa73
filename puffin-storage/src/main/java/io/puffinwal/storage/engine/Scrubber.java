package io.puffinwal.storage.engine;

import io.puffinwal.protocol.RecordBatch;
import java.util.Collections;
import java.util.Iterator;

/**
 * Reads every record and index node from the disk at a limited rate, so that damage is repaired
 * while other copies exist. Each cycle starts with a checkpoint, which rewrites all other data that
 * a restart depends on.
 */
final class Scrubber {
  private static final int READ_BYTES = 256 << 10;
  private static final int STEP_LOG_COUNT = 256;

  // At most 32 MB/s or 2,000 requests per second.
  private static final long NANOS_PER_BYTE = 32;
  private static final long NANOS_PER_DISK_READ = 500_000;

  private final StoreContext context;
  private final ExtentLoader loader;
  private final Runnable requestCheckpoint;
  private Iterator<IndexedLog> logs = Collections.emptyIterator();

  /** {@code loader} must bypass the cache. */
  Scrubber(StoreContext context, ExtentLoader loader, Runnable requestCheckpoint) {
    this.context = context;
    this.loader = loader;
    this.requestCheckpoint = requestCheckpoint;
  }

  void scheduleCycle() {
    logs = Collections.emptyIterator();
    context.scheduleStep(
        context.settings().scrubInterval().toNanos(),
        () -> {
          requestCheckpoint.run();
          logs = context.table().listLogs().iterator();
          scrubNextLog();
        });
  }

  private void scrubNextLog() {
    for (int count = 0; count < STEP_LOG_COUNT; count++) {
      if (!logs.hasNext()) {
        scheduleCycle();
        return;
      }
      IndexedLog log = logs.next();
      if (log.getExtentCount() > 0) {
        scrubRange(log, 0, log.getState().position().end());
        return;
      }
    }
    context.scheduleStep(StoreContext.STEP_DELAY_NANOS, this::scrubNextLog);
  }

  private void scrubRange(IndexedLog log, long startIndex, long endIndex) {
    long storedIndex = log.findStoredIndex(startIndex);
    if (storedIndex >= endIndex) {
      scrubNextLog();
      return;
    }
    long initialReadCount = loader.getDiskReadCount();
    new RecordRead(
            loader,
            context.damageHandler(),
            log,
            storedIndex,
            endIndex,
            READ_BYTES,
            records -> scheduleNextRead(log, records, endIndex, initialReadCount))
        .startRound();
  }

  private void scheduleNextRead(
      IndexedLog log, RecordBatch records, long endIndex, long initialReadCount) {
    long nextIndex = records.getEndIndex();
    context.scheduleStep(
        records.getSizeBytes() * NANOS_PER_BYTE
            + (loader.getDiskReadCount() - initialReadCount) * NANOS_PER_DISK_READ,
        () -> scrubRange(log, nextIndex, endIndex));
  }
}
