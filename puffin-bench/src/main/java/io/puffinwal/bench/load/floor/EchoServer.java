package io.puffinwal.bench.load.floor;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Returns the bytes that it receives, with a thread per connection, until it is closed. */
public final class EchoServer implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EchoServer.class);

  private final ServerSocket listener;

  public EchoServer(InetSocketAddress address) throws IOException {
    listener = new ServerSocket(address.getPort(), 0, address.getAddress());
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofPlatform().daemon().start(() -> echoBytes(socket));
      }
    } catch (IOException exception) {
      LOGGER.debug("Stopped accepting connections", exception);
    }
  }

  private static void echoBytes(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.getInputStream().transferTo(socket.getOutputStream());
    } catch (IOException exception) {
      LOGGER.debug("Connection from {} failed", socket.getRemoteSocketAddress(), exception);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
