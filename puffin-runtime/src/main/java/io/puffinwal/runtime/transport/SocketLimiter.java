package io.puffinwal.runtime.transport;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the file descriptors of one listener's accepted sockets, including those in a TLS
 * handshake or a lingering close. Thread-safe, because a socket may close on the bulk thread.
 */
public final class SocketLimiter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketLimiter.class);

  private final int maxSocketCount;
  private final Map<Channel, BooleanSupplier> sockets = new LinkedHashMap<>();

  public SocketLimiter(int maxSocketCount) {
    this.maxSocketCount = maxSocketCount;
  }

  /**
   * Counts {@code channel}, whose handlers are installed, until it closes. Above the limit, closes
   * the oldest socket for which {@code isEvictable} holds, or else {@code channel}.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Closing a socket does not fail.
  public synchronized void addSocket(Channel channel, BooleanSupplier isEvictable) {
    sockets.put(channel, isEvictable);
    channel.closeFuture().addListener(closed -> removeSocket(channel));
    if (sockets.size() > maxSocketCount) {
      Channel evicted =
          sockets.entrySet().stream()
              .filter(socket -> socket.getValue().getAsBoolean())
              .map(Map.Entry::getKey)
              .findFirst()
              .orElse(channel);
      LOGGER.warn(
          "Too many sockets on {}: closing remoteAddress={} limit={}",
          channel.localAddress(),
          evicted.remoteAddress(),
          maxSocketCount);
      // Starting at the first context bypasses the handlers that would delay the close.
      evicted.pipeline().firstContext().close();
    }
  }

  private synchronized void removeSocket(Channel channel) {
    sockets.remove(channel);
  }
}
