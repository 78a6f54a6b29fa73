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
 * A blocking connection to an {@link EchoServer}. Each request starts with two big-endian ints: the
 * number of bytes that follow, and the size of its response. One thread may send while another
 * receives.
 */
final class EchoConnection implements Closeable {
  static final int HEADER_BYTES = 2 * Integer.BYTES;
  static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  private final SocketChannel channel = SocketChannel.open();
  private final ByteBuffer request;
  private final ByteBuffer response;

  EchoConnection(InetSocketAddress peer, int maxRequestBytes, int maxResponseBytes)
      throws IOException {
    checkMessageSize(Math.max(maxRequestBytes, maxResponseBytes));
    // A tunnel may compress what it carries.
    byte[] content = new byte[HEADER_BYTES + maxRequestBytes];
    new SplittableRandom().nextBytes(content);
    request = ByteBuffer.allocateDirect(content.length).put(content);
    response = ByteBuffer.allocateDirect(maxResponseBytes);
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      channel.socket().connect(peer, CONNECT_TIMEOUT_MILLIS);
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

  static void checkMessageSize(int byteCount) throws IOException {
    if (byteCount < 1 || byteCount > MAX_MESSAGE_BYTES) {
      throw new IOException(
          "A message has %d bytes; expected 1 to %d".formatted(byteCount, MAX_MESSAGE_BYTES));
    }
  }

  static void readFully(SocketChannel channel, ByteBuffer buffer, int byteCount)
      throws IOException {
    buffer.clear().limit(byteCount);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer) < 0) {
        throw new EOFException("the peer closed the connection");
      }
    }
  }

  void sendRequest(int requestBytes, int responseBytes) throws IOException {
    channel.write(
        request
            .clear()
            .putInt(0, requestBytes)
            .putInt(Integer.BYTES, responseBytes)
            .limit(HEADER_BYTES + requestBytes));
  }

  void receiveResponse(int responseBytes) throws IOException {
    readFully(channel, response, responseBytes);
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
