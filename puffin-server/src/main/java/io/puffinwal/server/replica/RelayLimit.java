package io.puffinwal.server.replica;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Relay;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * R7: bounds what relays for readers add to a node that refuses live records. The bound on bytes
 * applies while the writer makes progress. Not thread-safe.
 */
final class RelayLimit {
  /** A blocked writer retransmits at least once a second. */
  private static final long WRITER_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final NodeContext context;
  private final EventLoop loop;
  private final ReplicaLimit replicaLimit;

  RelayLimit(NodeContext context) {
    this.context = context;
    loop = context.loop();
    replicaLimit = context.table().getLimit();
  }

  /**
   * Records that this node has refused the writer's own records as full. Retries at the same {@code
   * commitEnd} do not count, because a blocked writer sends no new record until it finds space.
   */
  void recordWriterRefusal(Replica segment, long commitEnd) {
    if (segment.refusedCommitEnd != (int) commitEnd) {
      segment.refusedCommitEnd = (int) commitEnd;
      segment.lastWriterRefusalNanos = loop.getNanoTime();
    }
  }

  /** Counts {@code storedBytes} if the node is full for {@code segment}, and resets otherwise. */
  void recordAppend(Replica segment, boolean isFull, int storedBytes) {
    segment.excessBytes =
        isFull ? Math.min(segment.excessBytes + storedBytes, Limits.MAX_TAIL_BYTES) : 0;
  }

  /**
   * Returns true if a relay must be treated as a live append. The last tail of a writer that has
   * stopped is exempt from the bound on bytes, because another quorum may have acknowledged it.
   */
  boolean isExceeded(Relay relay, @Nullable Replica segment) {
    QuorumLogId id = relay.append().id();
    return (replicaLimit.refusesRelayedRecords(id, ReplicaTable.getStateOrEmpty(segment))
            && hasQuorumWithoutSender(relay))
        || (segment != null
            && segment.excessBytes >= Limits.MAX_TAIL_BYTES
            && segment.getLog().getRetainedBytes() >= Limits.MAX_TAIL_BYTES
            && loop.getNanoTime() - segment.lastWriterRefusalNanos < WRITER_TIMEOUT_NANOS);
  }

  /**
   * If this is false, the next takeover copies the sender's tail, so a refusal saves no replica.
   */
  private boolean hasQuorumWithoutSender(Relay relay) {
    Membership membership =
        context.table().getPartition(relay.append().id().partition()).getMembership();
    int zoneMask =
        membership.selectZones(
            member ->
                member.isVoter()
                    && !member.nodeId().equals(relay.nodeId())
                    && isResponsive(member.nodeId()));
    return Integer.bitCount(zoneMask) >= membership.getQuorumSize();
  }

  private boolean isResponsive(String nodeId) {
    return nodeId.equals(context.table().getNodeId())
        || context.peers().getChannel(nodeId, TrafficClass.CONTROL).isResponsive();
  }
}
