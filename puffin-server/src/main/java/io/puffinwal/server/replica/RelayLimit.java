package io.puffinwal.server.replica;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * R7: bounds what relays for readers add to a node that refuses live records. A writer that waits
 * for space never reaches the bound on bytes, but one of release 0.3.0 does. Not thread-safe.
 */
final class RelayLimit {
  /** A blocked writer retransmits at least once a second. */
  private static final long WRITER_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final EventLoop loop;
  private final ReplicaLimit replicaLimit;

  RelayLimit(EventLoop loop, ReplicaLimit replicaLimit) {
    this.loop = loop;
    this.replicaLimit = replicaLimit;
  }

  /** Records that this node has refused the writer's own records as full. */
  void recordWriterRefusal(Replica segment) {
    segment.lastWriterRefusalNanos = loop.getNanoTime();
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
  boolean isExceeded(QuorumLogId id, @Nullable Replica segment) {
    return replicaLimit.refusesRelayedRecords(id, ReplicaTable.getStateOrEmpty(segment))
        || (segment != null
            && segment.excessBytes >= Limits.MAX_TAIL_BYTES
            && segment.getLog().getRetainedBytes() >= Limits.MAX_TAIL_BYTES
            && loop.getNanoTime() - segment.lastWriterRefusalNanos < WRITER_TIMEOUT_NANOS);
  }
}
