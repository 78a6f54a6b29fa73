package io.puffinwal.migration;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetNodeMetadata;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.server.lifecycle.NodeMetadataQuery;
import io.puffinwal.server.metadata.StoredClusterState;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Finds the nodes that serve below {@link Release#MIN_FEATURE_LEVEL}. */
final class OlderNodeQuery {
  private OlderNodeQuery() {}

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
                            response ->
                                isOlderNode(state, response) && olderNodeIds.add(node.id())))
            .toArray(CompletableFuture<?>[]::new);
    // A task, because the future would discard an exception from the callback.
    CompletableFuture.allOf(queries)
        .thenRun(() -> loop.execute(() -> callback.accept(olderNodeIds)));
  }

  private static boolean isOlderNode(ClusterState state, Message response) {
    if (response instanceof NodeMetadata node) {
      StoredClusterState copy = StoredClusterState.decodeCopy(node.storedState());
      return node.clusterId().equals(state.clusterId())
          && node.status() == NodeMetadata.Status.SERVING
          && copy != null
          && copy.state().featureLevel() < Release.MIN_FEATURE_LEVEL;
    }
    // Versions 0.1 and 0.2 do not know the code of the query.
    return response instanceof Failure failure && failure.code() == Failure.Code.INVALID_REQUEST;
  }
}
