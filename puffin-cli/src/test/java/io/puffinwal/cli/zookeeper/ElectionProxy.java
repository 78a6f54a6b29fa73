package io.puffinwal.cli.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A TCP proxy for one server's election port. Like a firewall that has expired its connection
 * tracking entries, it can drop all data of existing connections while it forwards new ones.
 */
final class ElectionProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<Connection> connections = new CopyOnWriteArrayList<>();
  private final InetSocketAddress targetAddress;

  ElectionProxy(InetSocketAddress targetAddress) throws IOException {
    this.targetAddress = targetAddress;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  InetSocketAddress getAddress() {
    return new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort());
  }

  /** Neither data nor the end of the stream is forwarded on these connections afterwards. */
  void dropExistingConnections() {
    connections.forEach(connection -> connection.isDropped = true);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    connections.forEach(Connection::closeSockets);
  }

  private void acceptConnections() {
    try {
      while (true) {
        var connection = new Connection(listener.accept());
        connections.add(connection);
        Thread.ofPlatform().daemon().start(connection::forwardConnection);
      }
    } catch (IOException expected) {
      // The listener has been closed.
    }
  }

  private final class Connection {
    private final Socket client;
    private final Socket server = new Socket();
    private volatile boolean isDropped;

    Connection(Socket client) {
      this.client = client;
    }

    void forwardConnection() {
      try {
        server.connect(targetAddress);
        forwardInitialMessage();
      } catch (IOException exception) {
        closeSockets();
        return;
      }
      Thread.ofPlatform().daemon().start(() -> forwardBytes(server, client));
      forwardBytes(client, server);
    }

    /**
     * Replaces the sender's address with a wildcard. The receiver then connects back to its
     * configured address, which is a proxy too.
     */
    private void forwardInitialMessage() throws IOException {
      var input = new DataInputStream(client.getInputStream());
      byte[] versionAndServerId = input.readNBytes(2 * Long.BYTES);
      input.skipNBytes(input.readInt());
      byte[] address = "0.0.0.0:0".getBytes(UTF_8);
      ByteBuffer message =
          ByteBuffer.allocate(versionAndServerId.length + Integer.BYTES + address.length);
      message.put(versionAndServerId).putInt(address.length).put(address);
      server.getOutputStream().write(message.array());
    }

    private void forwardBytes(Socket source, Socket destination) {
      byte[] buffer = new byte[4096];
      try {
        int byteCount;
        while ((byteCount = source.getInputStream().read(buffer)) >= 0) {
          if (!isDropped) {
            destination.getOutputStream().write(buffer, 0, byteCount);
          }
        }
      } catch (IOException expected) {
        // A reset is handled like the end of the stream.
      }
      if (!isDropped) {
        closeSockets();
      }
    }

    void closeSockets() {
      try (client;
          server) {
        connections.remove(this);
      } catch (IOException expected) {
        // Both sockets are closed regardless.
      }
    }
  }
}
