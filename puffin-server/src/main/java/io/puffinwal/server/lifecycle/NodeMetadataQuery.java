package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.server.metadata.StoredClusterState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Asks one node for its {@link NodeMetadata}, whether it serves or is still starting. */
public final class NodeMetadataQuery {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final long REQUEST_ID = 2;

  private NodeMetadataQuery() {}

  /** Returns {@code response}, or a {@link Failure} if its cluster state cannot be decoded. */
  static Message checkResponse(Message response) {
    if (response instanceof NodeMetadata metadata) {
      try {
        StoredClusterState.decodeCopy(metadata.storedState());
      } catch (MalformedDataException e) {
        return Failure.ofUnavailable("its cluster state is unreadable: " + e.getMessage());
      }
    }
    return response;
  }

  /** Returns a future with the response or a {@link Failure}, completed on {@code loop}. */
  public static CompletableFuture<Message> queryNode(
      EventLoop loop, Network network, String address, Message request) {
    CompletableFuture<Message> response = new CompletableFuture<>();
    Connection connection =
        network.connect(
            address,
            TrafficClass.CONTROL,
            new ConnectionListener() {
              @Override
              public void handleMessage(long requestId, Message message) {
                response.complete(checkResponse(message));
              }

              @Override
              public void handleClose(String cause) {
                response.complete(Failure.ofUnavailable(cause));
              }
            });
    connection.send(REQUEST_ID, request);
    EventLoop.Timer timer =
        loop.schedule(
            TIMEOUT.toNanos(),
            () ->
                response.complete(
                    Failure.ofUnavailable("no response for " + TIMEOUT.toMillis() + " ms")));
    return response.whenComplete(
        (_, _) -> {
          timer.cancel();
          connection.close();
        });
  }
}
