package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.NodeLoad;
import java.time.Duration;

/**
 * The declared load at which this node's writers were last delayed. It is measured by their
 * commits, so it covers the network, the event loop and the disk alike. Not thread-safe.
 *
 * <p>The node is <em>congested</em> while the writers of two thirds of its load report a delay. If
 * that begins soon after a writer has arrived, the load is its likely cause, and the limit is
 * retained: until the node carries more without congestion, or has been far below it for a minute.
 */
final class AdmissionLimit {
  /** The time in which writers notice a load that the node cannot carry. */
  private static final long DETECTION_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long RETENTION_NANOS = Duration.ofSeconds(60).toNanos();

  /** The limit is lower by this fraction, because declared loads fluctuate. */
  private static final int MARGIN_DIVISOR = 32;

  private long currentKibPerSecond = NodeLoad.NO_LIMIT;
  private long retainedKibPerSecond = NodeLoad.NO_LIMIT;

  /** The load before the recent arrivals, or {@link NodeLoad#NO_LIMIT} if there was none. */
  private long baseKibPerSecond = NodeLoad.NO_LIMIT;

  private long arrivalNanos;
  private long lastNearLimitNanos;
  private long lastConsistentNanos;

  /** Records that a connection begins to declare a load, in addition to {@code kibPerSecond}. */
  void recordArrival(long kibPerSecond, long nowNanos) {
    expireArrivals(nowNanos);
    baseKibPerSecond = Math.min(baseKibPerSecond, kibPerSecond);
    arrivalNanos = nowNanos;
  }

  /** Call it at each declaration, with the total load and its part that reports a delay. */
  void recordLoad(long totalKibPerSecond, long delayedKibPerSecond, long nowNanos) {
    expireArrivals(nowNanos);
    boolean wasCongested = currentKibPerSecond != NodeLoad.NO_LIMIT;
    boolean isCongested =
        delayedKibPerSecond > 0 && 3 * delayedKibPerSecond >= 2 * totalKibPerSecond;
    currentKibPerSecond =
        isCongested ? totalKibPerSecond - totalKibPerSecond / MARGIN_DIVISOR : NodeLoad.NO_LIMIT;
    if (!wasCongested && currentKibPerSecond > baseKibPerSecond && isCongested) {
      retainedKibPerSecond = currentKibPerSecond;
      // The queue may outlast the departure of its cause, at a load that the node can carry.
      baseKibPerSecond = NodeLoad.NO_LIMIT;
    }
    if (4 * totalKibPerSecond >= 3 * retainedKibPerSecond) {
      lastNearLimitNanos = nowNanos;
    }
    if (isCongested || totalKibPerSecond <= retainedKibPerSecond) {
      lastConsistentNanos = nowNanos;
    }
    if (nowNanos - lastNearLimitNanos > RETENTION_NANOS
        || nowNanos - lastConsistentNanos > DETECTION_NANOS) {
      retainedKibPerSecond = NodeLoad.NO_LIMIT;
    }
  }

  private void expireArrivals(long nowNanos) {
    if (nowNanos - arrivalNanos > DETECTION_NANOS) {
      baseKibPerSecond = NodeLoad.NO_LIMIT;
    }
  }

  /** See {@link NodeLoad#maxKibPerSecond}. */
  long getMaxKibPerSecond() {
    return Math.min(currentKibPerSecond, retainedKibPerSecond);
  }
}
