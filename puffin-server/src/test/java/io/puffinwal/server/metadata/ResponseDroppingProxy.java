package io.puffinwal.server.metadata;

import io.puffinwal.runtime.transport.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;

/** A loopback TCP proxy that can discard what the server sends. */
final class ResponseDroppingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final CountDownLatch newSessionLatch = new CountDownLatch(1);
  private volatile boolean isDropping;

  ResponseDroppingProxy(String serverAddress) throws IOException {
    Thread.ofVirtual().start(() -> acceptConnections(Addresses.parse(serverAddress)));
  }

  String getConnectString() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  void dropResponses() {
    isDropping = true;
  }

  /** Waits until the client, whose responses are being dropped, gives up its ZooKeeper session. */
  void waitForNewSession() throws InterruptedException {
    newSessionLatch.await();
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

  private void acceptConnections(InetSocketAddress serverAddress) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(serverAddress.getHostString(), serverAddress.getPort());
        sockets.addAll(List.of(client, server));
        Thread.ofVirtual().start(() -> forwardRequests(client, server));
        Thread.ofVirtual().start(() -> forwardBytes(server, client, () -> isDropping));
      }
    } catch (IOException expected) {
      // The proxy has been closed.
    }
  }

  private void forwardRequests(Socket client, Socket server) {
    try {
      // A connect request starts with length:u32 version:u32 lastZxid:u64 timeout:u32
      // sessionId:u64.
      byte[] header = client.getInputStream().readNBytes(28);
      if (isDropping && header.length == 28 && ByteBuffer.wrap(header).getLong(20) == 0) {
        newSessionLatch.countDown();
      }
      server.getOutputStream().write(header);
    } catch (IOException expected) {
      // Either end has closed the connection.
    }
    forwardBytes(client, server, () -> false);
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
