package io.puffinwal.server.report;

import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.SecurityFindings;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.session.RequestHandler;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LogStore;
import java.util.function.Supplier;

/** Answers a health check after a durable write, because an idle node's disk fails unnoticed. */
public record NodeCheckHandler(
    LogStore store,
    MetadataStore metadataStore,
    String machineId,
    Supplier<SecurityFindings> securityFindings)
    implements RequestHandler {
  @Override
  public void handleRequest(Session session, long requestId, Message request) {
    Runnable sendResponse =
        () ->
            session.respond(
                requestId,
                new NodeCheck(
                    machineId,
                    metadataStore.isConnected(),
                    metadataStore.listUnavailableServers(),
                    securityFindings.get(),
                    store.isVerifyingFiles()));
    if (store.isVerifyingFiles()) {
      sendResponse.run();
    } else {
      store.verifyDisk(sendResponse);
    }
  }
}
