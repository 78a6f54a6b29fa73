package io.puffinwal.bench.load.floor;

import io.puffinwal.bench.load.result.Percentiles;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;

/** Times bare TCP round trips to an {@link EchoServer}. */
public final class NetworkProbe {
  private static final int MESSAGE_BYTES = 1024;
  private static final int TIMEOUT_MILLIS = 10_000;

  private NetworkProbe() {}

  public static Percentiles measureRoundTrips(InetSocketAddress peer, Duration duration)
      throws IOException {
    try (var socket = new Socket()) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.connect(peer, TIMEOUT_MILLIS);
      byte[] message = new byte[MESSAGE_BYTES];
      return OperationTimer.timeOperations(
          duration,
          _ -> {
            socket.getOutputStream().write(message);
            if (socket.getInputStream().readNBytes(message, 0, MESSAGE_BYTES) < MESSAGE_BYTES) {
              throw new EOFException("the peer closed the connection");
            }
          });
    } catch (IOException exception) {
      throw new IOException(
          "Round trip to %s failed: %s. Is 'bench echo' running there?".formatted(peer, exception),
          exception);
    }
  }
}
