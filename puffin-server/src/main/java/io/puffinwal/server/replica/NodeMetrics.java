package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.storage.StoreStatistics;

/** Receives a node's events on its event loop. Implementations must be cheap. */
public interface NodeMetrics {
  NodeMetrics NONE = new NodeMetrics() {};

  /** Counts an append request and the new records that it stored. */
  default void recordAppend(int recordCount, int sizeBytes) {
    recordAppends(1, recordCount, sizeBytes);
  }

  /** Like {@link #recordAppend}, for the totals of several requests. */
  default void recordAppends(int requestCount, int recordCount, int sizeBytes) {}

  /** Reports the responses that one group commit released, and the longest wait among them. */
  default void recordGroupCommit(int responseCount, long maxLatencyNanos) {}

  /** Records the wait of a group commit's oldest frame before and during its disk write. */
  default void recordAppendStages(long queueNanos, long diskNanos) {}

  /** Reports the store's totals after a group commit. */
  default void recordSyncs(StoreStatistics statistics) {}

  /** Counts a response whose result is not OK, such as FENCED or FULL. */
  default void recordResult(Result result) {}

  /** Counts a request that was refused as invalid, unauthorized or excessive. */
  default void recordFailure(Failure.Code code) {}

  /** Counts record bytes sent to readers and peers. */
  default void recordRead(int sizeBytes) {}
}
