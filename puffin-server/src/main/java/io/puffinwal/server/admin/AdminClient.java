package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.AssignConsumer;
import io.puffinwal.protocol.message.ChangeNode;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetClusterState;
import io.puffinwal.protocol.message.GetNodeReport;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.ListSlowLogs;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.message.RaiseFeatureLevel;
import io.puffinwal.protocol.message.StartRebalance;
import io.puffinwal.protocol.message.StartRestore;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Performs administration through storage nodes, without access to the metadata store. Each method
 * makes one attempt and calls exactly one of its callbacks. Used only on its event loop.
 */
public final class AdminClient {
  static final Duration STATE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(8);

  private final EventLoop loop;
  private final Network network;

  private final List<String> endpoints;
  private final UUID pinnedClusterId;
  private final List<ClusterDiscovery> discoveries = new ArrayList<>();

  private @Nullable NodePool pool;
  private @Nullable ClusterState latestState;

  /** {@code endpoints} are the {@code host:port} addresses of one or more nodes. */
  public AdminClient(EventLoop loop, Network network, List<String> endpoints) {
    this(loop, network, endpoints, Hello.ANY_CLUSTER);
  }

  /** Ignores the endpoints of clusters other than {@code clusterId}. */
  public AdminClient(EventLoop loop, Network network, List<String> endpoints, UUID clusterId) {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("endpoints is empty: expected at least one HOST:PORT");
    }
    this.loop = loop;
    this.network = network;
    this.endpoints = endpoints;
    pinnedClusterId = clusterId;
  }

  /**
   * Yields the state of the first endpoint that answers, or a later one seen before. Until the
   * cluster is known, fails if the endpoints disagree about it.
   */
  public void fetchState(Consumer<ClusterState> onSuccess, Consumer<Failure> onFailure) {
    discoveries.removeIf(ClusterDiscovery::isClosed);
    discoveries.add(
        new ClusterDiscovery(
            loop,
            network,
            endpoints,
            latestState == null ? pinnedClusterId : latestState.clusterId(),
            state -> acceptState(state, "An endpoint", onSuccess, onFailure),
            failures -> onFailure.accept(combineFailures(failures))));
  }

  /** Collects the reports of all nodes; once more if a node knows newer memberships. */
  public void pollCluster(Consumer<ClusterPoll> onSuccess, Consumer<Failure> onFailure) {
    fetchState(
        state -> ClusterPoll.collect(state, getPool(), poll -> repeatIfStale(poll, onSuccess)),
        onFailure);
  }

  /**
   * Samples the readable logs whose names start with {@code prefix} twice, {@code interval} apart.
   */
  public void measureUsage(
      String prefix,
      Duration interval,
      Consumer<UsageReport> onSuccess,
      Consumer<Failure> onFailure) {
    sampleUsage(
        prefix,
        first ->
            loop.schedule(
                interval.toNanos(),
                () ->
                    sampleUsage(
                        prefix,
                        second -> onSuccess.accept(UsageReport.fromSamples(first, second)),
                        onFailure)),
        onFailure);
  }

  /** Yields each node's response to {@link ListSlowLogs}, which may be a failure. */
  public void listSlowLogs(Consumer<Map<String, Message>> onSuccess, Consumer<Failure> onFailure) {
    fetchState(
        state -> {
          Map<String, Message> responses = new TreeMap<>();
          for (String nodeId : state.nodes().keySet()) {
            getPool()
                .getChannel(nodeId, TrafficClass.CONTROL)
                .request(
                    new ListSlowLogs(),
                    CHANGE_TIMEOUT,
                    response -> {
                      responses.put(nodeId, response);
                      if (responses.size() == state.nodes().size()) {
                        onSuccess.accept(responses);
                      }
                    });
          }
        },
        onFailure);
  }

  private void sampleUsage(
      String prefix, Consumer<UsageSample> onSuccess, Consumer<Failure> onFailure) {
    fetchState(state -> UsageSample.collect(state, getPool(), loop, prefix, onSuccess), onFailure);
  }

  public void checkHealth(Consumer<HealthReport> onSuccess, Consumer<Failure> onFailure) {
    pollCluster(poll -> onSuccess.accept(HealthEvaluator.evaluate(poll)), onFailure);
  }

  /**
   * Sends {@code change} to a responsive node other than its subject, which stops if it is removed.
   * An {@link Failure.Code#UNAVAILABLE} failure leaves the outcome unknown.
   */
  public void changeNode(
      ChangeNode change, Consumer<ClusterState> onSuccess, Consumer<Failure> onFailure) {
    sendChange(change, List.of(change.nodeId()), onSuccess, onFailure);
  }

  /**
   * Lets blocked joins proceed from the trusted disks, without the missing nodes. A node of this
   * release applies the statement if one runs, because an earlier one gives up no zone witness.
   */
  public void trustDisks(
      TrustDisks request, Consumer<ClusterState> onSuccess, Consumer<Failure> onFailure) {
    fetchState(
        state -> {
          List<String> excludedNodeIds =
              state.nodes().values().stream()
                  .filter(
                      node ->
                          request.missingNodeIds().contains(node.id())
                              || !node.release().equals(loop.getRelease()))
                  .map(NodeInfo::id)
                  .toList();
          boolean excludesAll = excludedNodeIds.size() == state.nodes().size();
          sendChange(request, excludesAll ? List.of() : excludedNodeIds, onSuccess, onFailure);
        },
        onFailure);
  }

  public void raiseFeatureLevel(
      int level, Consumer<ClusterState> onSuccess, Consumer<Failure> onFailure) {
    sendChange(new RaiseFeatureLevel(level), List.of(), onSuccess, onFailure);
  }

  public void assignConsumer(
      AssignConsumer request, Consumer<ClusterState> onSuccess, Consumer<Failure> onFailure) {
    sendChange(request, List.of(), onSuccess, onFailure);
  }

  public void startRestore(
      StartRestore request, Consumer<ClusterState> onSuccess, Consumer<Failure> onFailure) {
    sendChange(request, List.of(), onSuccess, onFailure);
  }

  /** Sends {@code change} to the first node that answers, other than {@code excludedNodeIds}. */
  private void sendChange(
      Message change,
      List<String> excludedNodeIds,
      Consumer<ClusterState> onSuccess,
      Consumer<Failure> onFailure) {
    fetchState(
        state -> {
          List<String> nodeIds = new ArrayList<>(state.nodes().keySet());
          nodeIds.removeAll(excludedNodeIds);

          List<Message> responses = new ArrayList<>();
          for (String nodeId : nodeIds) {
            NodeChannel channel = getPool().getChannel(nodeId, TrafficClass.CONTROL);
            channel.request(
                new GetNodeReport(),
                STATE_TIMEOUT,
                response -> {
                  boolean isSent = responses.stream().anyMatch(NodeReport.class::isInstance);
                  responses.add(response);
                  if (!isSent && response instanceof NodeReport) {
                    requestState(channel, change, CHANGE_TIMEOUT, onSuccess, onFailure);
                  } else if (!isSent && responses.size() == nodeIds.size()) {
                    onFailure.accept(toFailure(response));
                  }
                });
          }
        },
        onFailure);
  }

  /** Tells the controller to balance partitions without waiting for recovery delays. */
  public void startRebalance(Consumer<ClusterState> onSuccess, Consumer<Failure> onFailure) {
    fetchState(
        state -> {
          if (state.controllerNodeId().isEmpty()) {
            onFailure.accept(Failure.ofUnavailable("The cluster has no controller yet"));
          } else {
            NodeChannel channel =
                getPool().getChannel(state.controllerNodeId(), TrafficClass.CONTROL);
            requestState(channel, new StartRebalance(), STATE_TIMEOUT, onSuccess, onFailure);
          }
        },
        onFailure);
  }

  /**
   * Yields the progress of a rebalance. While moves are pending it repeats {@link #startRebalance},
   * because a node that stalls gets a new recovery delay, and a new controller has its own.
   */
  public void continueRebalance(Consumer<MoveProgress> onSuccess, Consumer<Failure> onFailure) {
    pollCluster(
        poll -> {
          MoveProgress progress = poll.computeRebalanceProgress();
          if (progress.pendingMoveCount() == 0) {
            onSuccess.accept(progress);
          } else {
            // If the controller is unavailable, the next call repeats the request.
            startRebalance(_ -> onSuccess.accept(progress), _ -> onSuccess.accept(progress));
          }
        },
        onFailure);
  }

  public void close() {

    discoveries.forEach(ClusterDiscovery::close);

    if (pool != null) {
      pool.close();
    }
  }

  /** Returns {@code response} if it is a failure, or else one that names its unexpected type. */
  static Failure toFailure(Message response) {
    return response instanceof Failure failure
        ? failure
        : Failure.ofUnavailable("Unexpected response: type=" + response.getType());
  }

  private void repeatIfStale(ClusterPoll poll, Consumer<ClusterPoll> callback) {
    poll.findNodeWithNewerState()
        .ifPresentOrElse(
            nodeId ->
                requestState(
                    getPool().getChannel(nodeId, TrafficClass.CONTROL),
                    new GetClusterState(),
                    STATE_TIMEOUT,
                    state -> ClusterPoll.collect(state, getPool(), callback),
                    failure -> callback.accept(poll)),
            () -> callback.accept(poll));
  }

  private void requestState(
      NodeChannel channel,
      Message request,
      Duration timeout,
      Consumer<ClusterState> onSuccess,
      Consumer<Failure> onFailure) {
    channel.request(
        request,
        timeout,
        response -> {
          if (!(response instanceof ClusterStateResponse(ClusterState state))) {
            onFailure.accept(toFailure(response));
          } else {
            acceptState(state, channel.getAddress(), onSuccess, onFailure);
          }
        });
  }

  private void acceptState(
      ClusterState state,
      String sender,
      Consumer<ClusterState> onSuccess,
      Consumer<Failure> onFailure) {
    if (latestState != null && !latestState.clusterId().equals(state.clusterId())) {
      onFailure.accept(
          new Failure(
              Failure.Code.WRONG_IDENTITY,
              "%s belongs to cluster %s, another endpoint to cluster %s"
                  .formatted(sender, state.clusterId(), latestState.clusterId())));
    } else {
      onSuccess.accept(mergeState(state));
    }
  }

  private ClusterState mergeState(ClusterState state) {
    if (latestState != null && latestState.version() >= state.version()) {
      return latestState;
    }
    latestState = state;
    if (pool == null) {
      pool = new NodePool(loop, network, state, new ChannelListener() {});
    }
    pool.updateState(state);
    return state;
  }

  private NodePool getPool() {
    return Objects.requireNonNull(pool);
  }

  /** Another cluster's node is unreachable, unless no endpoint has ever led to anything else. */
  private Failure combineFailures(List<Failure> failures) {
    boolean isMisconfigured =
        latestState == null && failures.stream().allMatch(Failure::isFromUnidentifiedPeer);
    return failures.stream()
        .filter(failure -> failure.code() != Failure.Code.UNAVAILABLE)
        .filter(failure -> isMisconfigured || !failure.isFromUnidentifiedPeer())
        .findFirst()
        .orElseGet(
            () ->
                Failure.ofUnavailable(
                    failures.stream()
                        .map(Failure::description)
                        .collect(Collectors.joining("; ", "No endpoint answered: ", ""))));
  }
}
