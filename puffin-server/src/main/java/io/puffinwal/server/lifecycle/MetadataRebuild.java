package io.puffinwal.server.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetNodeMetadata;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.protocol.message.PrepareRebuild;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.RebuildPromise;
import io.puffinwal.server.metadata.StoredClusterState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to rebuild the metadata store from the nodes' copies of the cluster state. Used only
 * on its event loop, where its futures complete. They fail with {@link ClusterOperationException};
 * a new attempt is always safe.
 */
public final class MetadataRebuild {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final Network network;
  private final MetadataStore metadataStore;
  private final List<String> endpoints;
  private final boolean acceptsUnreachable;
  private final Message query;
  private final Set<String> queriedAddresses = new HashSet<>();
  private final List<String> answeredAddresses = new ArrayList<>();
  private final SortedMap<String, RebuildPlanner.NodeCopy> copyByNodeId = new TreeMap<>();
  private final SortedMap<String, String> failureByAddress = new TreeMap<>();
  private final List<RebuildPlanner.NodeCopy> allCopies = new ArrayList<>();
  private final SortedMap<String, NodeMetadata> acceptingNodeByAddress = new TreeMap<>();
  private final SortedMap<String, String> denialByAddress = new TreeMap<>();
  private MetadataStore.VersionedValue announcementValue = MetadataStore.VersionedValue.ABSENT;
  private @Nullable UUID clusterId;

  /** Whether the endpoints come from a state, whose addresses another cluster may have reused. */
  private boolean isClusterKnown;

  private @Nullable RebuildPlan plan;
  private MetadataStore.VersionedValue storeValue = MetadataStore.VersionedValue.ABSENT;

  private MetadataRebuild(
      EventLoop loop,
      Network network,
      MetadataStore metadataStore,
      List<String> endpoints,
      boolean acceptsUnreachable,
      Message query) {
    this.query = query;
    this.loop = loop;
    this.network = network;
    this.metadataStore = metadataStore;
    this.endpoints = List.copyOf(endpoints);
    this.acceptsUnreachable = acceptsUnreachable;
  }

  /**
   * Queries {@code endpoints}, the node that has announced a copy, and every node that their states
   * name, and computes the plan. Changes nothing.
   *
   * @param acceptsUnreachable true if the operator states that no unreachable node holds a later
   *     state. A majority of each partition's members must answer in any case
   */
  public static CompletableFuture<MetadataRebuild> prepare(
      EventLoop loop,
      Network network,
      MetadataStore metadataStore,
      List<String> endpoints,
      boolean acceptsUnreachable) {
    return new MetadataRebuild(
            loop, network, metadataStore, endpoints, acceptsUnreachable, new GetNodeMetadata())
        .collectCopies();
  }

  /** Prepares the rebuild of the cluster of {@code knownState}, which needs all its nodes. */
  static CompletableFuture<MetadataRebuild> prepare(
      EventLoop loop, Network network, MetadataStore metadataStore, ClusterState knownState) {
    List<String> addresses = knownState.nodes().values().stream().map(NodeInfo::address).toList();
    var rebuild =
        new MetadataRebuild(loop, network, metadataStore, addresses, false, new GetNodeMetadata());
    rebuild.clusterId = knownState.clusterId();
    rebuild.isClusterKnown = true;
    return rebuild.collectCopies();
  }

  private CompletableFuture<MetadataRebuild> collectCopies() {
    // The store is read last, so that a current store includes every state that a node reported.
    return queryNodes(endpoints)
        .thenCompose(_ -> readKey(CopyAnnouncer.KEY))
        .thenCompose(this::queryAnnouncedNode)
        .thenCompose(_ -> queryMovedNodes())
        .thenCompose(_ -> readKey(StoredClusterState.KEY))
        .thenCompose(value -> verifyStoreOfNodes(value).thenApply(_ -> computePlan(value)));
  }

  public RebuildPlan getPlan() {
    return Objects.requireNonNull(plan);
  }

  /**
   * Repeats {@link #prepare}, and fails if a rebuild is still needed but its preview differs.
   * Follows any wait for a confirmation, so that no node promises a rebuild that is not needed.
   */
  public CompletableFuture<MetadataRebuild> refreshPlan() {
    return repeatQueries(
        new MetadataRebuild(
            loop, network, metadataStore, endpoints, acceptsUnreachable, new GetNodeMetadata()),
        this::hasSamePreview);
  }

  boolean hasSamePreview(MetadataRebuild other) {
    return getPlan().hasSamePreview(other.getPlan());
  }

  /**
   * Asks exactly the nodes that have answered, at once. While it waited for another address, a
   * concurrent rebuild could take some of the promises, and each could then fail the other forever.
   */
  private MetadataRebuild createPromiseRound(long version) {
    var round =
        new MetadataRebuild(
            loop,
            network,
            metadataStore,
            answeredAddresses,
            acceptsUnreachable,
            new PrepareRebuild(version));
    round.queriedAddresses.addAll(queriedAddresses);
    answeredAddresses.forEach(round.queriedAddresses::remove);
    round.failureByAddress.putAll(failureByAddress);
    return round;
  }

  private CompletableFuture<MetadataRebuild> repeatQueries(
      MetadataRebuild round, Predicate<MetadataRebuild> isApproved) {
    return round
        .collectCopies()
        .thenApply(
            current -> {
              if (current.getPlan().isNeeded() && !isApproved.test(current)) {
                throw new ClusterOperationException(
                    "Nothing was written, because the nodes' responses or ZooKeeper's content have changed since the preview: latestVersion=%d reachedNodes=%s. Run the command again."
                        .formatted(
                            current.getPlan().latestVersion(), current.getPlan().reachedNodeIds()));
              }
              return current;
            });
  }

  /** Returns true if every registered node has answered that it refuses the metadata store. */
  boolean isStoreRefusedByAllNodes() {
    return getPlan().failureByNodeId().isEmpty()
        && copyByNodeId.values().stream().allMatch(RebuildPlanner.NodeCopy::refusesStore);
  }

  /** Returns false if the store is flagged, but by a node that has not answered. */
  boolean isRollbackProven() {
    StoredClusterState stored = StoredClusterState.decode(storeValue);
    return !copyByNodeId.entrySet().stream()
        .allMatch(entry -> entry.getValue().isIncludedIn(stored, entry.getKey()));
  }

  /** Returns the value that {@link #apply} replaces. */
  MetadataStore.VersionedValue getStoreValue() {
    return storeValue;
  }

  /**
   * Obtains the nodes' promises, and writes the state that follows from their answers, if it is
   * needed and the metadata store has not changed since.
   */
  public CompletableFuture<@Nullable Void> apply() {
    // A plan that accepts no loss needs no approval, so the answers may differ from the preview.
    return applyIfApproved(
        current ->
            (acceptsUnreachable || !current.getPlan().rivalPartitions().isEmpty())
                ? hasSamePreview(current)
                : current.getPlan().state().clusterId().equals(clusterId));
  }

  /** Like {@link #apply}; {@code isApproved} receives the answers that contain the promises. */
  CompletableFuture<@Nullable Void> applyIfApproved(Predicate<MetadataRebuild> isApproved) {
    if (!getPlan().isNeeded()) {
      return CompletableFuture.<@Nullable Void>completedFuture(null);
    }
    // Concurrent rebuilds thus have different versions, and a node promises only one of them.
    long version =
        getPlan().state().version() + loop.getRandom().nextLong(RebuildPromise.MIN_VERSION_GAP);
    return repeatQueries(createPromiseRound(version), isApproved)
        .thenCompose(
            current -> {
              plan = current.plan;
              return current.writeState();
            });
  }

  /** A running node flags the store after its promise, which can follow this rebuild's read. */
  @SuppressWarnings("FutureReturnValueIgnored") // completion receives every failure.
  private void repeatWriteIfOnlyFlagged(CompletableFuture<@Nullable Void> completion) {
    readKey(StoredClusterState.KEY)
        .thenCompose(
            value -> {
              if (!hasOnlyGainedFlag(value)) {
                throw new ClusterOperationException(
                    "Nothing was written, because ZooKeeper's content has changed since the preview. Run the command again.");
              }
              storeValue = value;
              return writeState();
            })
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                completion.complete(null);
              } else {
                completion.completeExceptionally(failure);
              }
            });
  }

  private boolean hasOnlyGainedFlag(MetadataStore.VersionedValue value) {
    if (storeValue.version() == MetadataStore.ABSENT_VERSION
        || value.version() == MetadataStore.ABSENT_VERSION) {
      return false;
    }
    StoredClusterState previous = StoredClusterState.decode(storeValue);
    StoredClusterState current = StoredClusterState.decode(value);
    return previous.rollback() == StoredClusterState.Rollback.NONE
        && current.rollback() != StoredClusterState.Rollback.NONE
        && current.state().equals(previous.state())
        && current.lineage().equals(previous.lineage());
  }

  private CompletableFuture<@Nullable Void> writeState() {
    CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
    if (!getPlan().isNeeded()) {
      completion.complete(null);
      return completion;
    }
    StoredClusterState.createRebuilt(
            getPlan().state(), getPlan().heads(), loop.getRandom().nextLong(), storeValue.version())
        .write(
            metadataStore,
            storeValue,
            result -> {
              switch (result) {
                case SUCCESS ->
                    metadataStore.compareAndSet(
                        CopyAnnouncer.KEY,
                        announcementValue,
                        CopyAnnouncer.Announcement.NONE.encode(),
                        _ -> completion.complete(null));
                case CONFLICT -> repeatWriteIfOnlyFlagged(completion);
                case UNKNOWN ->
                    completion.completeExceptionally(
                        new ClusterOperationException(
                            "ZooKeeper did not acknowledge the rebuilt state, which may have been written. Run the command again.",
                            true));
              }
            });
    return completion;
  }

  private CompletableFuture<?> queryNodes(List<String> addresses) {
    return CompletableFuture.allOf(
        addresses.stream()
            .filter(queriedAddresses::add)
            .map(
                address ->
                    NodeMetadataQuery.queryNode(loop, network, address, query)
                        .thenCompose(response -> queryNodes(recordResponse(address, response))))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** An announcement that precedes a rebuild may be obsolete, so its node need not answer. */
  private CompletableFuture<?> queryAnnouncedNode(MetadataStore.VersionedValue value) {
    announcementValue = value;
    CopyAnnouncer.Announcement announcement = CopyAnnouncer.Announcement.decode(value);
    if (announcement == null) {
      return CompletableFuture.allOf();
    }
    boolean isCurrent =
        streamStates()
            .allMatch(stored -> stored.lineage().getRebuiltVersion() <= announcement.version());
    return isCurrent && !announcement.address().isEmpty()
        ? queryNodes(List.of(announcement.address()))
        : queryOptionalAddress(announcement.address());
  }

  /** Looks for each node that has not answered at the address that it has announced, if any. */
  private CompletableFuture<?> queryMovedNodes() {
    return CompletableFuture.allOf(
        streamStates()
            .flatMap(stored -> stored.state().nodes().keySet().stream())
            .filter(nodeId -> !copyByNodeId.containsKey(nodeId))
            .distinct()
            .map(
                nodeId ->
                    readKey(CopyAnnouncer.getAddressKey(nodeId))
                        .thenCompose(
                            value -> queryOptionalAddress(new String(value.value(), UTF_8))))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Ignores {@code address} if it is empty, or no node of this cluster answers there. */
  private CompletableFuture<?> queryOptionalAddress(String address) {
    if (address.isEmpty() || !queriedAddresses.add(address)) {
      return CompletableFuture.allOf();
    }
    return NodeMetadataQuery.queryNode(loop, network, address, query)
        .thenCompose(
            response ->
                queryNodes(
                    response instanceof NodeMetadata metadata
                            && metadata.clusterId().equals(clusterId)
                        ? recordResponse(address, response)
                        : List.of()));
  }

  private Stream<StoredClusterState> streamStates() {
    return allCopies.stream().flatMap(copy -> Stream.ofNullable(copy.stored()));
  }

  /** Returns the addresses of the nodes that {@code response} names. */
  private List<String> recordResponse(String address, Message response) {
    if (response instanceof Failure failure && failure.code() == Failure.Code.PERMISSION_DENIED) {
      denialByAddress.put(address, failure.description());
    }
    if (!(response instanceof NodeMetadata metadata)) {
      failureByAddress.put(
          address,
          response instanceof Failure failure
              ? failure.description()
              : "unexpected response " + response.getType());
      return List.of();
    }
    if (clusterId != null && !clusterId.equals(metadata.clusterId())) {
      if (isClusterKnown || !endpoints.contains(address)) {
        // A node's copy of the state names an address that has been reused.
        failureByAddress.put(address, "it belongs to cluster " + metadata.clusterId());
        return List.of();
      }
      throw new ClusterOperationException(
          "The node at %s belongs to cluster %s, but others belong to cluster %s. Check the endpoints."
              .formatted(address, metadata.clusterId(), clusterId));
    }
    clusterId = metadata.clusterId();
    StoredClusterState stored = StoredClusterState.decodeCopy(metadata.storedState());
    var copy =
        new RebuildPlanner.NodeCopy(
            metadata.status(),
            metadata.refusesStore(),
            metadata.incarnation(),
            stored,
            metadata.promisedVersion());
    allCopies.add(copy);
    if (metadata.status() == NodeMetadata.Status.SERVING && !metadata.refusesStore()) {
      acceptingNodeByAddress.put(address, metadata);
    }
    answeredAddresses.add(address);
    copyByNodeId.merge(metadata.nodeId(), copy, RebuildPlanner.NodeCopy::selectLater);
    return stored == null
        ? List.of()
        : stored.state().nodes().values().stream().map(NodeInfo::address).toList();
  }

  private CompletableFuture<MetadataStore.VersionedValue> readKey(String key) {
    CompletableFuture<MetadataStore.VersionedValue> result = new CompletableFuture<>();
    attemptRead(
        key, result, MetadataStore.createBackoff(), loop.getNanoTime() + READ_TIMEOUT.toNanos());
    return result;
  }

  private void attemptRead(
      String key,
      CompletableFuture<MetadataStore.VersionedValue> result,
      Backoff backoff,
      long deadlineNanos) {
    metadataStore.read(
        key,
        value -> {
          if (value != null) {
            result.complete(value);
          } else if (loop.getNanoTime() - deadlineNanos < 0) {
            backoff.scheduleRetry(loop, () -> attemptRead(key, result, backoff, deadlineNanos));
          } else {
            result.completeExceptionally(
                new ClusterOperationException(
                    "ZooKeeper did not answer within %d ms. Check that a majority of its servers is running."
                        .formatted(READ_TIMEOUT.toMillis())));
          }
        });
  }

  /**
   * Fails if a node finds its state in its own metadata store, although {@code value} lacks it. The
   * two stores then differ, and a promise would make the node refuse its intact one.
   */
  private CompletableFuture<?> verifyStoreOfNodes(MetadataStore.VersionedValue value) {
    if (query instanceof PrepareRebuild) {
      return CompletableFuture.allOf();
    }
    StoredClusterState stored =
        value.version() == MetadataStore.ABSENT_VERSION ? null : StoredClusterState.decode(value);
    return CompletableFuture.allOf(
        acceptingNodeByAddress.entrySet().stream()
            .filter(entry -> stored == null || isOutdated(stored, entry.getValue()))
            .map(
                entry ->
                    NodeMetadataQuery.queryNode(
                            loop,
                            network,
                            entry.getKey(),
                            new GetNodeMetadata(/* verifiesStore= */ true))
                        .thenAccept(MetadataRebuild::requireNoOtherStore))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** {@link #computePlan} reports the state of another cluster. */
  private static boolean isOutdated(StoredClusterState stored, NodeMetadata node) {
    return stored.state().clusterId().equals(node.clusterId())
        && !stored.includesState(
            Objects.requireNonNull(StoredClusterState.decodeCopy(node.storedState())));
  }

  private static void requireNoOtherStore(Message response) {
    if (response instanceof NodeMetadata node && node.followsStore()) {
      throw new ClusterOperationException(
          "Node %s uses a ZooKeeper that holds its cluster state, but this one does not hold it; nothing was changed. Compare the connect string and its chroot path with the node's zookeeper.connectString."
              .formatted(node.nodeId()));
    }
  }

  private MetadataRebuild computePlan(MetadataStore.VersionedValue value) {
    if (allCopies.isEmpty() && !denialByAddress.isEmpty()) {
      throw new ClusterOperationException(
          "The nodes denied the request; nothing was changed: %s. Use a certificate with the admin right."
              .formatted(denialByAddress));
    }
    storeValue = value;
    StoredClusterState stored =
        value.version() == MetadataStore.ABSENT_VERSION ? null : StoredClusterState.decode(value);
    if (stored != null && clusterId != null && !stored.state().clusterId().equals(clusterId)) {
      throw new ClusterOperationException(
          "ZooKeeper holds cluster %s, but the nodes belong to cluster %s; nothing was changed. Check the connect string, or start ZooKeeper with empty data directories."
              .formatted(stored.state().clusterId(), clusterId));
    }
    var planner = new RebuildPlanner(copyByNodeId, failureByAddress, stored);
    allCopies.stream()
        .filter(copy -> !copyByNodeId.containsValue(copy))
        .forEach(planner::addDuplicate);
    plan =
        query instanceof PrepareRebuild request
            ? planner.createPromisedPlan(acceptsUnreachable, request.version())
            : planner.createPlan(acceptsUnreachable, loop.getWallClockTime());
    return this;
  }
}
