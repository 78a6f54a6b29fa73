package io.puffinwal.server.join;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Tracks, across all joins, which source nodes have been silent for too long to wait for. */
final class SourceAvailability {
  private final NodeContext context;
  private final long timeoutNanos;

  /** For each node, the time of the first request since its last successful response. */
  private final Map<String, Long> silentSinceNanos = new HashMap<>();

  SourceAvailability(NodeContext context, Duration timeout) {
    this.context = context;
    timeoutNanos = timeout.toNanos();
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
    return sinceNanos != null && context.loop().getNanoTime() - sinceNanos >= timeoutNanos;
  }

  /** Returns false if a join could only occupy a slot until its requests fail. */
  boolean hasResponsiveMajority(Membership membership) {
    int responsiveCount = 0;
    for (Member member : membership.members()) {
      if (member.state() != Member.State.LOST && isResponsive(member.nodeId())) {
        responsiveCount++;
      }
    }
    return responsiveCount >= membership.getQuorumSize();
  }

  private boolean isResponsive(String nodeId) {
    return nodeId.equals(context.table().getNodeId())
        || context.peers().getChannel(nodeId, TrafficClass.CONTROL).isResponsive();
  }
}
