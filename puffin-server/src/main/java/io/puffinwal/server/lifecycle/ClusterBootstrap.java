package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.metadata.ZooKeeperMetadataStore;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Blocking operations that go to ZooKeeper directly, so they need no running node. Each retries
 * until its timeout and then throws {@link ClusterOperationException}. Not thread-safe.
 */
public final class ClusterBootstrap implements AutoCloseable {
  private final ZooKeeperMetadataStore metadataStore;
  private final String connectString;
  private final Duration timeout;
  private final Backoff backoff = MetadataStore.createBackoff();

  private ClusterBootstrap(ZooKeeperSettings settings, Duration timeout) {
    this.timeout = timeout;
    connectString = settings.connectString();
    metadataStore = ZooKeeperMetadataStore.open(settings, Runnable::run);
  }

  /** Starts to connect; {@code timeout} applies to each operation. */
  public static ClusterBootstrap open(ZooKeeperSettings settings, Duration timeout) {
    return new ClusterBootstrap(settings, timeout);
  }

  /**
   * Creates a cluster with a random id and returns its state. Returns an existing cluster unchanged
   * if it has these nodes and {@code partitionCount}, and refuses any other.
   */
  public ClusterState initializeCluster(List<NodeRegistration> nodes, int partitionCount) {
    ClusterState initialState =
        InitialClusterState.create(UUID.randomUUID(), nodes, partitionCount);
    metadataStore.auditWritesAs(
        "init_cluster", Map.of("clusterId", initialState.clusterId().toString()));
    return changeState(
        stored -> {
          if (stored.isEmpty()) {
            return StoredClusterState.createFirst(initialState);
          }
          ClusterState existingState = stored.get().state();
          Optional<String> difference = findDifference(existingState, initialState);
          if (difference.isPresent()) {
            throw new ClusterOperationException(
                ("ZooKeeper at %s already holds cluster %s, which %s; nothing was changed. Use `puffin node add` "
                        + "for a further node, and another ZooKeeper ensemble or chroot path for a new cluster.")
                    .formatted(connectString, existingState.clusterId(), difference.get()));
          }
          return stored.get();
        });
  }

  /** Registers a node and returns the new state. Idempotent. */
  public ClusterState registerNode(NodeRegistration node) {
    metadataStore.auditWritesAs("change_node", Map.of("request", node.toString()));
    return changeState(
        stored -> {
          StoredClusterState base = stored.orElseThrow(this::createUninitializedException);
          ClusterState changedState = node.addTo(base.state());
          return changedState.equals(base.state()) ? base : base.createSuccessor(changedState);
        });
  }

  /** Returns the cluster state, or empty if no cluster has been initialized. */
  public Optional<ClusterState> findClusterState() {
    return decodeState(readValue(StoredClusterState.KEY, computeDeadlineNanos(), false))
        .map(StoredClusterState::state);
  }

  /** Returns the id to format a data directory with. The node must be registered. */
  public UUID readClusterId(String nodeId) {
    ClusterState state = findClusterState().orElseThrow(this::createUninitializedException);
    if (!state.nodes().containsKey(nodeId)) {
      throw new ClusterOperationException(
          "Node %s is not registered in cluster %s. Check the node id, or add the node to the cluster first."
              .formatted(nodeId, state.clusterId()));
    }
    return state.clusterId();
  }

  @Override
  public void close() {
    metadataStore.close();
  }

  /** Nodes that were added after the initialization are no difference. */
  private static Optional<String> findDifference(ClusterState existing, ClusterState requested) {
    if (existing.partitions().size() != requested.partitions().size()) {
      return Optional.of("has %d partitions".formatted(existing.partitions().size()));
    }
    if (!Set.copyOf(existing.zones()).equals(Set.copyOf(requested.zones()))) {
      return Optional.of("has the zones " + existing.zones());
    }
    for (NodeInfo node : requested.nodes().values()) {
      NodeInfo registered = existing.nodes().get(node.id());
      if (registered == null) {
        return Optional.of("has no node " + node.id());
      }
      if (!registered.zone().equals(node.zone()) || !registered.address().equals(node.address())) {
        return Optional.of(
            "has the node %s=%s/%s".formatted(node.id(), registered.zone(), registered.address()));
      }
    }
    return Optional.empty();
  }

  /** Writes the result of {@code change} unless that is its argument. */
  private ClusterState changeState(
      Function<Optional<StoredClusterState>, StoredClusterState> change) {
    long deadlineNanos = computeDeadlineNanos();
    boolean isOutcomeUnknown = false;
    while (true) {
      MetadataStore.VersionedValue value =
          readValue(StoredClusterState.KEY, deadlineNanos, isOutcomeUnknown);
      Optional<StoredClusterState> stored = decodeState(value);
      StoredClusterState successor = change.apply(stored);
      if (stored.equals(Optional.of(successor))) {
        return successor.state();
      }
      if (stored.isPresent() && stored.get().state().featureLevel() < Release.MIN_FEATURE_LEVEL) {
        // Only a starting node migrates the state, because it verifies that no older node runs.
        throw new ClusterOperationException(
            "ZooKeeper at %s holds a cluster below feature level %d; nothing was changed. Stop its nodes and start them with this version before you add a node."
                .formatted(connectString, Release.MIN_FEATURE_LEVEL));
      }
      CompletableFuture<MetadataStore.WriteResult> result = new CompletableFuture<>();
      successor.write(
          metadataStore,
          value,
          stored.isEmpty()
              ? createMarkResets(successor.state(), deadlineNanos, isOutcomeUnknown)
              : Map.of(),
          result::complete);
      if (result.join() == MetadataStore.WriteResult.SUCCESS) {
        return successor.state();
      }
      isOutcomeUnknown |= result.join() == MetadataStore.WriteResult.UNKNOWN;
      waitBeforeRetry(deadlineNanos, isOutcomeUnknown);
    }
  }

  /**
   * Running nodes of an earlier cluster record their disk marks in an erased store. Absent keys are
   * omitted, because a failed write would leave them with an empty value.
   */
  private Map<String, byte[]> createMarkResets(
      ClusterState state, long deadlineNanos, boolean isOutcomeUnknown) {
    byte[] initialValue = RecordedMark.decode(MetadataStore.VersionedValue.ABSENT).encode();
    return state.nodes().keySet().stream()
        .map(RecordedMark::getKey)
        .filter(
            key ->
                readValue(key, deadlineNanos, isOutcomeUnknown).version()
                    != MetadataStore.ABSENT_VERSION)
        .collect(Collectors.toMap(key -> key, _ -> initialValue));
  }

  private static Optional<StoredClusterState> decodeState(MetadataStore.VersionedValue value) {
    return value.version() == MetadataStore.ABSENT_VERSION
        ? Optional.empty()
        : Optional.of(StoredClusterState.decode(value));
  }

  private MetadataStore.VersionedValue readValue(
      String key, long deadlineNanos, boolean isOutcomeUnknown) {
    while (true) {
      CompletableFuture<Optional<MetadataStore.VersionedValue>> result = new CompletableFuture<>();
      metadataStore.read(key, value -> result.complete(Optional.ofNullable(value)));
      Optional<MetadataStore.VersionedValue> value =
          result
              .completeOnTimeout(
                  Optional.empty(), deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
              .join();
      if (value.isPresent()) {
        return value.get();
      }
      waitBeforeRetry(deadlineNanos, isOutcomeUnknown);
    }
  }

  private void waitBeforeRetry(long deadlineNanos, boolean isOutcomeUnknown) {
    if (System.nanoTime() - deadlineNanos >= 0) {
      throw new ClusterOperationException(
          ("ZooKeeper at %s did not complete the request within %d ms. Check that a majority of its "
                  + "servers is running, that the TLS settings match and that the chroot path, if any, exists.")
              .formatted(connectString, timeout.toMillis()),
          isOutcomeUnknown);
    }
    LockSupport.parkNanos(backoff.computeNextDelayNanos(ThreadLocalRandom.current()));
  }

  private long computeDeadlineNanos() {
    return System.nanoTime() + timeout.toNanos();
  }

  private ClusterOperationException createUninitializedException() {
    return new ClusterOperationException(
        "ZooKeeper at %s holds no cluster. Run `puffin cluster init` first."
            .formatted(connectString));
  }
}
