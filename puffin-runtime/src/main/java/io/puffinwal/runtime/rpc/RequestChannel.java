package io.puffinwal.runtime.rpc;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries requests to one node, directly or through a forwarder. Not thread-safe. */
public interface RequestChannel {
  String getNodeId();

  /** Returns false while a request would fail or find the node silent. */
  boolean isResponsive();

  /** Returns the cause of the last disconnect, or null if a handshake has succeeded since. */
  @Nullable Failure getLastFailure();

  /**
   * Sends {@code message} and calls {@code callback} exactly once, never during this call, with the
   * response or with a {@link Failure}.
   */
  void request(Message message, Duration timeout, Consumer<Message> callback);

  /** Sends {@code message} with request id 0, so that it has no response. It may be lost. */
  void sendOneWay(Message message);
}
