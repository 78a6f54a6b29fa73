package io.puffinwal.storage.engine;

import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.MeasurementPrecision;
import io.puffinwal.storage.index.Extent;

/**
 * Measures clipped root extents, and stores their real mean record size and lowest offset. Without
 * that, trimmed records that are larger than their neighbors would count as live and keep their
 * files. The next checkpoint makes a correction durable. Used only on the event loop.
 */
final class SizeCorrector {
  private static final int BATCH_EXTENT_COUNT = 32;
  private static final int MAX_BATCH_ENTRY_COUNT = 256;

  // At most 8 MB/s and 1,000 loads per second, from memory or the disk.
  private static final long NANOS_PER_BYTE = 125;
  private static final long NANOS_PER_LOAD = 1_000_000;

  /** Multiplies these rates while appends may wait for a correction. */
  private static final int NEARLY_FULL_RATE_FACTOR = 8;

  private final StoreContext context;
  private final SpacePolicy policy;
  private final ClippedExtentQueue queue;
  private final RangeMeasurer measurer;
  private boolean isRunning;
  private int pendingCount;
  private long delayNanos;

  SizeCorrector(StoreContext context, SpacePolicy policy) {
    this.policy = policy;
    this.context = context;
    queue = context.table().clippedExtents;
    measurer = new RangeMeasurer(context);
  }

  /** A checkpoint does not record which extents are clipped, so a start measures the candidates. */
  void addRecoveredLog(IndexedLog log) {
    ReplicaState state = log.getState();
    if (state.trimIndex() > 0) {
      queue.addFirstExtent(log);
    }
    // Only a takeover discards a tail, which is small compared with what a trim can discard.
    if (state.promisedEpoch() > log.getId().epoch() && log.getExtentCount() > 0) {
      queue.addRange(log, log.getStoredEndIndex() - 1, log.getStoredEndIndex(), 0);
    }
  }

  void startDueBatch() {
    if (!isRunning && !queue.isEmpty()) {
      isRunning = true;
      context.executeStep(this::startBatch);
    }
  }

  private void startBatch() {
    delayNanos = 0;
    for (int count = 0;
        count < MAX_BATCH_ENTRY_COUNT && pendingCount < BATCH_EXTENT_COUNT && !queue.isEmpty();
        count++) {
      ClippedExtentQueue.Extents next = queue.takeExtents();
      for (Extent extent : next.extents()) {
        pendingCount++;
        measurer.submitMeasurement(
            next.log(),
            extent.firstIndex(),
            extent.endIndex(),
            MeasurementPrecision.ROUNDED,
            measurement -> handleMeasurement(next.log(), measurement));
      }
    }
    if (pendingCount == 0) {
      finishBatch();
    }
  }

  private void handleMeasurement(IndexedLog log, RangeMeasurement measurement) {
    for (Extent measured : measurement.getRootExtents()) {
      boolean isApplied =
          measurement.findings.isEmpty()
              && measurement.getRootExtents().size() == 1
              && applyMeasurement(log, measured, measurement);
      // An unreadable extent is added again when it becomes readable.
      if (!isApplied && measurement.findings.listUnreadableExtents().isEmpty()) {
        queue.addRange(log, measured.firstIndex(), measured.endIndex(), measured.getRecordBytes());
      }
    }
    delayNanos +=
        Math.max(
            measurement.getLoadedBytes() * NANOS_PER_BYTE,
            measurement.getLoadCount() * NANOS_PER_LOAD);
    if (--pendingCount == 0) {
      boolean isNearlyFull = context.streams().getUsedBytes() >= policy.getNearlyFullBytes();
      context.scheduleStep(
          delayNanos / (isNearlyFull ? NEARLY_FULL_RATE_FACTOR : 1), this::finishBatch);
    }
  }

  /**
   * Returns false if the root no longer has {@code measured} or a part of it. A part has been added
   * to the queue again, and until then the measured mean is the better estimate.
   */
  private boolean applyMeasurement(IndexedLog log, Extent measured, RangeMeasurement measurement) {
    int position = log.findPosition(measured.firstIndex());
    if (position == log.getExtentCount()) {
      return true;
    }
    Extent current = log.getExtent(position);
    if (current.stream() != measured.stream()
        || current.offset() != measured.offset()
        || current.firstIndex() < measured.firstIndex()
        || current.endIndex() > measured.endIndex()) {
      return false;
    }
    Extent corrected =
        current.withMeanRecordBytes(
            (int) Math.ceilDiv(measurement.getRecordBytes(), measured.getRecordCount()));
    if (corrected.isNode() && measurement.getLowOffset() > corrected.getLowOffset()) {
      corrected = corrected.withLowOffset(measurement.getLowOffset());
    }
    context.table().correctExtent(log, position, corrected);
    return true;
  }

  private void finishBatch() {
    isRunning = false;
    startDueBatch();
  }
}
