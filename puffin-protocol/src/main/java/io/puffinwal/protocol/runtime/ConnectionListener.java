package io.puffinwal.protocol.runtime;

import io.puffinwal.protocol.message.Message;

/** Receives the events of one connection on its {@link EventLoop}. */
public interface ConnectionListener {
  /** Handles a message. Record batches in it are valid only during this call. */
  void handleMessage(long requestId, Message message);

  /** Called once, last. {@code cause} is a description for error messages. */
  void handleClose(String cause);
}
