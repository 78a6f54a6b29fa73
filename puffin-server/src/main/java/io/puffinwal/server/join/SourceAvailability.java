package io.puffinwal.server.join;

import io.puffinwal.protocol.cluster.JoinRule;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Tracks which source nodes are silent. This orders and paces joins; safety never depends on it.
 */
final class SourceAvailability {
  private final NodeContext context;
  private final SourceRouter router;
  private final long timeoutNanos;

  /** For each node, the time of the first request since its last successful response. */
  private final Map<String, Long> silentSinceNanos = new HashMap<>();

  SourceAvailability(NodeContext context, Duration timeout) {
    this.context = context;
    router = new SourceRouter(context);
    timeoutNanos = timeout.toNanos();
  }

  SourceRouter getRouter() {
    return router;
  }

  void recordRequest(String nodeId) {
    silentSinceNanos.putIfAbsent(nodeId, context.loop().getNanoTime());
  }

  void recordSuccess(String nodeId) {
    silentSinceNanos.remove(nodeId);
  }

  void reset() {
    silentSinceNanos.clear();
  }

  boolean isUnreachable(String nodeId) {
    Long sinceNanos = silentSinceNanos.get(nodeId);
    return isDown(nodeId)
        || (sinceNanos != null && context.loop().getNanoTime() - sinceNanos >= timeoutNanos);
  }

  /** Returns false if a join could only occupy a slot until its requests fail. */
  boolean hasResponsiveSources(Membership membership) {
    return createRule(membership).hasSufficientAnswers(this::isResponsive);
  }

  /** Like {@link #hasResponsiveSources}, without nodes that answer pings although they are down. */
  boolean hasWorkingSources(Membership membership) {
    return createRule(membership).hasSufficientAnswers(this::isWorking);
  }

  JoinRule createRule(Membership membership) {
    return new JoinRule(membership, context.cluster().getState().nodes());
  }

  /** Returns true if enough voters respond for the partition to commit. */
  boolean hasResponsiveQuorum(Membership membership) {
    return Integer.bitCount(
            membership.selectZones(member -> member.isVoter() && isWorking(member.nodeId())))
        >= membership.getQuorumSize();
  }

  private boolean isDown(String nodeId) {
    NodeInfo node = context.cluster().getState().nodes().get(nodeId);
    return node == null || node.condition() == NodeInfo.Condition.DOWN;
  }

  boolean isWorking(String nodeId) {
    return isResponsive(nodeId) && !isDown(nodeId);
  }

  boolean isResponsive(String nodeId) {
    return nodeId.equals(context.table().getNodeId()) || router.isReachable(nodeId);
  }
}
