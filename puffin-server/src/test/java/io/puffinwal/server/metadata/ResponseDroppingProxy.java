package io.puffinwal.server.metadata;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** A loopback TCP proxy that can discard what the server sends. */
final class ResponseDroppingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile boolean isDropping;

  ResponseDroppingProxy(int serverPort) throws IOException {
    Thread.ofVirtual().start(() -> acceptConnections(serverPort));
  }

  String getConnectString() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  void dropResponses() {
    isDropping = true;
  }

  /** Closes the current connections and forwards everything on new ones. */
  void resetConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    isDropping = false;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    resetConnections();
  }

  private void acceptConnections(int serverPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(listener.getInetAddress(), serverPort);
        sockets.addAll(List.of(client, server));
        Thread.ofVirtual().start(() -> forwardBytes(client, server, () -> false));
        Thread.ofVirtual().start(() -> forwardBytes(server, client, () -> isDropping));
      }
    } catch (IOException expected) {
      // The proxy has been closed.
    }
  }

  private static void forwardBytes(Socket source, Socket destination, BooleanSupplier isDropped) {
    byte[] buffer = new byte[8192];
    try (source;
        destination) {
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        if (!isDropped.getAsBoolean()) {
          destination.getOutputStream().write(buffer, 0, length);
        }
      }
    } catch (IOException expected) {
      // Either end has closed the connection.
    }
  }
}
