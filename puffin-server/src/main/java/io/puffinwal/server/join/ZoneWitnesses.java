package io.puffinwal.server.join;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.JoinRule;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.protocol.message.ReplicaPage;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * R21: collects the answers of the nodes outside a commit set that {@link JoinRule} requires. A
 * node that has stored one of this process's states has stored all earlier ones, so one answer
 * serves every partition whose generation that state includes. Not thread-safe.
 */
final class ZoneWitnesses {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /** A former voter lists its replicas after this name, so it reads and sends next to none. */
  private static final LogName LAST_NAME = LogName.of(Character.toString(Character.MAX_CODE_POINT));

  private final NodeContext context;
  private final SourceRouter router;
  private final Runnable onAnswer;

  /** The latest version of this process's history that each node has stored. */
  private final Map<String, Long> storedVersionByNodeId = new HashMap<>();

  /** The nodes with a pending request, or one that failed within {@link #RETRY_DELAY}. */
  private final Set<String> requestedNodeIds = new HashSet<>();

  ZoneWitnesses(NodeContext context, SourceRouter router, Runnable onAnswer) {
    this.context = context;
    this.router = router;
    this.onAnswer = onAnswer;
  }

  /** Returns true if the node has stored the state that created the partition's generation. */
  boolean hasAnswered(Partition partition, String nodeId) {
    return storedVersionByNodeId.getOrDefault(nodeId, -1L)
        >= context.cluster().getGenerationOrigin(partition.getIndex()).version();
  }

  /** Asks the nodes outside the commit set that have neither answered nor a pending request. */
  void requestAnswers(Partition partition) {
    Membership membership = partition.getMembership();
    Map<String, NodeInfo> nodes = context.cluster().getState().nodes();
    storedVersionByNodeId.keySet().retainAll(nodes.keySet());
    for (NodeInfo node : nodes.values()) {
      if (!node.isGivenUp()
          && !hasAnswered(partition, node.id())
          && !membership.commitSet().containsNode(node.id())
          && !node.id().equals(context.table().getNodeId())
          && requestedNodeIds.add(node.id())) {
        requestAnswer(partition, node.id());
      }
    }
  }

  /** Every release answers and forwards a {@link JoinRead}, which checks the lineage (R23). */
  private void requestAnswer(Partition partition, String nodeId) {
    Lineage.Write write = context.cluster().getLastWrite();
    router.sendJoinRead(
        nodeId,
        new JoinRead(
            partition.getIndex(),
            partition.getMembership().generation(),
            write.version(),
            write.writerId(),
            List.of(new QuorumLogId(LAST_NAME, partition.getIndex(), 0, 0))),
        response -> {
          if (response instanceof ReplicaPage page && page.result() == Result.OK) {
            storedVersionByNodeId.put(nodeId, write.version());
            requestedNodeIds.remove(nodeId);
            onAnswer.run();
          } else {
            context.loop().schedule(RETRY_DELAY.toNanos(), () -> requestedNodeIds.remove(nodeId));
          }
        });
  }
}
