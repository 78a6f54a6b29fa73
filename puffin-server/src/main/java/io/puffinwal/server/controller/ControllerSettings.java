package io.puffinwal.server.controller;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.time.Duration;

/**
 * The timing of the controller. All nodes of a cluster should use the same values.
 *
 * @param tombstoneGenerationInterval how often the tombstone generation is raised; a tombstone
 *     lives for about three tombstone generations
 * @param stallTimeout how long a node may be silent, slow or full before its voters are replaced
 * @param restartTimeout the same for a node that shut down cleanly, or is down together with much
 *     of its zone
 * @param slowSyncThreshold the sum of queue delay and fsync latency below which a node never counts
 *     as slow
 * @param recoveryDelay how long a failed node must be healthy before partitions move back; it
 *     doubles with each repeated failure
 */
@RecordBuilder
public record ControllerSettings(
    Duration tombstoneGenerationInterval,
    Duration stallTimeout,
    Duration restartTimeout,
    Duration slowSyncThreshold,
    Duration recoveryDelay)
    implements ControllerSettingsBuilder.With {
  /** The production values. */
  public static final ControllerSettings DEFAULT =
      new ControllerSettings(
          Duration.ofSeconds(30),
          Duration.ofMillis(700),
          Duration.ofSeconds(10),
          Duration.ofMillis(10),
          Duration.ofSeconds(10));

  /** The controller counts these instead of elapsed time, so its own pause expires nothing. */
  static final Duration TICK = Duration.ofMillis(100);

  /** Writers must renew their leases once per generation, which takes 3 s for 40,000 new ones. */
  private static final Duration URGENT_TOMBSTONE_GENERATION_INTERVAL = Duration.ofSeconds(5);

  private static final int MILD_SLOWNESS_STALL_COUNT = 8;
  private static final int RECENT_SLOWNESS_RECOVERY_COUNT = 12;

  static long toTicks(Duration duration) {
    return Math.max(1, duration.toNanos() / TICK.toNanos());
  }

  /** Returns the length of a tombstone generation, which is short while nodes need their heap. */
  long getTombstoneGenerationTicks(boolean hasBlockingTombstones) {
    long ticks = toTicks(tombstoneGenerationInterval);
    return hasBlockingTombstones
        ? Math.min(ticks, toTicks(URGENT_TOMBSTONE_GENERATION_INTERVAL))
        : ticks;
  }

  /** Returns how long slowness must last, unless it is that of a severely slow disk. */
  long getMildSlownessTicks() {
    return MILD_SLOWNESS_STALL_COUNT * getStallTicks();
  }

  /** Returns how long one node's slowness suggests that load is the cause of another's. */
  long getRecentSlownessTicks() {
    return RECENT_SLOWNESS_RECOVERY_COUNT * toTicks(recoveryDelay);
  }

  /**
   * Returns how long a node may store no later cluster state. It exceeds the time in which a node
   * leaves a silent ZooKeeper server.
   */
  long getStateLagTicks() {
    return Math.max(toTicks(restartTimeout), getMildSlownessTicks());
  }

  /** Returns the stall timeout, extended if necessary so that an indirect probe fits in it. */
  long getStallTicks() {
    return Math.max(PeerMonitor.SUSPECT_TICKS + 1, toTicks(stallTimeout));
  }
}
