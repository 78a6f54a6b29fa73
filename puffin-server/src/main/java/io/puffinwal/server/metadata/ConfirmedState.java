package io.puffinwal.server.metadata;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ClusterStateCodec;
import io.puffinwal.protocol.message.ClusterDelta;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetClusterDelta;
import io.puffinwal.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R23: the latest cluster state that nodes in a majority of zones are known to hold on disk. Only
 * such a state counts votes, here or in a client: a rollback past any other could go unnoticed, and
 * its generations would then be assigned again. Not thread-safe.
 */
public final class ConfirmedState {
  private final List<Runnable> listeners = new ArrayList<>();
  private @Nullable StoredClusterState confirmed;

  /** The checksum of {@link #confirmed}; null until a client requests that state. */
  private @Nullable Integer checksum;

  /** Nearly all clients ask for the same delta. */
  private @Nullable Message lastChanges;

  /** Returns null until this process has confirmed a state. */
  public @Nullable ClusterState findState() {
    return confirmed == null ? null : confirmed.state();
  }

  /** Returns 0 until this process has confirmed a state. */
  public long getVersion() {
    return confirmed == null ? 0 : confirmed.state().version();
  }

  /** Returns the response to {@code request}. */
  public Message describeChanges(GetClusterDelta request) {
    if (confirmed == null) {
      return Failure.ofUnavailable("the node has not reached a majority of zones since its start");
    }
    if (checksum == null) {
      checksum = ClusterStateCodec.computeChecksum(confirmed.state());
    }
    if (request.baseVersion() == GetClusterDelta.WHOLE_STATE.baseVersion()) {
      return new ClusterStateResponse(confirmed.state());
    }
    if (lastChanges instanceof ClusterDelta delta && delta.baseVersion() == request.baseVersion()) {
      return delta;
    }
    lastChanges =
        confirmed.ages().describeChanges(confirmed.state(), checksum, request.baseVersion());
    return lastChanges;
  }

  /** Calls {@code listener} after each change. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void advanceTo(StoredClusterState stored) {
    if (stored.state().version() > getVersion()) {
      confirmed = stored;
      checksum = null;
      lastChanges = null;
      listeners.forEach(Runnable::run);
    }
  }
}
