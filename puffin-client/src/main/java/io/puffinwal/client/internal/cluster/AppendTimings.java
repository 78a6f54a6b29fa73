package io.puffinwal.client.internal.cluster;

import io.puffinwal.client.AppendLatencyBucket;
import io.puffinwal.client.AppendStage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * One event loop's stage durations, summed by the append's total latency. Separate histograms per
 * stage would not show which stage made the slow appends slow. Any thread may read.
 */
@SuppressWarnings("EnumOrdinal")
public final class AppendTimings {
  private static final long FIRST_BOUND_MICROS = 250;

  /** Each bound is twice the previous one, up to 16 s. */
  private static final int BUCKET_COUNT = 18;

  /** A bucket's row has one column per stage, then this one. */
  private static final int COUNT_COLUMN = AppendStage.values().length;

  private static final int ROW_LENGTH = COUNT_COLUMN + 1;

  private final AtomicLongArray values = new AtomicLongArray(BUCKET_COUNT * ROW_LENGTH);

  /**
   * Records {@code recordCount} appends of one frame, without allocating. Only the event loop may
   * call this.
   *
   * @param acceptedNanos when the first of them was called
   * @param flushedNanos when the frame was handed to its connections
   * @param writtenNanos when the kernel accepted it for the node that completed the quorum
   * @param queueMicros from that node's acknowledgement, like {@code diskMicros}
   * @param receivedNanos when that acknowledgement was read
   * @param completedNanos when the callbacks had returned
   */
  public void recordFrame(
      int recordCount,
      long acceptedNanos,
      long flushedNanos,
      long writtenNanos,
      long queueMicros,
      long diskMicros,
      long receivedNanos,
      long completedNanos) {
    long boundMultiple =
        Math.max(0, (completedNanos - acceptedNanos) / 1000 - 1) / FIRST_BOUND_MICROS;
    int rowOffset =
        ROW_LENGTH
            * Math.min(BUCKET_COUNT - 1, Long.SIZE - Long.numberOfLeadingZeros(boundMultiple));
    addValue(rowOffset + COUNT_COLUMN, recordCount);
    addValue(
        rowOffset + AppendStage.CLIENT_QUEUE.ordinal(),
        (flushedNanos - acceptedNanos) / 1000 * recordCount);
    addValue(
        rowOffset + AppendStage.SOCKET.ordinal(),
        (writtenNanos - flushedNanos) / 1000 * recordCount);
    addValue(
        rowOffset + AppendStage.NETWORK.ordinal(),
        ((receivedNanos - writtenNanos) / 1000 - queueMicros - diskMicros) * recordCount);
    addValue(rowOffset + AppendStage.NODE_QUEUE.ordinal(), queueMicros * recordCount);
    addValue(rowOffset + AppendStage.DISK.ordinal(), diskMicros * recordCount);
    addValue(
        rowOffset + AppendStage.RETURN.ordinal(),
        (completedNanos - receivedNanos) / 1000 * recordCount);
  }

  /** Like {@link #recordFrame}, for an append that a query has found committed (R13, R29). */
  public void recordResolvedAppend(long acceptedNanos, long nowNanos) {
    recordFrame(1, acceptedNanos, nowNanos, nowNanos, 0, 0, nowNanos, nowNanos);
  }

  /**
   * Ignores a negative {@code delta}: a node can start on a frame before the write call returns.
   */
  private void addValue(int index, long delta) {
    values.setRelease(index, values.getPlain(index) + Math.max(0, delta));
  }

  /** Returns the sum of {@code timings}, in ascending order of latency. */
  public static List<AppendLatencyBucket> sumBuckets(List<AppendTimings> timings) {
    List<AppendLatencyBucket> buckets = new ArrayList<>();
    for (int index = 0; index < BUCKET_COUNT; index++) {
      long appendCount = sumValues(timings, index * ROW_LENGTH + COUNT_COLUMN);
      Map<AppendStage, Long> totalMicros = new EnumMap<>(AppendStage.class);
      for (AppendStage stage : AppendStage.values()) {
        totalMicros.put(stage, sumValues(timings, index * ROW_LENGTH + stage.ordinal()));
      }
      long boundMicros = index == BUCKET_COUNT - 1 ? Long.MAX_VALUE : FIRST_BOUND_MICROS << index;
      buckets.add(
          new AppendLatencyBucket(
              boundMicros, appendCount, Collections.unmodifiableMap(totalMicros)));
    }
    return List.copyOf(buckets);
  }

  private static long sumValues(List<AppendTimings> timings, int index) {
    return timings.stream().mapToLong(timing -> timing.values.get(index)).sum();
  }
}
