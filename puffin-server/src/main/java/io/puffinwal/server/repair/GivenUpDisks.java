package io.puffinwal.server.repair;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.CheckNode;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * R22: tracks whether a disk that an operator has given up, or a kept copy of it, still exists. It
 * may hold the only metadata entry that lists a segment of this node. Not thread-safe.
 */
final class GivenUpDisks {
  /** A node answers only after a durable write, so it is asked at most once in this interval. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  private final NodeContext context;
  private final Set<String> polledNodeIds = new HashSet<>();

  /** The incarnation in which each node had no kept copy. Only a start creates one. */
  private final Map<String, Long> reconciledIncarnations = new HashMap<>();

  GivenUpDisks(NodeContext context) {
    this.context = context;
  }

  /** Returns true if no such disk or copy exists. Otherwise asks the nodes, for a later call. */
  boolean checkReconciled() {
    boolean isReconciled = true;
    for (NodeInfo node : context.cluster().getState().nodes().values()) {
      if (node.incarnation() == 0 || node.minDiskIncarnation() == 0) {
        continue;
      }
      if (node.isGivenUp()) {
        return false;
      }
      if (reconciledIncarnations.getOrDefault(node.id(), 0L) != node.incarnation()) {
        isReconciled = false;
        pollNode(node);
      }
    }
    return isReconciled;
  }

  private void pollNode(NodeInfo node) {
    if (!polledNodeIds.add(node.id())) {
      return;
    }
    context.requestPeer(
        node.id(),
        TrafficClass.BULK,
        new CheckNode(),
        response -> {
          if (response instanceof NodeCheck check && check.keptCopyPaths().isEmpty()) {
            reconciledIncarnations.put(node.id(), node.incarnation());
          }
          context.loop().schedule(POLL_INTERVAL.toNanos(), () -> polledNodeIds.remove(node.id()));
        });
  }
}
