package io.puffinwal.server.node;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetNodeMetadata;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.PrepareRebuild;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.lifecycle.NodeStartup;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.server.session.SessionAudit;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a node that does not serve yet. It supplies nothing but the node's copy of the
 * cluster state, from which the metadata store can be rebuilt.
 *
 * <p>A hello is refused, and the requests after it are discarded. The connection stays open, so
 * that the next hello needs no TLS handshake. Once the node serves, a hello begins a regular
 * session.
 */
final class StartupSession implements ConnectionListener {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_QUEUED_BYTES = 4096;

  private final Connection connection;
  private final Supplier<AccessPolicy> accessPolicy;
  private final BooleanSupplier isUnregisteredNode;
  private final NodeStartup startup;
  private final SessionAudit audit;
  private final NodeMetrics metrics;
  private final EventLoop.Timer closeTimer;
  private final Supplier<@Nullable ConnectionListener> sessionFactory;
  private @Nullable ConnectionListener regularSession;
  private boolean hasAnswered;

  /** {@code sessionFactory} returns null while the node does not serve. */
  StartupSession(
      EventLoop loop,
      Supplier<AccessPolicy> accessPolicy,
      BooleanSupplier isUnregisteredNode,
      NodeStartup startup,
      Connection connection,
      SessionAudit audit,
      NodeMetrics metrics,
      Supplier<@Nullable ConnectionListener> sessionFactory) {
    this.sessionFactory = sessionFactory;
    this.audit = audit;
    this.metrics = metrics;
    this.connection = connection;
    this.startup = startup;
    this.accessPolicy = accessPolicy;
    this.isUnregisteredNode = isUnregisteredNode;
    closeTimer = loop.schedule(REQUEST_TIMEOUT.toNanos(), this::closeUnlessServed);
  }

  @Override
  public void handleMessage(long requestId, Message message) {
    if (regularSession == null && message instanceof Hello) {
      regularSession = sessionFactory.get();
    }
    if (regularSession != null) {
      regularSession.handleMessage(requestId, message);
    } else if (message instanceof Hello) {
      refuseHello();
    } else if (!hasAnswered) {
      answerFirstRequest(requestId, message);
    }
    hasAnswered = true;
  }

  private void refuseHello() {
    sendRefusal(Failure.ofUnavailable(startup.describeWait()));
    if (connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
      connection.close();
    }
  }

  private void answerFirstRequest(long requestId, Message message) {
    if (!(message instanceof GetNodeMetadata || message instanceof PrepareRebuild)) {
      refuseConnection(Failure.ofUnavailable(startup.describeWait()));
    } else if (isUnregisteredNode.getAsBoolean() && !startup.createNodeMetadata().refusesStore()) {
      // R23: the node that rebuilds a lost metadata store may be registered only in a lost state.
      refuseConnection(
          new Failure(
              Failure.Code.PERMISSION_DENIED,
              AccessPolicy.describeUnregisteredNode(connection.getPrincipal())));
    } else if (accessPolicy
        .get()
        .getRights(connection.getPrincipal())
        .isAllowed(message.getType().getRequiredRight(), null)) {
      // The requester closes the connection, so that a large response is not cut off.
      if (message instanceof PrepareRebuild request) {
        startup.promiseRebuild(request, response -> connection.send(requestId, response));
      } else {
        connection.send(requestId, startup.createNodeMetadata());
      }
    } else {
      refuseConnection(
          new Failure(
              Failure.Code.PERMISSION_DENIED,
              "Permission denied: principal=%s requiredRight=%s"
                  .formatted(connection.getPrincipal(), message.getType().getRequiredRight())));
    }
  }

  @Override
  public void handlePartialFrame(int receivedBytes, int bufferBytes) {
    if (regularSession != null) {
      regularSession.handlePartialFrame(receivedBytes, bufferBytes);
    }
  }

  @Override
  public void handleClose(String cause) {
    closeTimer.cancel();
    if (regularSession != null) {
      regularSession.handleClose(cause);
    }
  }

  private void closeUnlessServed() {
    if (regularSession == null) {
      connection.close();
    }
  }

  private void refuseConnection(Failure failure) {
    sendRefusal(failure);
    connection.close();
  }

  private void sendRefusal(Failure failure) {
    metrics.recordFailure(failure.code());
    audit.recordResponse(0, failure);
    connection.send(0, failure);
  }
}
