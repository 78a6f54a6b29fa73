package io.puffinwal.runtime;

import io.puffinwal.protocol.message.Message;
import java.util.List;

/** Receives the events of one connection on its {@link EventLoop}. */
public interface ConnectionListener {
  /** Handles a message. Record batches in it are valid only during this call. */
  void handleMessage(long requestId, Message message);

  /** A hint that {@code messages} are handled next. An implementation must not change any state. */
  default void prefetchState(List<Message> messages) {}

  /**
   * Follows a socket read of {@code receivedBytes} that began, continued or completed a frame that
   * spans reads. {@code bufferBytes} is the memory now held for an incomplete frame.
   */
  default void handlePartialFrame(int receivedBytes, int bufferBytes) {}

  /** Called once, last. {@code cause} is a description for error messages. */
  void handleClose(String cause);
}
