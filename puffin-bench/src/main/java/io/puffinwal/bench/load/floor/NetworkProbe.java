package io.puffinwal.bench.load.floor;

import io.puffinwal.bench.load.result.Percentiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Times bare TCP round trips to an {@link EchoServer}, back to back. */
public final class NetworkProbe {
  private static final int MESSAGE_BYTES = 1024;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);

  private NetworkProbe() {}

  public static Percentiles measureRoundTrips(InetSocketAddress peer, Duration duration)
      throws IOException {
    var connection = new EchoConnection(peer, MESSAGE_BYTES, MESSAGE_BYTES);
    CompletableFuture.delayedExecutor(
            duration.plus(RESPONSE_TIMEOUT).toNanos(), TimeUnit.NANOSECONDS)
        .execute(connection::close);
    try (connection) {
      return OperationTimer.timeOperations(
          duration,
          _ -> {
            connection.sendRequest(MESSAGE_BYTES, MESSAGE_BYTES);
            connection.receiveResponse(MESSAGE_BYTES);
          });
    } catch (IOException exception) {
      throw EchoConnection.describeFailure(peer, exception);
    }
  }
}
