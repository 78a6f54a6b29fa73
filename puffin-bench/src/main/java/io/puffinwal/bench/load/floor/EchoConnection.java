package io.puffinwal.bench.load.floor;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.SplittableRandom;

/**
 * A blocking connection to an {@link EchoServer}. It starts with two big-endian ints, the size of
 * every request and of every response; the messages have no framing. One thread may send while
 * another receives.
 */
final class EchoConnection implements Closeable {
  static final int HEADER_BYTES = 2 * Integer.BYTES;
  static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  private final SocketChannel channel = SocketChannel.open();
  private final ByteBuffer request;
  private final ByteBuffer response;

  EchoConnection(InetSocketAddress peer, int requestBytes, int responseBytes) throws IOException {
    // A tunnel may compress what it carries.
    byte[] content = new byte[requestBytes];
    new SplittableRandom().nextBytes(content);
    request = ByteBuffer.allocateDirect(requestBytes).put(content);
    response = ByteBuffer.allocateDirect(responseBytes);
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      channel.socket().connect(peer, CONNECT_TIMEOUT_MILLIS);
      channel.write(
          ByteBuffer.allocate(HEADER_BYTES).putInt(requestBytes).putInt(responseBytes).flip());
    } catch (IOException exception) {
      channel.close();
      throw describeFailure(peer, exception);
    }
  }

  static IOException describeFailure(InetSocketAddress peer, IOException cause) {
    return new IOException(
        "The connection to %s failed: %s. Is 'bench echo' running there?".formatted(peer, cause),
        cause);
  }

  static void readFully(SocketChannel channel, ByteBuffer buffer) throws IOException {
    buffer.clear();
    while (buffer.hasRemaining()) {
      if (channel.read(buffer) < 0) {
        throw new EOFException("the peer closed the connection");
      }
    }
  }

  void sendRequest() throws IOException {
    channel.write(request.clear());
  }

  void receiveResponse() throws IOException {
    readFully(channel, response);
  }

  /** Also ends a blocked send or receive. Thread-safe. */
  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
