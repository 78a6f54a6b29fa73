package io.puffinwal.server.metadata;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The {@link ClusterStateStore} of one incarnation of a node. All queued changes share one
 * compare-and-set. Not thread-safe.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A change completes only after it has run on a state that was current at some time after its
 *       submission, so "nothing to do" is never concluded from a stale cache.
 *   <li>A change completes only when no write that includes it can still be applied. After an
 *       unknown outcome the key's version is therefore raised, even if nothing is left to change.
 *   <li>A state with another incarnation of this node is never published or changed. The start of
 *       that incarnation raised the key's version, so every later write of this one conflicts.
 * </ul>
 */
public final class BatchingClusterStateStore implements ClusterStateStore {
  private record Update(UnaryOperator<ClusterState> change, Runnable onComplete) {}

  private final EventLoop loop;
  private final MetadataStore metadataStore;
  private final String nodeId;
  private final long incarnation;
  private final Consumer<Throwable> onFatalError;
  private final RetryTimer readRetryTimer;
  private final RetryTimer writeRetryTimer;
  private final List<Consumer<ClusterState>> listeners = new ArrayList<>();
  private final List<Update> updates = new ArrayList<>();
  private final List<Runnable> refreshCallbacks = new ArrayList<>();
  private StoredClusterState current;

  /** The expected version of the last write with an unknown outcome. */
  private int unresolvedKeyVersion = MetadataStore.ABSENT_VERSION;

  private boolean isStopped;

  private BatchingClusterStateStore(
      EventLoop loop,
      MetadataStore metadataStore,
      String nodeId,
      StoredClusterState initial,
      Consumer<Throwable> onFatalError) {
    this.loop = loop;
    this.metadataStore = metadataStore;
    this.nodeId = nodeId;
    this.onFatalError = onFatalError;
    current = initial;
    incarnation = initial.state().getNode(nodeId).incarnation();
    readRetryTimer = new RetryTimer(loop);
    writeRetryTimer = new RetryTimer(loop);
  }

  /**
   * Starts to watch the cluster state.
   *
   * @param initial the state that this process wrote to begin its incarnation
   * @param onFatalError called once if the node is removed or started again; no callback follows
   */
  public static BatchingClusterStateStore start(
      EventLoop loop,
      MetadataStore metadataStore,
      String nodeId,
      StoredClusterState initial,
      Consumer<Throwable> onFatalError) {
    var store = new BatchingClusterStateStore(loop, metadataStore, nodeId, initial, onFatalError);
    metadataStore.watch(StoredClusterState.KEY, store::acceptValue);
    return store;
  }

  @Override
  public ClusterState getState() {
    return current.state();
  }

  @Override
  public Message describeChanges(long baseVersion) {
    return current.ages().describeChanges(current.state(), baseVersion);
  }

  @Override
  public void addListener(Consumer<ClusterState> listener) {
    listeners.add(listener);
  }

  @Override
  public void update(UnaryOperator<ClusterState> change, Runnable onComplete) {
    updates.add(new Update(change, onComplete));
    if (updates.size() == 1) {
      loop.execute(() -> writeUpdates(0));
    }
  }

  @Override
  public void refresh(Runnable onComplete) {
    refreshCallbacks.add(onComplete);
    if (refreshCallbacks.size() == 1) {
      loop.execute(this::readState);
    }
  }

  /** Ends all callbacks and writes. One write may still be in flight. */
  public void close() {
    isStopped = true;
  }

  /** Applies the queued updates; the first {@code refreshedCount} precede the last read. */
  private void writeUpdates(int refreshedCount) {
    if (isStopped) {
      return;
    }
    StoredClusterState base = current;
    int updateCount = updates.size();
    ClusterState changedState = base.state();
    for (int index = 0; index < updateCount; index++) {
      changedState = updates.get(index).change().apply(changedState);
    }
    if (changedState.equals(base.state()) && base.keyVersion() > unresolvedKeyVersion) {
      completeUpdates(refreshedCount);
      return;
    }
    StoredClusterState successor = base.createSuccessor(changedState);
    successor.write(
        metadataStore,
        result -> {
          if (result == MetadataStore.WriteResult.SUCCESS) {
            writeRetryTimer.resetBackoff();
            publishState(successor);
            completeUpdates(updateCount);
            return;
          }
          if (result == MetadataStore.WriteResult.UNKNOWN) {
            unresolvedKeyVersion = base.keyVersion();
          }
          writeRetryTimer.scheduleRetry(this::refreshAndWriteUpdates);
        });
  }

  private void refreshAndWriteUpdates() {
    int updateCount = updates.size();
    refresh(() -> writeUpdates(updateCount));
  }

  private void completeUpdates(int updateCount) {
    List<Update> completed = removeFirst(updates, updateCount);
    if (updateCount == 0) {
      refreshAndWriteUpdates();
    } else if (!updates.isEmpty()) {
      loop.execute(() -> writeUpdates(0));
    }
    if (!isStopped) {
      completed.forEach(update -> update.onComplete().run());
    }
  }

  private void readState() {
    if (isStopped) {
      return;
    }
    int callbackCount = refreshCallbacks.size();
    metadataStore.read(
        StoredClusterState.KEY,
        value -> {
          if (value == null) {
            readRetryTimer.scheduleRetry(this::readState);
            return;
          }
          if (value.version() < 0) {
            stop("The metadata store no longer holds the cluster state");
          }
          readRetryTimer.resetBackoff();
          acceptValue(value);
          List<Runnable> completed = removeFirst(refreshCallbacks, callbackCount);
          if (!refreshCallbacks.isEmpty()) {
            loop.execute(this::readState);
          }
          if (!isStopped) {
            completed.forEach(Runnable::run);
          }
        });
  }

  private void acceptValue(MetadataStore.VersionedValue value) {
    if (value.version() > current.keyVersion()) {
      publishState(StoredClusterState.decode(value));
    }
  }

  private void publishState(StoredClusterState stored) {
    if (isStopped || stored.keyVersion() <= current.keyVersion()) {
      return;
    }
    NodeInfo node = stored.state().nodes().get(nodeId);
    if (!stored.state().clusterId().equals(current.state().clusterId())) {
      stop("The metadata store holds another cluster, " + stored.state().clusterId());
    } else if (node == null) {
      stop("The node has been removed from the cluster");
    } else if (node.incarnation() != incarnation) {
      stop("Another process has started as this node at " + node.address());
    } else {
      current = stored;
      List.copyOf(listeners).forEach(listener -> listener.accept(stored.state()));
    }
  }

  private void stop(String cause) {
    if (!isStopped) {
      isStopped = true;
      onFatalError.accept(new NodeSupersededException(cause, nodeId, incarnation));
    }
  }

  private static <T> List<T> removeFirst(List<T> queue, int count) {
    List<T> removed = List.copyOf(queue.subList(0, count));
    queue.subList(0, count).clear();
    return removed;
  }
}
