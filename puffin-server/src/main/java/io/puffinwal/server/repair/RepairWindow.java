package io.puffinwal.server.repair;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.runtime.rpc.ReadWindow;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;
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

  private final NodeContext context;

  /** The zones differ in their round trips, so each has its own window. */
  private final Map<Integer, ReadWindow> windowByZoneIndex = new HashMap<>();

  private ReadWindow lastSampledWindow = createWindow();
  private long nextPingNanos;

  RepairWindow(NodeContext context) {
    this.context = context;
    nextPingNanos = context.loop().getNanoTime();
  }

  /** Returns the size of one read unless a recent ping has shown that the path can carry more. */
  int getWindowBytes() {
    long nowNanos = context.loop().getNanoTime();
    return lastSampledWindow.hasRecentCommit(nowNanos)
        ? lastSampledWindow.getWindowBytes(nowNanos)
        : RepairWriter.MIN_WINDOW_BYTES;
  }

  /** Records that {@code sizeBytes} of records have arrived from {@code sourceId}. */
  void recordResponse(String sourceId, int sizeBytes) {
    windowByZoneIndex.values().forEach(window -> window.recordPage(sizeBytes));
    long nowNanos = context.loop().getNanoTime();
    if (nowNanos - nextPingNanos >= 0
        && context.cluster().getState().nodes().containsKey(sourceId)) {
      nextPingNanos = nowNanos + PING_INTERVAL_NANOS;
      sendPing(sourceId, nowNanos);
    }
  }

  private void sendPing(String sourceId, long startNanos) {
    NodeChannel channel = context.peers().getChannel(sourceId, TrafficClass.CONTROL);
    channel.markNeeded();
    channel.connect();
    // The round trip must not include a handshake.
    if (!channel.isConnected()) {
      return;
    }
    ReadWindow window =
        windowByZoneIndex.computeIfAbsent(
            context.cluster().getState().getZoneIndex(sourceId), _ -> createWindow());
    channel.request(
        new Ping(),
        NodePool.PEER_REQUEST_TIMEOUT,
        response -> {
          if (!(response instanceof Failure)) {
            long nowNanos = context.loop().getNanoTime();
            window.recordCommit(nowNanos - startNanos, nowNanos);
            lastSampledWindow = window;
          }
        });
  }

  private static ReadWindow createWindow() {
    return new ReadWindow(RepairWriter.MIN_WINDOW_BYTES);
  }
}
