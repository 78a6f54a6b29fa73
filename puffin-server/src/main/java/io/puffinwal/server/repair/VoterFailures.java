package io.puffinwal.server.repair;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the voters that keep this node's tombstones from expiring (R15), because they fail every
 * request of one type, on every route. The controller removes a voter that a majority of zones
 * reports. See journal/voters-that-peers-report.md. Not thread-safe.
 */
final class VoterFailures {
  /** The failures of one disconnect, and a single timeout, span less than this. */
  private static final long MIN_FAILURE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Exceeds the time between two failures. A removed voter receives no further request. */
  private static final long RETENTION_NANOS = Duration.ofSeconds(10).toNanos();

  private record RequestKind(String nodeId, MessageType type) {}

  /** Failures without a success in between. */
  private record FailurePeriod(long firstNanos, long lastNanos) {}

  private final EventLoop loop;
  private final Map<RequestKind, FailurePeriod> periodByKind = new HashMap<>();

  VoterFailures(EventLoop loop) {
    this.loop = loop;
  }

  void recordSuccess(String nodeId, MessageType type) {
    periodByKind.remove(new RequestKind(nodeId, type));
  }

  void recordFailure(String nodeId, MessageType type) {
    long nowNanos = loop.getNanoTime();
    periodByKind.compute(
        new RequestKind(nodeId, type),
        (_, period) ->
            new FailurePeriod(
                period == null || isExpired(period) ? nowNanos : period.firstNanos, nowNanos));
  }

  /** Returns the sorted ids of the failing voters. */
  List<String> listFailingNodeIds() {
    periodByKind.values().removeIf(this::isExpired);
    return periodByKind.entrySet().stream()
        .filter(
            entry -> entry.getValue().lastNanos - entry.getValue().firstNanos >= MIN_FAILURE_NANOS)
        .map(entry -> entry.getKey().nodeId)
        .distinct()
        .sorted()
        .toList();
  }

  private boolean isExpired(FailurePeriod period) {
    return loop.getNanoTime() - period.lastNanos >= RETENTION_NANOS;
  }
}
