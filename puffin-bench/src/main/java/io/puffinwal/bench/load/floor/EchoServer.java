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
      ByteBuffer buffer = ByteBuffer.allocateDirect(EchoConnection.HEADER_BYTES);
      while (true) {
        EchoConnection.readFully(channel, buffer, EchoConnection.HEADER_BYTES);
        int requestBytes = buffer.getInt(0);
        int responseBytes = buffer.getInt(Integer.BYTES);
        buffer = ensureCapacity(ensureCapacity(buffer, requestBytes), responseBytes);
        EchoConnection.readFully(channel, buffer, requestBytes);
        channel.write(buffer.clear().limit(responseBytes));
      }
    } catch (IOException exception) {
      LOGGER.debug("A connection ended", exception);
    }
  }

  private static ByteBuffer ensureCapacity(ByteBuffer buffer, int byteCount) throws IOException {
    EchoConnection.checkMessageSize(byteCount);
    return byteCount <= buffer.capacity() ? buffer : ByteBuffer.allocateDirect(2 * byteCount);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
