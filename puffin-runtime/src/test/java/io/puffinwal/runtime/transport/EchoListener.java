package io.puffinwal.runtime.transport;

import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;

/** Sends every message back. */
record EchoListener(Connection connection) implements ConnectionListener {
  @Override
  public void handleMessage(long requestId, Message message) {
    connection.send(requestId, message);
  }

  @Override
  public void handleClose(String cause) {}
}
