package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetNodeMetadata;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds the running nodes of versions 0.1 and 0.2, which do not know the code of the query. All of
 * them would exit at the first write of the cluster state in format 3, and could not start again.
 */
final class MigrationCheck {
  private MigrationCheck() {}

  /** Passes their ids to {@code callback}, on {@code loop}. Unreachable nodes count as stopped. */
  @SuppressWarnings("FutureReturnValueIgnored") // No query completes exceptionally.
  static void findOlderNodes(
      EventLoop loop, Network network, ClusterState state, Consumer<SortedSet<String>> callback) {
    SortedSet<String> olderNodeIds = new TreeSet<>();
    CompletableFuture<?>[] queries =
        state.nodes().values().stream()
            .map(
                node ->
                    NodeMetadataQuery.queryNode(
                            loop, network, node.address(), new GetNodeMetadata())
                        .thenApply(
                            response -> isUnknownRequest(response) && olderNodeIds.add(node.id())))
            .toArray(CompletableFuture<?>[]::new);
    // A task, because the future would discard an exception from the callback.
    CompletableFuture.allOf(queries)
        .thenRun(() -> loop.execute(() -> callback.accept(olderNodeIds)));
  }

  private static boolean isUnknownRequest(Message response) {
    return response instanceof Failure failure && failure.code() == Failure.Code.INVALID_REQUEST;
  }
}
