package io.puffinwal.server.metadata;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.ClusterDelta;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetClusterDelta;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R23: the latest cluster state that nodes in a majority of zones are known to hold on disk. Only
 * such a state counts votes, here or in a client: a rollback past any other could go unnoticed, and
 * its generations would then be assigned again. Not thread-safe.
 */
public final class ConfirmedState {
  private final EventLoop loop;
  private final List<Runnable> listeners = new ArrayList<>();
  private @Nullable StoredClusterState confirmed;

  /**
   * The responses to requests for {@link #confirmed}, by base version. Nearly all clients ask for
   * the same delta, and there are at most {@link ChangeAges#MAX_AGE} others.
   */
  private final Map<Long, PendingDelta> deltaByBaseVersion = new HashMap<>();

  public ConfirmedState(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns null until this process has confirmed a state. */
  public @Nullable ClusterState findState() {
    return confirmed == null ? null : confirmed.state();
  }

  /** Returns 0 until this process has confirmed a state. */
  public long getVersion() {
    return confirmed == null ? 0 : confirmed.state().version();
  }

  public StateNotice createNotice() {
    return new StateNotice(getVersion(), confirmed == null ? 0 : confirmed.state().historyNumber());
  }

  /** Passes the response to {@code request} to {@code onResponse}, possibly during this call. */
  public void describeChanges(GetClusterDelta request, Consumer<Message> onResponse) {
    if (confirmed == null) {
      onResponse.accept(
          Failure.ofUnavailable("the node has not reached a majority of zones since its start"));
    } else if (request.baseVersion() == GetClusterDelta.WHOLE_STATE.baseVersion()
        || !confirmed.ages().coversVersions(getVersion() - request.baseVersion())) {
      onResponse.accept(new ClusterStateResponse(confirmed.state()));
    } else {
      encodeDelta(confirmed, Math.min(request.baseVersion(), getVersion()))
          .runWhenEncoded(onResponse);
    }
  }

  private PendingDelta encodeDelta(StoredClusterState stored, long baseVersion) {
    return deltaByBaseVersion.computeIfAbsent(
        baseVersion,
        _ -> {
          var pending = new PendingDelta();
          loop.offloadControlTask(
              () -> stored.ages().encodeDelta(stored.state(), baseVersion), pending::complete);
          return pending;
        });
  }

  /** Calls {@code listener} after each change. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void advanceTo(StoredClusterState stored) {
    if (stored.state().version() > getVersion()) {
      long previousVersion = getVersion();
      confirmed = stored;
      deltaByBaseVersion.clear();
      if (previousVersion > 0 && stored.ages().coversVersions(getVersion() - previousVersion)) {
        // Commits wait for this delta, so it is encoded while the clients' requests are on the way.
        encodeDelta(stored, previousVersion);
      }
      listeners.forEach(Runnable::run);
    }
  }

  /** A delta, and the requests that wait while it is encoded. */
  private static final class PendingDelta {
    private final List<Consumer<Message>> waiters = new ArrayList<>();
    private @Nullable ClusterDelta delta;

    void runWhenEncoded(Consumer<Message> onResponse) {
      if (delta == null) {
        waiters.add(onResponse);
      } else {
        onResponse.accept(delta);
      }
    }

    void complete(ClusterDelta encoded) {
      delta = encoded;
      waiters.forEach(waiter -> waiter.accept(encoded));
      waiters.clear();
    }
  }
}
