package io.puffinwal.server.node;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetNodeMetadata;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.lifecycle.NodeStartup;
import io.puffinwal.server.session.SessionAudit;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * A connection to a node that does not serve yet. It answers one message, and supplies nothing but
 * the node's copy of the cluster state, from which the metadata store can be rebuilt.
 */
final class StartupSession implements ConnectionListener {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final Connection connection;
  private final Supplier<AccessPolicy> accessPolicy;
  private final NodeStartup startup;
  private final SessionAudit audit;
  private final EventLoop.Timer closeTimer;
  private boolean hasAnswered;

  StartupSession(
      EventLoop loop,
      Supplier<AccessPolicy> accessPolicy,
      NodeStartup startup,
      Connection connection,
      SessionAudit audit) {
    this.audit = audit;
    this.connection = connection;
    this.startup = startup;
    this.accessPolicy = accessPolicy;
    closeTimer = loop.schedule(REQUEST_TIMEOUT.toNanos(), connection::close);
  }

  @Override
  public void handleMessage(long requestId, Message message) {
    if (hasAnswered) {
      return;
    }
    hasAnswered = true;
    if (!(message instanceof GetNodeMetadata)) {
      refuseConnection(Failure.ofUnavailable(startup.describeWait()));
    } else if (accessPolicy
        .get()
        .getRights(connection.getPrincipal())
        .isAllowed(message.getType().getRequiredRight(), null)) {
      // The requester closes the connection, so that a large response is not cut off.
      connection.send(requestId, startup.createNodeMetadata());
    } else {
      refuseConnection(
          new Failure(
              Failure.Code.PERMISSION_DENIED,
              "Permission denied: no access rule names principal=" + connection.getPrincipal()));
    }
  }

  @Override
  public void handleClose(String cause) {
    closeTimer.cancel();
  }

  private void refuseConnection(Failure failure) {
    audit.recordResponse(0, failure);
    connection.send(0, failure);
    connection.close();
  }
}
