package io.puffinwal.server.repair;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.runtime.rpc.ReadWindow;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the bytes that repair has in flight. Copies share links with live appends and their
 * responses, so bytes beyond the bandwidth-delay product delay every commit. A ping on a source's
 * CONTROL connection passes the same queues, and its round trip drives a {@link ReadWindow}. See
 * journal/repair-window.md. Not thread-safe.
 */
final class RepairWindow {
  /** A {@link ReadWindow} follows the least round trip of 20 ms, which needs several samples. */
  private static final long PING_INTERVAL_NANOS = Duration.ofMillis(3).toNanos();

  /** Copies arrive in bursts. The least of the raw samples would fall between two of them. */
  private static final int SMOOTHING_SAMPLE_COUNT = 4;

  /** A queue delay above this ends the slow start. */
  private static final long MAX_SLOW_START_DELAY_NANOS = Duration.ofMillis(3).toNanos();

  private final NodeContext context;
  private final ReadWindow window = new ReadWindow(RepairWriter.MIN_WINDOW_BYTES);
  private final Map<String, Long> minRoundTripNanosByZone = new HashMap<>();

  /** The moving average of the round trips' excess over their zones' least. */
  private long queueDelayNanos;

  /** Doubles with each ping until a queue appears, and is then 0 until repair has been idle. */
  private int slowStartBytes;

  private long nextPingNanos;

  RepairWindow(NodeContext context) {
    this.context = context;
    nextPingNanos = context.loop().getNanoTime();
  }

  /** Returns the size of one read unless a recent ping has shown that the path can carry more. */
  int getWindowBytes() {
    long nowNanos = context.loop().getNanoTime();
    return window.hasRecentCommit(nowNanos)
        ? Math.max(slowStartBytes, window.getWindowBytes(nowNanos))
        : RepairWriter.MIN_WINDOW_BYTES;
  }

  /** Records that {@code sizeBytes} of records have arrived from {@code sourceId}. */
  void recordResponse(String sourceId, int sizeBytes) {
    window.recordPage(sizeBytes);
    long nowNanos = context.loop().getNanoTime();
    NodeInfo source = context.cluster().getState().nodes().get(sourceId);
    if (source != null && nowNanos - nextPingNanos >= 0) {
      nextPingNanos = nowNanos + PING_INTERVAL_NANOS;
      sendPing(source, nowNanos);
    }
  }

  private void sendPing(NodeInfo source, long startNanos) {
    NodeChannel channel = context.peers().getChannel(source.id(), TrafficClass.CONTROL);
    channel.markNeeded();
    channel.connect();
    // The round trip must not include a handshake.
    if (channel.isConnected()) {
      channel.request(
          new Ping(),
          NodePool.PEER_REQUEST_TIMEOUT,
          response -> {
            if (!(response instanceof Failure)) {
              recordRoundTrip(source.zone(), context.loop().getNanoTime() - startNanos);
            }
          });
    }
  }

  private void recordRoundTrip(String zone, long roundTripNanos) {
    long nowNanos = context.loop().getNanoTime();
    long excessNanos =
        roundTripNanos - minRoundTripNanosByZone.merge(zone, roundTripNanos, Math::min);
    if (!window.hasRecentCommit(nowNanos)) {
      queueDelayNanos = excessNanos;
      slowStartBytes = RepairWriter.MIN_WINDOW_BYTES;
    }
    queueDelayNanos += (excessNanos - queueDelayNanos) / SMOOTHING_SAMPLE_COUNT;
    slowStartBytes =
        queueDelayNanos > MAX_SLOW_START_DELAY_NANOS
            ? 0
            : Math.min(Read.WINDOW_BYTES, 2 * slowStartBytes);
    window.recordCommit(
        Collections.max(minRoundTripNanosByZone.values()) + queueDelayNanos, nowNanos);
  }
}
