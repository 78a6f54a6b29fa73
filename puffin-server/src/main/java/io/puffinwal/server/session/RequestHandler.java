package io.puffinwal.server.session;

import io.puffinwal.protocol.message.Message;

/** Executes the authorized requests of one or more message types on the node's event loop. */
public interface RequestHandler {
  /** Handles {@code request}; a response goes to {@link Session#respond}, now or later. */
  void handleRequest(Session session, long requestId, Message request);
}
