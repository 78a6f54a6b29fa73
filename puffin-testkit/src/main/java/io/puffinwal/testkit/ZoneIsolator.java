package io.puffinwal.testkit;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Closes the incoming connections of unreachable zones. Their ports stay bound, so that no other
 * process can take them during an outage. Runs on the nodes' event loop.
 */
final class ZoneIsolator {
  private final Set<IncomingConnection> connections = new LinkedHashSet<>();
  private Set<String> unreachableZones = Set.of();

  void setUnreachableZones(Set<String> zones) {
    unreachableZones = zones;
    List.copyOf(connections).forEach(IncomingConnection::closeIfUnreachable);
  }

  ConnectionListener acceptConnection(
      String zone, Connection connection, Function<Connection, ConnectionListener> acceptor) {
    var incoming =
        new IncomingConnection(zone, connection, acceptor.apply(new PinnedConnection(connection)));
    connections.add(incoming);
    incoming.closeIfUnreachable();
    return incoming;
  }

  private final class IncomingConnection implements ConnectionListener {
    private final String zone;
    private final Connection connection;
    private final ConnectionListener session;

    IncomingConnection(String zone, Connection connection, ConnectionListener session) {
      this.zone = zone;
      this.connection = connection;
      this.session = session;
    }

    void closeIfUnreachable() {
      if (unreachableZones.contains(zone)) {
        connections.remove(this);
        connection.abort();
      }
    }

    @Override
    public void handleMessage(long requestId, Message message) {
      if (connections.contains(this)) {
        session.handleMessage(requestId, message);
      }
    }

    @Override
    public void handleClose(String cause) {
      connections.remove(this);
      session.handleClose(cause);
    }
  }

  /** Disables {@link Connection#offloadSocket}, which would replace {@code delegate}. */
  private record PinnedConnection(Connection delegate) implements Connection {
    @Override
    public void send(long requestId, Message message) {
      delegate.send(requestId, message);
    }

    @Override
    public void sendFrames(ByteBuf frames) {
      delegate.sendFrames(frames);
    }

    @Override
    public long getQueuedBytes() {
      return delegate.getQueuedBytes();
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {
      delegate.setReadEnabled(isEnabled);
    }

    @Override
    public @Nullable String getPrincipal() {
      return delegate.getPrincipal();
    }

    @Override
    public String getRemoteHost() {
      return delegate.getRemoteHost();
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
