package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.GetNodeMetadata;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.protocol.message.PrepareRebuild;
import io.puffinwal.protocol.message.RecordStart;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.metadata.BatchingClusterStateStore;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.metadata.MetadataRefusal;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.NodeRestartException;
import io.puffinwal.server.metadata.NodeSupersededException;
import io.puffinwal.server.metadata.RebuildPromise;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.LogStore;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R20, R21: takes a node from an opened store to the point where it may serve, and then keeps its
 * disk mark recorded. Not thread-safe.
 *
 * <ol>
 *   <li>Read the recorded mark and compare the disk with it. Wait for as long as the cluster state
 *       does not descend from the copy on the disk (R23). Copy the disk if the state requires it
 *       (R22). A given-up node also waits until it reaches its peers.
 *   <li>In one write, raise the incarnation and vacate the node's voters, as lost if the disk is
 *       behind the mark or damaged. After a conflict, a running node makes that write.
 *   <li>Claim the mark's entry, on condition that it has not changed since step 1.
 *   <li>Store the cluster state, begin the incarnation on disk and record its first mark.
 * </ol>
 *
 * <p>Steps 1 to 3 start over unless both writes are acknowledged: a process that finds its intended
 * incarnation after an unknown outcome cannot tell its own write from a competing process's. The
 * incarnation is the version of the state that introduces it, so it is never reused, not even by a
 * node that is removed and registered again. They also start over after a {@link PrepareRebuild}.
 */
public final class NodeStartup {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeStartup.class);
  private static final Duration MARK_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_SHUTDOWN_ATTEMPTS = 8;

  private final EventLoop loop;
  private final Network network;
  private final LogStore store;
  private final Consumer<Runnable> whenDurable;
  private final MetadataStore metadataStore;
  private final String advertisedAddress;
  private final @Nullable String expectedZone;
  private final Consumer<Throwable> onFatalError;
  private final Consumer<ClusterStateStore> onStarted;
  private final Backoff backoff = MetadataStore.createBackoff();
  private final String nodeId;
  private final @Nullable StoredClusterState diskState;
  private final AutomaticRebuilder rebuilder;
  private final CopyAnnouncer announcer;
  private final HistoryKeeper keeper;
  private final PeerReachability reachability;
  private final RebuildPromise promise;
  private final StartHistory startHistory;
  private final StateMigration migration;
  private @Nullable MetadataRefusal refusal;
  private @Nullable StartForwarder forwarder;
  private @Nullable MarkRecorder markRecorder;
  private @Nullable BatchingClusterStateStore stateStore;
  private EventLoop.@Nullable Timer markTimer;
  private boolean hasRebuildPromise;
  private boolean hasLoggedOutage;
  private boolean isStopped;

  /**
   * Prepares the start of the node whose disk is {@code store}.
   *
   * @param whenDurable runs a task once all writes so far are durable
   * @param expectedZone the zone of this machine, if the configuration states it
   * @param onFatalError called at most once, with a {@link ClusterOperationException} if the start
   *     is refused, a {@link NodeSupersededException} if the node is removed or started elsewhere,
   *     or a {@link NodeRestartException}
   * @param onStarted called when the node may serve
   */
  public NodeStartup(
      EventLoop loop,
      Network network,
      LogStore store,
      Consumer<Runnable> whenDurable,
      MetadataStore metadataStore,
      KeptCopies keptCopies,
      StartHistory startHistory,
      StateMigration migration,
      String advertisedAddress,
      @Nullable String expectedZone,
      Consumer<Throwable> onFatalError,
      Consumer<ClusterStateStore> onStarted) {
    this.loop = loop;
    this.network = network;
    this.store = store;
    this.whenDurable = whenDurable;
    this.metadataStore = metadataStore;
    this.startHistory = startHistory;
    this.migration = migration;
    this.advertisedAddress = advertisedAddress;
    this.expectedZone = expectedZone;
    this.onFatalError = onFatalError;
    this.onStarted = onStarted;
    nodeId = store.getNodeId();
    promise = new RebuildPromise(store.getNodeMetadata(), store::writeNodeMetadata);
    diskState = StoredClusterState.decodeCopy(promise.getCopy());
    keeper = new HistoryKeeper(loop, store, keptCopies);
    reachability = new PeerReachability(loop, network, nodeId);
    announcer = new CopyAnnouncer(metadataStore, nodeId, advertisedAddress);
    rebuilder = new AutomaticRebuilder(loop, network, metadataStore, nodeId, this::fail);
  }

  /**
   * Starts the sequence, which waits for as long as the metadata store is unreachable, empty or
   * older than the disk.
   */
  public void start() {
    readMetadata();
  }

  /**
   * Vacates the node's voters, which tells the controller to expect a restart, records the final
   * mark and calls {@code onStopped}, possibly during this call. Gives up if the metadata store is
   * unreachable. The node must have stopped responding, so that the mark covers all its responses.
   */
  public void stop(Runnable onStopped) {
    boolean wasRunning = !isStopped;
    stopTimers();
    if (!wasRunning || markRecorder == null || stateStore == null) {
      onStopped.run();
      return;
    }
    stateStore.close();
    MarkRecorder recorder = markRecorder;
    announceShutdown(
        stateStore.getLatest(),
        MAX_SHUTDOWN_ATTEMPTS,
        () -> recorder.recordMark(isRecorded -> onStopped.run()));
  }

  /** Lets the running node supply its state, and fetch those of {@code peers} when it needs to. */
  public void startStateExchange(Dispatcher dispatcher, NodePool peers) {
    dispatcher.register(
        MessageType.GET_NODE_METADATA,
        GetNodeMetadata.class,
        (session, requestId, request) ->
            answerQuery(request, response -> session.respond(requestId, response)));
    dispatcher.register(
        MessageType.PREPARE_REBUILD,
        PrepareRebuild.class,
        (session, requestId, request) ->
            promiseRebuild(request, response -> session.respond(requestId, response)));
    var poller = new PeerStatePoller(nodeId, Objects.requireNonNull(stateStore), peers);
    loop.schedulePeriodically(PeerStatePoller.INTERVAL, poller::pollNextPeer);
    loop.schedulePeriodically(PeerStatePoller.INTERVAL, this::handleRefusal);
    new StateConfirmer(loop, nodeId, stateStore, peers, poller).start(dispatcher);
    new TransitionRecorder(nodeId, stateStore, this::createNodeMetadata)
        .registerHandlers(dispatcher);
  }

  /** The last periodic read may precede a loss of the store, so a verification needs its own. */
  private void answerQuery(GetNodeMetadata request, Consumer<NodeMetadata> onResponse) {
    if (!request.verifiesStore()
        || !Objects.requireNonNull(stateStore).isFollowingMetadataStore()) {
      onResponse.accept(createNodeMetadata());
      return;
    }
    StoredClusterState known = stateStore.getLatest();
    metadataStore.read(
        StoredClusterState.KEY,
        value -> {
          if (!isStopped) {
            StoredClusterState stored =
                value == null ? null : StoredClusterState.decodeCopy(value.value());
            onResponse.accept(
                createNodeMetadata(
                    stored != null
                        && stored.rollback() == StoredClusterState.Rollback.NONE
                        && stored.includesState(known)));
          }
        });
  }

  private void handleRefusal() {
    MetadataRefusal currentRefusal = Objects.requireNonNull(stateStore).findRefusal().orElse(null);
    if (isStopped || currentRefusal == null || currentRefusal.isForeign()) {
      return;
    }
    announcer.announceAddress();
    if (currentRefusal.holdsLostState()) {
      announcer.announceCopy(stateStore.getState().version());
    }
    if (!currentRefusal.equals(MetadataRefusal.ABSENT)) {
      rebuilder.requestRebuild(stateStore.getState());
    }
  }

  /** Returns why the node does not serve yet. */
  public String describeWait() {
    return refusal == null
        ? Objects.requireNonNullElse(
            keeper.findWaitCause(),
            Objects.requireNonNullElse(
                reachability.findWaitCause(), "the node is starting and needs the metadata store"))
        : refusal.formatMessage();
  }

  /** Passes the response to {@code onDurable}, possibly during this call. */
  public void promiseRebuild(PrepareRebuild request, Consumer<NodeMetadata> onDurable) {
    hasRebuildPromise = true;
    StoredClusterState latest =
        stateStore == null
            ? StoredClusterState.decodeCopy(promise.getCopy())
            : stateStore.getLatest();
    promise.promiseVersion(
        request.version(),
        latest == null ? 0 : latest.state().version(),
        () -> onDurable.accept(createNodeMetadata()));
    if (stateStore != null) {
      stateStore.promiseRebuild(promise.getVersion());
    }
  }

  /** Returns this node's copy of the cluster state. */
  public NodeMetadata createNodeMetadata() {
    return createNodeMetadata(/* followsStore= */ false);
  }

  private NodeMetadata createNodeMetadata(boolean followsStore) {
    if (stateStore != null) {
      return new NodeMetadata(
          store.getClusterId(),
          nodeId,
          NodeMetadata.Status.SERVING,
          stateStore.findRefusal().isPresent(),
          store.getDurableMark().incarnation(),
          stateStore.getLatestValue(),
          promise.getVersion(),
          followsStore);
    }
    return new NodeMetadata(
        store.getClusterId(),
        nodeId,
        isDiskEmpty() || (diskState == null && store.hasLostState())
            ? NodeMetadata.Status.EMPTY
            : NodeMetadata.Status.STARTING,
        refusal != null,
        store.getDurableMark().incarnation(),
        promise.getCopy(),
        promise.getVersion(),
        followsStore);
  }

  private boolean isDiskEmpty() {
    return store.getDurableMark().incarnation() == 0;
  }

  private void readMetadata() {
    hasRebuildPromise = false;
    readKey(
        RecordedMark.getKey(nodeId),
        markValue ->
            readKey(StoredClusterState.KEY, stateValue -> verifyMetadata(markValue, stateValue)));
  }

  private void readKey(String key, Consumer<MetadataStore.VersionedValue> callback) {
    metadataStore.read(
        key,
        value -> {
          if (isStopped) {
            return;
          }
          if (value != null) {
            callback.accept(value);
            return;
          }
          if (!hasLoggedOutage) {
            hasLoggedOutage = true;
            LOGGER.warn("Node {} is waiting for the metadata store before it serves", nodeId);
          }
          backoff.scheduleRetry(loop, this::readMetadata);
        });
  }

  private void verifyMetadata(
      MetadataStore.VersionedValue markValue, MetadataStore.VersionedValue stateValue) {
    if (stateValue.version() == MetadataStore.ABSENT_VERSION) {
      waitForRebuild(MetadataRefusal.ABSENT);
      return;
    }
    StoredClusterState stored = StoredClusterState.decode(stateValue);
    if (!acceptState(stateValue, stored)) {
      return;
    }
    if (keeper.needsCopy(stored.state())) {
      keeper.createCopy(this::readMetadata);
      return;
    }
    if (stored.state().featureLevel() < Release.MIN_FEATURE_LEVEL) {
      migration.migrateState(
          new StateMigration.Attempt(
              loop,
              network,
              store,
              metadataStore,
              stateValue,
              () -> backoff.scheduleRetry(loop, this::readMetadata),
              this::fail));
    } else if (reachability.checkReachability(stored.state())) {
      raiseIncarnation(markValue, stateValue, stored);
    } else {
      backoff.scheduleRetry(loop, this::readMetadata);
    }
  }

  private void raiseIncarnation(
      MetadataStore.VersionedValue markValue,
      MetadataStore.VersionedValue stateValue,
      StoredClusterState stored) {
    DiskMark recordedMark = RecordedMark.decode(markValue).mark();
    Lineage.Write base = stored.lineage().getLastWrite();
    var start =
        new RecordStart(
            nodeId,
            base.version(),
            base.writerId(),
            advertisedAddress,
            loop.getRelease(),
            store.hasLostState() || store.getDurableMark().compareTo(recordedMark) < 0,
            isDiskEmpty());
    Consumer<@Nullable StoredClusterState> onWritten =
        started -> {
          if (started != null) {
            startHistory.recordStart(started, nodeId);
          }
          continueIf(
              started != null, () -> claimMark(markValue, start, Objects.requireNonNull(started)));
        };
    boolean isOnlyAttempt = startHistory.recordAttempt(advertisedAddress);
    if (forwarder != null && forwarder.tryForward(start, stored, onWritten)) {
      return;
    }
    // A start that a restore has undone can have the same content. With the same writer id, this
    // process would accept that history, and vote as members that it has not joined.
    StoredClusterState successor =
        stored.createSuccessor(
            NodeTransitions.applyStart(stored.state(), start), loop.getRandom().nextLong());
    successor.write(
        metadataStore,
        stateValue,
        result -> {
          if (result == MetadataStore.WriteResult.CONFLICT && isOnlyAttempt) {
            startHistory.recordConflict(advertisedAddress);
          }
          if (result == MetadataStore.WriteResult.CONFLICT && !isStopped) {
            forwarder =
                forwarder == null
                    ? new StartForwarder(loop, network, metadataStore, stored.state())
                    : forwarder;
            forwarder.recordConflict(stored.state());
          }
          onWritten.accept(result == MetadataStore.WriteResult.SUCCESS ? successor : null);
        });
  }

  private void claimMark(
      MetadataStore.VersionedValue markValue, RecordStart start, StoredClusterState started) {
    DiskMark recordedMark = RecordedMark.decode(markValue).mark();
    long incarnation = started.state().getNode(nodeId).incarnation();
    // This incarnation may never reach the mark of another cluster or history. The start has
    // already declared the disk lost, because it is behind that mark.
    var claim =
        new RecordedMark(
            incarnation,
            recordedMark.incarnation() < incarnation ? recordedMark : store.getDurableMark());
    if (NodeTransitions.isLost(started.state(), start)) {
      LOGGER.warn(
          "The disk of node {} is empty, rolled back or damaged; its members are lost and "
              + "rejoin from the other zones: diskMark={} recordedMark={} hasLostState={}",
          nodeId,
          store.getDurableMark(),
          recordedMark,
          store.hasLostState());
    }
    metadataStore.compareAndSet(
        RecordedMark.getKey(nodeId),
        markValue,
        claim.encode(),
        result ->
            continueIf(
                result == MetadataStore.WriteResult.SUCCESS,
                () -> beginIncarnation(started, claim, markValue.version() + 1)));
  }

  private void continueIf(boolean isAcknowledged, Runnable nextStep) {
    if (isStopped) {
      return;
    }
    if (isAcknowledged && !hasRebuildPromise) {
      nextStep.run();
    } else {
      backoff.scheduleRetry(loop, this::readMetadata);
    }
  }

  /** Returns true if the node may start on {@code stored}. Otherwise the start fails or waits. */
  private boolean acceptState(MetadataStore.VersionedValue value, StoredClusterState stored) {
    ClusterState state = stored.state();
    if (!state.clusterId().equals(store.getClusterId())) {
      fail(
          new ClusterOperationException(
              ("The data directory of node %s belongs to cluster %s, but the metadata store holds "
                      + "cluster %s. Check the data directory and the ZooKeeper connect string.")
                  .formatted(nodeId, store.getClusterId(), state.clusterId())));
      return false;
    }
    if (state.featureLevel() > loop.getRelease().maxFeatureLevel()) {
      fail(
          new ClusterOperationException(
              "Node %s has version %s, which supports feature levels up to %d, but the cluster is at level %d. Install a later version."
                  .formatted(
                      nodeId,
                      loop.getRelease().version(),
                      loop.getRelease().maxFeatureLevel(),
                      state.featureLevel())));
      return false;
    }
    NodeInfo node = state.nodes().get(nodeId);
    long diskIncarnation = store.getDurableMark().incarnation();
    boolean includesCopy = diskState == null || stored.includesState(diskState);
    MetadataRefusal newRefusal =
        includesCopy && !stored.includesIncarnation(nodeId, diskIncarnation, diskState)
            ? MetadataRefusal.flagRollback(
                loop.getRandom(), metadataStore, value, stored, diskIncarnation, false)
            : MetadataRefusal.verifyState(
                loop.getRandom(), metadataStore, value, stored, diskState, promise.getVersion());
    if (newRefusal != null) {
      waitForRebuild(newRefusal);
      rebuilder.requestRebuild(diskState == null ? state : diskState.state());
      return false;
    }
    refusal = null;
    // Formatting requires a registered node, so this one has lost its registration since.
    if (node == null) {
      fail(
          new NodeSupersededException(
              "The node is not registered, because it has been removed from the cluster or a restore of ZooKeeper has undone its 'puffin node add'",
              nodeId,
              diskIncarnation));
    } else if (startHistory.isSuperseded(stored, node)) {
      fail(
          new NodeSupersededException(
              "Another process has started as this node at " + node.address(),
              nodeId,
              startHistory.getIncarnation()));
    } else if (expectedZone != null && !expectedZone.equals(node.zone())) {
      fail(
          new ClusterOperationException(
              "Node %s is registered in zone %s, but its configuration states zone %s. Run it on a machine of zone %s, or register a new node for this machine."
                  .formatted(nodeId, node.zone(), expectedZone, node.zone())));
    }
    return !isStopped;
  }

  private void waitForRebuild(MetadataRefusal newRefusal) {
    if (refusal == null) {
      LOGGER.error("Node {} waits before it serves. {}", nodeId, newRefusal.formatMessage());
    }
    refusal = newRefusal;
    announcer.announceAddress();
    if (diskState != null && newRefusal.holdsLostState()) {
      announcer.announceCopy(diskState.state().version());
    }
    backoff.scheduleRetry(loop, this::readMetadata);
  }

  private void announceShutdown(StoredClusterState known, int attemptCount, Runnable onComplete) {
    metadataStore.read(
        StoredClusterState.KEY,
        value -> {
          if (value == null || value.version() == MetadataStore.ABSENT_VERSION) {
            onComplete.run();
            return;
          }
          StoredClusterState stored = StoredClusterState.decode(value);
          NodeInfo node = stored.state().nodes().get(nodeId);
          if (node == null
              || node.incarnation() != known.state().getNode(nodeId).incarnation()
              || !stored.isAcceptableAfter(known)) {
            onComplete.run();
            return;
          }
          stored
              .createSuccessor(NodeTransitions.vacateVoters(stored.state(), nodeId, false))
              .write(
                  metadataStore,
                  value,
                  result -> {
                    if (result == MetadataStore.WriteResult.CONFLICT && attemptCount > 1) {
                      backoff.scheduleRetry(
                          loop, () -> announceShutdown(known, attemptCount - 1, onComplete));
                    } else {
                      onComplete.run();
                    }
                  });
        });
  }

  private void beginIncarnation(StoredClusterState stored, RecordedMark claim, int markKeyVersion) {
    MarkRecorder recorder =
        new MarkRecorder(store, metadataStore, claim, markKeyVersion, this::handleMarkFailure);
    closeForwarder();
    backoff.resetDelay();
    promise.writeState(
        stored.encodeValue(),
        () -> {
          if (!isStopped) {
            store.beginIncarnation(claim.ownerIncarnation());
            whenDurable.accept(() -> recordFirstMark(recorder, stored));
          }
        });
  }

  private void recordFirstMark(MarkRecorder recorder, StoredClusterState stored) {
    recorder.recordMark(
        isRecorded -> {
          if (isStopped) {
            return;
          }
          if (!isRecorded) {
            backoff.scheduleRetry(loop, () -> recordFirstMark(recorder, stored));
            return;
          }
          markRecorder = recorder;
          markTimer = loop.schedulePeriodically(MARK_INTERVAL, recorder::recordMarkIfIdle);
          stateStore =
              BatchingClusterStateStore.start(
                  loop, metadataStore, nodeId, stored, promise, this::fail);
          if (hasRebuildPromise) {
            stateStore.promiseRebuild(promise.getVersion());
          }
          LOGGER.info(
              "Node {} serves: incarnation={} version={} featureLevel={}",
              nodeId,
              stored.state().getNode(nodeId).incarnation(),
              loop.getRelease().version(),
              stored.state().featureLevel());
          onStarted.accept(stateStore);
        });
  }

  /**
   * A later owner of the mark may belong to another history, which only the cluster state shows.
   */
  private void handleMarkFailure(Throwable cause) {
    if (cause instanceof NodeSupersededException && stateStore != null) {
      stateStore.requestVerification();
    } else {
      fail(cause);
    }
  }

  private void fail(Throwable cause) {
    if (!isStopped) {
      stopTimers();
      onFatalError.accept(cause);
    }
  }

  private void closeForwarder() {
    if (forwarder != null) {
      forwarder.close();
    }
  }

  private void stopTimers() {
    isStopped = true;
    closeForwarder();
    if (markTimer != null) {
      markTimer.cancel();
    }
  }
}
