package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.AssignConsumer;
import io.puffinwal.protocol.message.ChangeNode;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StartRestore;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.MetadataStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The blocking form of {@link AdminClient}. Each method retries until the timeout, and throws
 * {@link ClusterOperationException} if it is refused or no node answers. An attempt that has
 * started is completed, so an unresponsive node can extend a call by a few seconds. Thread-safe;
 * must not be called on the event loop.
 */
public final class ClusterAdmin implements AutoCloseable {
  private final EventLoop loop;
  private final AdminClient client;
  private final Duration timeout;

  private ClusterAdmin(EventLoop loop, AdminClient client, Duration timeout) {
    this.loop = loop;
    this.client = client;
    this.timeout = timeout;
  }

  /** Connects on first use. The caller closes {@code loop} after this object. */
  public static ClusterAdmin connect(
      EventLoop loop, Network network, List<String> endpoints, UUID clusterId, Duration timeout) {
    return new ClusterAdmin(
        loop,
        CompletableFuture.supplyAsync(
                () -> new AdminClient(loop, network, endpoints, clusterId), loop)
            .join(),
        timeout);
  }

  public ClusterState getClusterState() {
    return execute(client::fetchState, false);
  }

  public HealthReport checkHealth() {
    return execute(client::checkHealth, false);
  }

  /** See {@link AdminClient#measureUsage}. Takes at least {@code interval}. */
  public UsageReport measureUsage(String prefix, Duration interval) {
    return execute(
        (onSuccess, onFailure) -> client.measureUsage(prefix, interval, onSuccess, onFailure),
        false);
  }

  /** See {@link AdminClient#listSlowLogs}. */
  public Map<String, Message> listSlowLogs() {
    return execute(client::listSlowLogs, false);
  }

  /** Registers a node. It receives partitions once it has been formatted and started. */
  public void addNode(NodeRegistration node) {
    changeNode(new ChangeNode(ChangeNode.Operation.ADD, node.id(), node.zone(), node.address()));
  }

  /** Starts to move the node's partitions to the other nodes of its zone. */
  public void drainNode(String nodeId) {
    changeNode(ChangeNode.of(ChangeNode.Operation.DRAIN, nodeId));
  }

  public void undrainNode(String nodeId) {
    changeNode(ChangeNode.of(ChangeNode.Operation.UNDRAIN, nodeId));
  }

  /**
   * Unregisters a running or destroyed node. Refused at once unless the node is draining and is a
   * member of no partition. Other refusals are retried, because one missed report makes the check
   * inconclusive.
   */
  public void removeNode(String nodeId) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    NodeChanges.requireNode(getClusterState(), nodeId);
    Backoff backoff = MetadataStore.createBackoff();
    while (true) {
      try {
        changeNode(ChangeNode.of(ChangeNode.Operation.REMOVE, nodeId));
        return;
      } catch (ClusterOperationException e) {
        if (e.isOutcomeUnknown() || System.nanoTime() - deadlineNanos >= 0 || isInService(nodeId)) {
          throw e;
        }
        LockSupport.parkNanos(backoff.computeNextDelayNanos(ThreadLocalRandom.current()));
      }
    }
  }

  /** Returns what trusting the disks of {@code nodeIds}, which must be running, would change. */
  public TrustPlan planDiskTrust(List<String> nodeIds) {
    ClusterPoll poll = execute(client::pollCluster, false);
    for (String nodeId : nodeIds) {
      NodeChanges.requireNode(poll.state(), nodeId);
      if (!poll.reports().containsKey(nodeId)) {
        throw new ClusterOperationException(
            "Node %s must be running for its disk to be trusted: %s"
                .formatted(nodeId, poll.failures().get(nodeId)));
      }
    }
    return TrustPlan.fromPoll(poll, nodeIds);
  }

  /**
   * Executes {@code plan}. Refused if it is out of date, for example because a node has returned.
   */
  public void trustDisks(TrustPlan plan) {
    if (!plan.isValidFor(execute(client::pollCluster, false))) {
      throw new ClusterOperationException(
          "The blocked partitions or the unreachable nodes have changed since the preview. Nothing was changed; check 'puffin cluster health' again.");
    }
    this.<ClusterState>execute(
        (onSuccess, onFailure) -> client.trustDisks(plan.request(), onSuccess, onFailure), true);
  }

  /** Refused while a node or a connected client does not support {@code level}. */
  public void raiseFeatureLevel(int level) {
    this.<ClusterState>execute(
        (onSuccess, onFailure) -> client.raiseFeatureLevel(level, onSuccess, onFailure), true);
  }

  /** Makes {@code principal} the only one that may open the consumer {@code name}. */
  public void assignConsumer(String name, String principal) {
    var request = new AssignConsumer(name, principal);
    this.<ClusterState>execute(
        (onSuccess, onFailure) -> client.assignConsumer(request, onSuccess, onFailure), true);
  }

  /** Marks the cluster as restored. Refused below feature level 6, whose nodes may not know it. */
  public void startRestore(StartRestore request) {
    int featureLevel = getClusterState().featureLevel();
    if (featureLevel < Release.RELEASE_040_FEATURE_LEVEL) {
      throw new ClusterOperationException(StartRestore.describeLevelRefusal(featureLevel));
    }
    this.<ClusterState>execute(
        (onSuccess, onFailure) -> client.startRestore(request, onSuccess, onFailure), true);
  }

  /** Ends the recovery delays of all nodes; the controller balances partitions continuously. */
  public void startRebalance() {
    execute(client::startRebalance, false);
  }

  /** Returns the number of partitions that a drain of the node would move. */
  public int countAssignedPartitions(String nodeId) {
    ClusterPoll poll = execute(client::pollCluster, false);
    NodeChanges.requireNode(poll.state(), nodeId);
    return poll.computeDrainProgress(nodeId).pendingMoveCount();
  }

  /** Returns the progress of {@link #drainNode}. Refused if the node has been undrained since. */
  public MoveProgress getDrainProgress(String nodeId) {
    // The client never yields a state older than the one in the drain's response.
    ClusterPoll poll = execute(client::pollCluster, false);
    if (NodeChanges.requireNode(poll.state(), nodeId).mode() != NodeInfo.Mode.DRAINING) {
      throw new ClusterOperationException(
          "Node %s is no longer draining: 'node undrain' has returned it to service."
              .formatted(nodeId));
    }
    return poll.computeDrainProgress(nodeId);
  }

  /** Returns the progress of {@link #startRebalance}, and ends later recovery delays too. */
  public MoveProgress continueRebalance() {
    return execute(client::continueRebalance, false);
  }

  @Override
  public void close() {
    loop.execute(client::close);
  }

  private boolean isInService(String nodeId) {
    ClusterState state = getClusterState();
    NodeInfo node = state.nodes().get(nodeId);
    return (node != null && node.mode() == NodeInfo.Mode.ACTIVE)
        || state.partitions().stream().anyMatch(membership -> membership.namesNode(nodeId));
  }

  private void changeNode(ChangeNode change) {
    // If no endpoint answers at all, this fails with a known outcome.
    getClusterState();
    this.<ClusterState>execute(
        (onSuccess, onFailure) -> client.changeNode(change, onSuccess, onFailure), true);
  }

  private <T> T execute(BiConsumer<Consumer<T>, Consumer<Failure>> operation, boolean isChange) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Backoff backoff = MetadataStore.createBackoff();
    while (true) {
      CompletableFuture<T> result = new CompletableFuture<>();
      CompletableFuture<Failure> failureResult = new CompletableFuture<>();
      loop.execute(() -> operation.accept(result::complete, failureResult::complete));
      if (!(CompletableFuture.anyOf(result, failureResult).join() instanceof Failure failure)) {
        return result.join();
      }
      if (failure.code() != Failure.Code.UNAVAILABLE) {
        throw new ClusterOperationException.Refused(failure.description());
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        String advice =
            isChange
                ? ". The change needs ZooKeeper and may have been applied; repeating it is safe."
                : "";
        throw new ClusterOperationException(failure.description() + advice, isChange);
      }
      LockSupport.parkNanos(backoff.computeNextDelayNanos(ThreadLocalRandom.current()));
    }
  }
}
