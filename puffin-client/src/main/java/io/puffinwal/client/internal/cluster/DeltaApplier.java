package io.puffinwal.client.internal.cluster;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.ClusterDelta;
import org.jspecify.annotations.Nullable;

/**
 * Applies each delta once for all event loops of a client. They receive it at the same moment, and
 * waiting for one of them is faster than running this rarely compiled code in parallel.
 * Thread-safe.
 */
final class DeltaApplier {
  private @Nullable ClusterState lastResult;
  private int lastChecksum;

  /** See {@link ClusterDelta#applyTo}. A reused result does not depend on {@code state}. */
  synchronized @Nullable ClusterState applyDelta(ClusterDelta delta, ClusterState state) {
    if (state.version() >= delta.version()) {
      return state;
    }
    if (lastResult == null
        || lastResult.version() != delta.version()
        || lastChecksum != delta.checksum()) {
      lastResult = delta.applyTo(state);
      lastChecksum = delta.checksum();
    }
    return lastResult;
  }
}
