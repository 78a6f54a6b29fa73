package io.puffinwal.client.internal.placement;

/**
 * Times the degradation of each of the preferred partition's zones separately, so that during a
 * zone outage a stall in another zone does not count as sustained. Not thread-safe.
 */
final class DegradationTimer {

  /** A shorter degradation is a stall, or a replacement of a voter that ends by itself. */
  private static final int DEGRADED_TICKS = AffinityPlacement.TICKS_PER_SECOND / 2;

  private final long[] ticksByZoneIndex = new long[Integer.SIZE];

  /** Adds a tick to the zones in the mask {@code degradedZones}, and resets the others. */
  void recordTick(int degradedZones) {
    for (int zoneIndex = 0; zoneIndex < ticksByZoneIndex.length; zoneIndex++) {
      boolean isDegraded = (degradedZones & (1 << zoneIndex)) != 0;
      ticksByZoneIndex[zoneIndex] = isDegraded ? ticksByZoneIndex[zoneIndex] + 1 : 0;
    }
  }

  /** Returns the mask of the zones that have been degraded for longer than a stall. */
  int findSustainedZones() {
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < ticksByZoneIndex.length; zoneIndex++) {
      zoneMask |= ticksByZoneIndex[zoneIndex] >= DEGRADED_TICKS ? 1 << zoneIndex : 0;
    }
    return zoneMask;
  }
}
