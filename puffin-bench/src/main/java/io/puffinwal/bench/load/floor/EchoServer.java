package io.puffinwal.bench.load.floor;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests of an {@link EchoConnection}, with a thread per connection, until it is
 * closed.
 */
public final class EchoServer implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EchoServer.class);

  private final ServerSocketChannel listener = ServerSocketChannel.open();

  public EchoServer(InetSocketAddress address) throws IOException {
    listener.bind(address);
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  public InetSocketAddress getAddress() throws IOException {
    return (InetSocketAddress) listener.getLocalAddress();
  }

  private void acceptConnections() {
    try {
      while (true) {
        SocketChannel channel = listener.accept();
        Thread.ofPlatform().daemon().start(() -> answerRequests(channel));
      }
    } catch (IOException exception) {
      LOGGER.debug("Stopped accepting connections", exception);
    }
  }

  private static void answerRequests(SocketChannel channel) {
    try (channel) {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      var header = ByteBuffer.allocate(EchoConnection.HEADER_BYTES);
      EchoConnection.readFully(channel, header);
      ByteBuffer request = allocateMessage(header.getInt(0));
      ByteBuffer response = allocateMessage(header.getInt(Integer.BYTES));
      while (true) {
        EchoConnection.readFully(channel, request);
        channel.write(response.clear());
      }
    } catch (IOException exception) {
      LOGGER.debug("A connection ended", exception);
    }
  }

  private static ByteBuffer allocateMessage(int byteCount) throws IOException {
    if (byteCount < 1 || byteCount > EchoConnection.MAX_MESSAGE_BYTES) {
      throw new IOException("Invalid message size: %d bytes".formatted(byteCount));
    }
    return ByteBuffer.allocateDirect(byteCount);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
