package io.puffinwal.runtime;

import io.puffinwal.protocol.message.Message;

/** Receives the events of one connection on its {@link EventLoop}. */
public interface ConnectionListener {
  /** Handles a message. Record batches in it are valid only during this call. */
  void handleMessage(long requestId, Message message);

  /**
   * Follows a socket read of {@code receivedBytes} that began, continued or completed a frame that
   * spans reads. {@code bufferBytes} is the memory now held for an incomplete frame.
   */
  default void handlePartialFrame(int receivedBytes, int bufferBytes) {}

  /** Called once, last. {@code cause} is a description for error messages. */
  void handleClose(String cause);
}
