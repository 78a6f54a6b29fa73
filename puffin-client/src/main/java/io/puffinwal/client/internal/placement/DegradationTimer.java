package io.puffinwal.client.internal.placement;

/**
 * Times the degradation of each of the preferred partition's zones separately, so that during a
 * zone outage a stall in another zone does not count as sustained. Not thread-safe.
 */
final class DegradationTimer {
  private static final int TICKS_PER_SECOND = AffinityPlacement.TICKS_PER_SECOND;

  /** A shorter degradation is a stall, or a replacement of a voter that ends by itself. */
  private static final int DEGRADED_TICKS = TICKS_PER_SECOND / 2;

  /** The more logs a move has to roll, the longer the controller gets to replace the voter. */
  private static final int WRITERS_PER_EXTRA_TICK = 200;

  private static final int MAX_EXTRA_DEGRADED_TICKS = 5 * TICKS_PER_SECOND / 2;

  private final long[] ticksByZoneIndex = new long[Integer.SIZE];

  /** Adds a tick to the zones in the mask {@code degradedZones}, and resets the others. */
  void recordTick(int degradedZones) {
    for (int zoneIndex = 0; zoneIndex < ticksByZoneIndex.length; zoneIndex++) {
      boolean isDegraded = (degradedZones & (1 << zoneIndex)) != 0;
      ticksByZoneIndex[zoneIndex] = isDegraded ? ticksByZoneIndex[zoneIndex] + 1 : 0;
    }
  }

  /**
   * Returns the mask of the zones that have been degraded for longer than a stall.
   *
   * @param slowZones the mask of the zones for which the lag monitor or the controller has already
   *     waited
   * @param writerCount the number of logs that a move has to roll
   */
  int findSustainedZones(int slowZones, long writerCount) {
    long extraTicks = Math.min(MAX_EXTRA_DEGRADED_TICKS, writerCount / WRITERS_PER_EXTRA_TICK);
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < ticksByZoneIndex.length; zoneIndex++) {
      long minTicks = extraTicks + ((slowZones & (1 << zoneIndex)) != 0 ? 0 : DEGRADED_TICKS);
      zoneMask |= ticksByZoneIndex[zoneIndex] >= minTicks ? 1 << zoneIndex : 0;
    }
    return zoneMask;
  }
}
