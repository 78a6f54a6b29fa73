package io.puffinwal.client.internal.placement;

import java.time.Duration;

/**
 * What a writer's own commits show about its path to one voter.
 *
 * @param delayNanos the recurring part of the latency that another node could avoid, or 0
 * @param latencyNanos the time from sending a frame to the voter's acknowledgement
 * @param isStanding true if the delay affects every frame, which excludes pauses as its cause
 * @param isShared true if the partition's other voters have most of the delay too
 */
record PathDelay(long delayNanos, long latencyNanos, boolean isStanding, boolean isShared) {
  /** Exceeds the differences between zones and between disks. A smaller delay counts as 0. */
  static final long MIN_NANOS = Duration.ofMillis(10).toNanos();

  /** Above this latency, a log of 3,000 records/s with 64 appends in flight falls behind. */
  static final long BACKLOG_NANOS = Duration.ofMillis(20).toNanos();

  /** A path or a node is slow if another one in its zone is this many times as fast. */
  static final int SLOWNESS_FACTOR = 2;

  static long selectSignificantNanos(long delayNanos) {
    return delayNanos < MIN_NANOS ? 0 : delayNanos;
  }
}
