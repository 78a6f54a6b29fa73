package io.puffinwal.client.internal.append;

/**
 * Decides for one event loop when silent append connections count as failed. A connection is also
 * silent while a frame crosses a slow link. A move would send that frame again, so the short
 * timeout applies only to small frames, and to one incident in 30 s. Not thread-safe.
 */
final class StallTimeout {
  /** The append connections of a voter that was only paused recover within this time. */
  private static final int SHORT_TICKS = 4;

  /** A node that keeps receiving an incomplete frame sends a notice every 2 s. */
  private static final int LONG_TICKS = 60;

  private static final int MAX_SMALL_FRAME_BYTES = 256 << 10;

  /** The streams that share a failed voter stall within this time. */
  private static final int INCIDENT_TICKS = 10;

  private static final int INCIDENT_INTERVAL_TICKS = 600;

  private long incidentStartTick = -INCIDENT_INTERVAL_TICKS;

  /**
   * Returns true if {@code silentTickCount} exceeds the timeout of a frame of {@code frameBytes}.
   * That may start an incident.
   */
  boolean checkExpiry(int silentTickCount, int frameBytes, long tick) {
    if (silentTickCount < SHORT_TICKS || frameBytes > MAX_SMALL_FRAME_BYTES) {
      return silentTickCount >= LONG_TICKS;
    }
    if (tick - incidentStartTick >= INCIDENT_INTERVAL_TICKS) {
      incidentStartTick = tick;
    }
    return tick - incidentStartTick < INCIDENT_TICKS || silentTickCount >= LONG_TICKS;
  }
}
