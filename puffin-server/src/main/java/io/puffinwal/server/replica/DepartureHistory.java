package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.NodeLoad;
import java.time.Duration;

/**
 * Remembers that most of this node's writers have left it for a delay. The node then looks idle and
 * answers probes quickly, although its load would delay the next writers too. Not thread-safe.
 */
final class DepartureHistory {
  /** Departures that are further apart have different causes. */
  private static final long MAX_GAP_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long RETENTION_NANOS = Duration.ofSeconds(60).toNanos();

  /** One writer's delay may be that of its own network path. */
  private static final int MIN_DEPARTURE_COUNT = 2;

  private int departureCount;
  private long departedKibPerSecond;
  private long lastDepartureNanos;
  private boolean hasLostWriters;
  private long lossNanos;

  void recordDeparture(long kibPerSecond, long remainingKibPerSecond, long nowNanos) {
    if (nowNanos - lastDepartureNanos > MAX_GAP_NANOS) {
      departureCount = 0;
      departedKibPerSecond = 0;
    }
    lastDepartureNanos = nowNanos;
    departureCount++;
    departedKibPerSecond += kibPerSecond;
    if (departureCount >= MIN_DEPARTURE_COUNT && departedKibPerSecond > remainingKibPerSecond) {
      hasLostWriters = true;
      lossNanos = nowNanos;
    }
  }

  /** See {@link NodeLoad#wasLeftForDelay}. */
  boolean hasRecentDeparture(long nowNanos) {
    return departureCount > 0 && nowNanos - lastDepartureNanos <= RETENTION_NANOS;
  }

  /** See {@link NodeLoad#hasLostWriters}. */
  boolean hasLostWriters(long nowNanos) {
    return hasLostWriters && nowNanos - lossNanos <= RETENTION_NANOS;
  }
}
