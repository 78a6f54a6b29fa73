package io.puffinwal.server.metadata;

import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ClusterStateStore} of one incarnation of a node. All queued changes share one
 * compare-and-set. States are decoded and encoded in control tasks, and the loop checks each result
 * when it returns (journal/control-tasks.md). Not thread-safe.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Every accepted state descends from the previous one. A metadata store that holds any other
 *       value is treated as unreachable, and the node stops if the history has forked.
 *   <li>A rebuild omits a state that the store has lost and that no node has reported. So the late
 *       acknowledgements and notifications of a refused store are ignored, and after {@link
 *       #promiseRebuild} only a read that starts later, or a rebuild, can yield a later state. None
 *       may precede the promised version.
 *   <li>A change completes only after it has run on a state that was current at some time after its
 *       submission, so "nothing to do" is never concluded from a stale cache.
 *   <li>A change completes only when no write that includes it can still be applied. After an
 *       unknown outcome the key's version is therefore raised, even if nothing is left to change.
 *   <li>A state with another incarnation of this node is never published or changed. The start of
 *       that incarnation raised the key's version, so every later write of this one conflicts.
 * </ul>
 */
public final class BatchingClusterStateStore implements ClusterStateStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchingClusterStateStore.class);

  /** A watch need not report a restored or deleted value, so the key is also read periodically. */
  private static final Duration MIN_VERIFICATION_INTERVAL = Duration.ofSeconds(1);

  /** Larger clusters verify less often, which bounds the metadata store's read rate. */
  private static final int MAX_VERIFICATIONS_PER_INTERVAL = 50;

  private record Update(
      Supplier<UnaryOperator<ClusterState>> prepareChange,
      boolean isOffLoop,
      Runnable onComplete) {}

  private final EventLoop loop;
  private final MetadataStore metadataStore;
  private final String nodeId;
  private final long incarnation;
  private final Consumer<Throwable> onFatalError;
  private final DurableStatePublisher publisher;
  private final ConfirmedState confirmedState;
  private final Backoff readBackoff = MetadataStore.createBackoff();
  private final Backoff writeBackoff = MetadataStore.createBackoff();
  private final List<Update> updates = new ArrayList<>();
  private final List<Runnable> readCallbacks = new ArrayList<>();

  /** The version of the base state of the last write with an unknown outcome. */
  private long unresolvedVersion = -1;

  private long promiseCount;

  /** The value of {@link #promiseCount} when the last accepted read started. */
  private long endedPromiseCount;

  private long promisedVersion;
  private long writerId;
  private @Nullable MetadataRefusal refusal;
  private @Nullable StoredStateDelta watchedDelta;
  private boolean isApplyingDelta;
  private boolean isReadingAfterDelta;
  private boolean hasReadFailed;
  private boolean isStopped;

  private BatchingClusterStateStore(
      EventLoop loop,
      MetadataStore metadataStore,
      String nodeId,
      DurableStatePublisher publisher,
      Consumer<Throwable> onFatalError) {
    this.loop = loop;
    confirmedState = new ConfirmedState(loop);
    this.metadataStore = metadataStore;
    this.nodeId = nodeId;
    this.publisher = publisher;
    this.onFatalError = onFatalError;
    incarnation = publisher.getPublished().state().getNode(nodeId).incarnation();
    writerId = loop.getRandom().nextLong();
  }

  /**
   * Starts to watch the cluster state.
   *
   * @param initial the state that this process wrote to begin its incarnation; it is durable
   * @param onFatalError called once if the node is removed or started again, or the history has
   *     forked; no callback follows
   */
  public static BatchingClusterStateStore start(
      EventLoop loop,
      MetadataStore metadataStore,
      String nodeId,
      StoredClusterState initial,
      DurableStatePublisher.StateWriter stateWriter,
      Consumer<Throwable> onFatalError) {
    var publisher = new DurableStatePublisher(stateWriter, initial);
    var store = new BatchingClusterStateStore(loop, metadataStore, nodeId, publisher, onFatalError);
    metadataStore.watch(StoredStateDelta.KEY, store::handleWatchedValue);
    store.scheduleVerification();
    store.addListener(store::updatePolling);
    store.updatePolling(initial.state());
    return store;
  }

  @Override
  public ClusterState getState() {
    return publisher.getPublished().state();
  }

  /** Returns the latest accepted state, which {@link #getState} returns once it is durable. */
  public StoredClusterState getLatest() {
    return publisher.getLatest().stored();
  }

  /** Returns the encoding of {@link #getLatest}, which the caller must not modify. */
  public byte[] getLatestValue() {
    return publisher.getLatest().value();
  }

  /**
   * Lets a rebuild of the metadata store rely on the present {@link #getLatest}.
   *
   * @param version see {@link RebuildPromise#getVersion}. If it is 0, the promise ends with the
   *     next acceptable read
   */
  public void promiseRebuild(long version) {
    promisedVersion = Math.max(promisedVersion, version);
    promiseCount++;
    watchedDelta = null;
  }

  @Override
  public Optional<MetadataRefusal> findRefusal() {
    return Optional.ofNullable(refusal);
  }

  @Override
  public Lineage.Write getGenerationOrigin(int partition) {
    return publisher.getGenerationOrigin(partition);
  }

  @Override
  public long getRebuiltVersion() {
    return publisher.getPublished().lineage().getRebuiltVersion();
  }

  @Override
  public Lineage.Write getLastWrite() {
    return publisher.getPublished().lineage().getLastWrite();
  }

  @Override
  public boolean includesWrite(Lineage.Write write) {
    return publisher.getPublished().lineage().includesWrite(write);
  }

  /** Returns false while the metadata store is unreachable or refused. */
  public boolean isFollowingMetadataStore() {
    return !hasReadFailed && refusal == null && metadataStore.isConnected();
  }

  @Override
  public ConfirmedState getConfirmedState() {
    return confirmedState;
  }

  public StoredClusterState getPublished() {
    return publisher.getPublished();
  }

  @Override
  public BitSet getChangedPartitions() {
    return publisher.getChangedPartitions();
  }

  @Override
  public void addListener(Consumer<ClusterState> listener) {
    publisher.addListener(listener);
  }

  @Override
  public void update(UnaryOperator<ClusterState> change, Runnable onComplete) {
    addUpdate(new Update(() -> change, /* isOffLoop= */ false, onComplete));
  }

  @Override
  public void updateOffLoop(
      Supplier<UnaryOperator<ClusterState>> prepareChange, Runnable onComplete) {
    addUpdate(new Update(prepareChange, /* isOffLoop= */ true, onComplete));
  }

  private void addUpdate(Update update) {
    updates.add(update);
    if (updates.size() == 1) {
      loop.execute(() -> writeUpdates(0));
    }
  }

  @Override
  public void refresh(Runnable onComplete) {
    requestRead(() -> publisher.runWhenPublished(onComplete));
  }

  /**
   * Accepts the state of a peer in this cluster if it is later, and stops if it has forked. Ignores
   * a {@code copy} that holds no readable state. Then calls {@code onComplete}.
   */
  public void handlePeerCopy(String peerId, byte[] copy, Runnable onComplete) {
    EncodedState known = publisher.getLatest();
    loop.offloadControlTask(
        () -> decodePeerCopy(known, copy),
        peerState -> {
          peerState.ifPresent(state -> handlePeerState(peerId, state));
          onComplete.run();
        });
  }

  private static Optional<EncodedState> decodePeerCopy(EncodedState known, byte[] copy) {
    try {
      return Optional.ofNullable(StoredClusterState.decodeCopy(copy)).map(known::encodeNext);
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }

  private void handlePeerState(String peerId, EncodedState encoded) {
    StoredClusterState peerState = encoded.stored();
    if (getLatest().includesState(peerState)) {
      return;
    }
    if (peerState.includesState(getLatest())) {
      acceptState(encoded);
    } else {
      setRefusal(
          new MetadataRefusal(
              "The metadata store was rolled back, and node %s holds another history: peerVersion=%d nodeVersion=%d"
                  .formatted(peerId, peerState.state().version(), getLatest().state().version()),
              true));
    }
  }

  /** Ends all callbacks and writes. One write may still be in flight. */
  public void close() {
    isStopped = true;
    publisher.close();
  }

  /** The controller is known to run, and each zone's first node covers that zone's paths. */
  private void updatePolling(ClusterState state) {
    String zone = state.getNode(nodeId).zone();
    metadataStore.setFrequentPolling(
        state.controllerNodeId().equals(nodeId)
            || state.nodes().headMap(nodeId).values().stream()
                .noneMatch(node -> node.zone().equals(zone)));
  }

  private void scheduleVerification() {
    int intervalCount = Math.ceilDiv(getState().nodes().size(), MAX_VERIFICATIONS_PER_INTERVAL);
    loop.schedule(
        intervalCount * MIN_VERIFICATION_INTERVAL.toNanos(),
        () -> {
          if (!isStopped) {
            requestVerification();
            scheduleVerification();
          }
        });
  }

  /** Reads the metadata store now, unless a read is pending. */
  public void requestVerification() {
    if (readCallbacks.isEmpty()) {
      requestRead(() -> {});
    }
  }

  /** Applies the queued updates; the first {@code refreshedCount} precede the last read. */
  private void writeUpdates(int refreshedCount) {
    if (isStopped) {
      return;
    }
    EncodedState base = publisher.getLatest();
    if (refusal != null || base.stored().keyVersion() == MetadataStore.ABSENT_VERSION) {
      readAndWriteUpdates();
      return;
    }
    int updateCount = updates.size();
    ClusterState baseState = base.stored().state();
    ClusterState loopResult = applyChanges(baseState, prepareChanges(/* isOffLoop= */ false));
    List<UnaryOperator<ClusterState>> offLoopChanges = prepareChanges(/* isOffLoop= */ true);
    boolean mustWrite = baseState.version() <= unresolvedVersion;
    long attemptWriterId = writerId;
    loop.offloadControlTask(
        () ->
            Optional.of(applyChanges(loopResult, offLoopChanges))
                .filter(changedState -> mustWrite || !changedState.equals(baseState))
                .map(changedState -> StateWrite.encode(base, changedState, attemptWriterId)),
        write -> {
          if (isStopped) {
            return;
          }
          if (write.isEmpty()) {
            completeUpdates(refreshedCount);
          } else if (refusal != null
              || getLatest().state().version() != baseState.version()
              || (!write.get().fitsInRequest() && discardOversizedUpdate(base))) {
            writeUpdates(refreshedCount);
          } else {
            sendWrite(write.get(), updateCount);
          }
        });
  }

  private List<UnaryOperator<ClusterState>> prepareChanges(boolean isOffLoop) {
    return List.copyOf(updates).stream()
        .filter(update -> update.isOffLoop() == isOffLoop)
        .map(update -> update.prepareChange().get())
        .toList();
  }

  private static ClusterState applyChanges(
      ClusterState state, List<UnaryOperator<ClusterState>> changes) {
    ClusterState changedState = state;
    for (UnaryOperator<ClusterState> change : changes) {
      changedState = change.apply(changedState);
    }
    return changedState;
  }

  /** Makes one attempt to write the first {@code updateCount} updates. */
  private void sendWrite(StateWrite write, int updateCount) {
    StoredClusterState base = write.base().stored();
    StoredClusterState successor = write.successor().stored();
    write.send(
        metadataStore,
        result -> {
          if (result == MetadataStore.WriteResult.SUCCESS) {
            if (refusal == null) {
              acceptState(write.successor());
            }
            if (getLatest().includesState(successor)) {
              writeBackoff.resetDelay();
              completeUpdates(updateCount);
              return;
            }
          }
          if (result != MetadataStore.WriteResult.CONFLICT) {
            // A rollback may have discarded this write, so the next one need not descend from it.
            writerId = loop.getRandom().nextLong();
            unresolvedVersion = base.state().version();
          }
          writeBackoff.scheduleRetry(loop, () -> retryWrite(base, result));
        });
  }

  /**
   * Makes the first change that exceeds the limit complete without effect, if there is one. This is
   * so rare that it runs on the loop.
   */
  private boolean discardOversizedUpdate(EncodedState base) {
    ClusterState state = base.stored().state();
    for (int index = 0; index < updates.size(); index++) {
      Update update = updates.get(index);
      ClusterState changedState = update.prepareChange().get().apply(state);
      if (!changedState.equals(state)
          && !StateWrite.encode(base, changedState, writerId).fitsInRequest()) {
        LOGGER.error(
            "Node {} discards a change of the cluster state that exceeds ZooKeeper's request limit: maxBytes={} consumerCount={}. Drop the obsolete consumers.",
            nodeId,
            StoredClusterState.MAX_WRITE_BYTES,
            changedState.consumers().registrations().size());
        updates.set(
            index,
            new Update(UnaryOperator::identity, /* isOffLoop= */ false, update.onComplete()));
        return true;
      }
      state = changedState;
    }
    return false;
  }

  /** After a conflict the watch has usually delivered the competing write, which saves a read. */
  private void retryWrite(StoredClusterState failedBase, MetadataStore.WriteResult result) {
    if (result == MetadataStore.WriteResult.CONFLICT
        && getLatest().keyVersion() > failedBase.keyVersion()) {
      writeUpdates(0);
    } else {
      readAndWriteUpdates();
    }
  }

  private void readAndWriteUpdates() {
    int updateCount = updates.size();
    requestRead(() -> writeUpdates(updateCount));
  }

  private void completeUpdates(int updateCount) {
    List<Update> completed = removeFirst(updates, updateCount);
    if (updateCount == 0) {
      readAndWriteUpdates();
    } else if (!updates.isEmpty()) {
      loop.execute(() -> writeUpdates(0));
    }
    completed.forEach(update -> publisher.runWhenPublished(update.onComplete()));
  }

  /** Calls {@code onRead} after a read that starts later has yielded an acceptable state. */
  private void requestRead(Runnable onRead) {
    readCallbacks.add(onRead);
    if (readCallbacks.size() == 1) {
      loop.execute(this::readState);
    }
  }

  private void readState() {
    if (isStopped) {
      return;
    }
    int callbackCount = readCallbacks.size();
    EncodedState known = publisher.getLatest();
    long initialPromiseCount = promiseCount;
    metadataStore.read(
        StoredClusterState.KEY,
        value -> {
          if (isStopped) {
            return;
          }
          hasReadFailed = value == null;
          if (value == null) {
            readBackoff.scheduleRetry(loop, this::readState);
          } else if (value.version() == MetadataStore.ABSENT_VERSION) {
            setRefusal(MetadataRefusal.ABSENT);
            readBackoff.scheduleRetry(loop, this::readState);
          } else {
            loop.offloadControlTask(
                () -> known.decodeNext(value),
                decoded -> {
                  if (!isStopped
                      && verifyValue(value, decoded, known.stored(), initialPromiseCount)) {
                    completeReads(callbackCount);
                  } else {
                    readBackoff.scheduleRetry(loop, this::readState);
                  }
                });
          }
        });
  }

  private void completeReads(int callbackCount) {
    readBackoff.resetDelay();
    List<Runnable> completed = removeFirst(readCallbacks, callbackCount);
    if (!readCallbacks.isEmpty()) {
      loop.execute(this::readState);
    }
    completed.forEach(Runnable::run);
  }

  /** Accepts or refuses the result of a read that started when {@code known} was the latest. */
  private boolean verifyValue(
      MetadataStore.VersionedValue value,
      EncodedState decoded,
      StoredClusterState known,
      long initialPromiseCount) {
    StoredClusterState stored = decoded.stored();
    if (!stored.state().clusterId().equals(known.state().clusterId())) {
      setRefusal(
          new MetadataRefusal(
              "The metadata store holds another cluster: clusterId=" + stored.state().clusterId(),
              false,
              false,
              true));
      return false;
    }
    // A rebuild that arrived during the read may have merged a fork of `known` and `stored`.
    if (getLatest().lineage().getSupersededVersion() >= known.state().version()
        && !known.includesState(getLatest())) {
      return false;
    }
    setRefusal(
        MetadataRefusal.verifyState(
            loop.getRandom(), metadataStore, value, stored, known, promisedVersion));
    if (refusal != null) {
      return false;
    }
    if (initialPromiseCount == promiseCount) {
      endedPromiseCount = promiseCount;
    }
    acceptState(decoded);
    return getLatest().includesState(stored);
  }

  private void handleWatchedValue(MetadataStore.VersionedValue value) {
    if (isStopped || value.value().length == 0) {
      return;
    }
    var delta = new StoredStateDelta(value.value());
    if (endedPromiseCount < promiseCount) {
      // The store may have lost this state, and a read may end the promise before it is decoded.
      readAfterDelta(delta);
    } else {
      watchedDelta = delta;
      applyDelta(delta);
    }
  }

  /** Applies one delta at a time. A later one covers those that have arrived meanwhile. */
  private void applyDelta(StoredStateDelta delta) {
    if (isApplyingDelta || delta.getKeyVersion() == getLatest().keyVersion()) {
      return;
    }
    if (refusal != null) {
      readAfterDelta(delta);
      return;
    }
    isApplyingDelta = true;
    EncodedState base = publisher.getLatest();
    long initialPromiseCount = promiseCount;
    loop.offloadControlTask(
        () -> Optional.ofNullable(base.applyDelta(delta)),
        result -> {
          isApplyingDelta = false;
          // After a refusal or a promise, the delta may hold a state that the store has lost.
          if (result.isPresent() && refusal == null && promiseCount == initialPromiseCount) {
            acceptState(result.get());
          } else {
            readAfterDelta(delta);
          }
          if (watchedDelta != null && watchedDelta != delta) {
            applyDelta(watchedDelta);
          }
        });
  }

  /** A watch may lag, so only a read can show that the metadata store was rolled back. */
  private void readAfterDelta(StoredStateDelta delta) {
    if (!isReadingAfterDelta) {
      isReadingAfterDelta = true;
      requestRead(
          () -> {
            isReadingAfterDelta = false;
            StoredStateDelta laterDelta = watchedDelta;
            if (laterDelta != null
                && laterDelta != delta
                && laterDelta.getKeyVersion() > getLatest().keyVersion()) {
              applyDelta(laterDelta);
            }
          });
    }
  }

  /** Makes {@code encoded} the latest state, if it includes the present one. */
  private void acceptState(EncodedState encoded) {
    StoredClusterState stored = encoded.stored();
    long rebuiltVersion = stored.lineage().getRebuiltVersion();
    if (isStopped || rebuiltVersion < promisedVersion || !stored.includesState(getLatest())) {
      return;
    }
    if (rebuiltVersion > getLatest().state().version()) {
      endedPromiseCount = promiseCount;
    } else if (endedPromiseCount < promiseCount) {
      return;
    }
    NodeInfo node = stored.state().nodes().get(nodeId);
    if (node == null) {
      stopSuperseded("The node has been removed from the cluster");
    } else if (node.incarnation() == incarnation && node.minDiskIncarnation() > incarnation) {
      stopNode(
          new NodeRestartException(
              "An operator has given up state that this node's data directory may hold"));
    } else if (node.incarnation() == incarnation) {
      publisher.submitState(encoded);
    } else if (node.incarnation() < incarnation
        || stored.lineage().isAssignedByRebuild(node.incarnation())) {
      stopNode(
          new NodeRestartException(
              "The metadata was rebuilt, so the node must rejoin its partitions"));
    } else {
      stopSuperseded("Another process has started as this node at " + node.address());
    }
  }

  private void setRefusal(@Nullable MetadataRefusal newRefusal) {
    if (newRefusal != null && newRefusal.isForked()) {
      stopNode(new NodeRestartException(newRefusal.formatMessage()));
    } else if (newRefusal != null && refusal == null) {
      LOGGER.error("Node {} keeps its last membership. {}", nodeId, newRefusal.formatMessage());
    } else if (newRefusal == null && refusal != null) {
      LOGGER.info("Node {} accepts the metadata store again", nodeId);
      // A rebuild may rely on a reported refusal, which this read may precede.
      promiseRebuild(0);
      readBackoff.resetDelay();
    }
    refusal = newRefusal;
  }

  private void stopSuperseded(String cause) {
    stopNode(new NodeSupersededException(cause, nodeId, incarnation));
  }

  private void stopNode(Throwable cause) {
    if (!isStopped) {
      close();
      onFatalError.accept(cause);
    }
  }

  private static <T> List<T> removeFirst(List<T> queue, int count) {
    List<T> removed = List.copyOf(queue.subList(0, count));
    queue.subList(0, count).clear();
    return removed;
  }
}
