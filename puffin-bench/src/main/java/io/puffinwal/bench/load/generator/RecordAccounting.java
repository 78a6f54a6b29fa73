package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.Latency;
import io.puffinwal.bench.load.result.MeasurementBuffer;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Gives each scheduled record of one class exactly one latency: its measured latency if it is
 * acknowledged or fenced, and infinity otherwise. Confined to one generator thread.
 */
final class RecordAccounting {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final Latency latency;
  private final MeasurementBuffer buffer;
  private final Long2IntOpenHashMap pendingCountsBySecond = new Long2IntOpenHashMap();

  RecordAccounting(Latency latency, MeasurementBuffer buffer) {
    this.latency = latency;
    this.buffer = buffer;
  }

  void recordScheduled(long scheduledNanos) {
    addPending(scheduledNanos, 1);
  }

  void recordAcknowledged(long scheduledNanos, long ackedNanos, int byteCount) {
    addPending(scheduledNanos, -1);
    buffer.recordAcknowledgement(latency, scheduledNanos, ackedNanos, byteCount);
  }

  /** A planned takeover is no failure, but the wait until the writer learned of it counts. */
  void recordFenced(long scheduledNanos, long fencedNanos) {
    addPending(scheduledNanos, -1);
    buffer.recordLatency(latency, scheduledNanos, fencedNanos);
    buffer.addCount(Counter.FENCED_RECORDS, scheduledNanos, 1);
  }

  /** The caller counts the cause. */
  void recordFailed(long scheduledNanos) {
    addPending(scheduledNanos, -1);
    buffer.recordInfiniteLatency(latency, scheduledNanos, 1);
  }

  void recordFailed(long scheduledNanos, Counter cause) {
    recordFailed(scheduledNanos);
    buffer.addCount(cause, scheduledNanos, 1);
  }

  /** Gives infinite latency to the records that have no outcome. The caller counts the cause. */
  void failPendingRecords() {
    for (var entry : pendingCountsBySecond.long2IntEntrySet()) {
      if (entry.getIntValue() > 0) {
        buffer.recordInfiniteLatency(
            latency, entry.getLongKey() * NANOS_PER_SECOND, entry.getIntValue());
      }
    }
    pendingCountsBySecond.clear();
  }

  private void addPending(long scheduledNanos, int delta) {
    pendingCountsBySecond.addTo(MeasurementBuffer.computeSecond(scheduledNanos), delta);
  }
}
