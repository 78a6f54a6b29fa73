package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.protocol.message.RecordStart;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.StoredClusterState;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a running node's {@link TransitionRecorder} to write this node's start, after the node's own
 * write has conflicted. Not thread-safe.
 */
final class StartForwarder {
  private static final int REQUESTS_PER_CONFLICT = 3;

  /** Long, because a start that is written after the timeout must be repeated. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration RECORDER_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final MetadataStore metadataStore;
  private final RequestScope scope = new RequestScope();
  private final NodePool pool;
  private final long conflictVersion;
  private int remainingRequestCount;

  /** {@code state} is the base of the first conflicting write. */
  StartForwarder(EventLoop loop, Network network, MetadataStore metadataStore, ClusterState state) {
    this.metadataStore = metadataStore;
    this.loop = loop;
    pool = new NodePool(loop, network, state, new ChannelListener() {});
    conflictVersion = state.version();
  }

  void recordConflict(ClusterState state) {
    remainingRequestCount = REQUESTS_PER_CONFLICT;
    connectToController(state);
  }

  /**
   * Returns false if the node should write the start itself. Otherwise {@code callback} receives a
   * state with the start, or null if the outcome is unknown.
   */
  boolean tryForward(
      RecordStart start, StoredClusterState base, Consumer<@Nullable StoredClusterState> callback) {
    ClusterState state = base.state();
    // No other writer can outpace the controller, but it may be dead if the whole cluster starts.
    // The earliest node since the first conflict has run a moment ago.
    boolean hasController = connectToController(state).isConnected();
    Optional<String> recorderId =
        hasController
            ? Optional.of(state.controllerNodeId())
            : state.nodes().values().stream()
                .filter(node -> node.incarnation() > conflictVersion)
                .filter(node -> !hasFailed(node.id()))
                .min(Comparator.comparingLong(NodeInfo::incarnation))
                .map(NodeInfo::id);
    if (remainingRequestCount == 0 || recorderId.isEmpty()) {
      return false;
    }
    long startNanos = loop.getNanoTime();
    NodeChannel channel = pool.getChannel(recorderId.get(), TrafficClass.CONTROL);
    RequestScope request = scope.openChild(() -> {});
    channel.request(
        start,
        REQUEST_TIMEOUT,
        request,
        response -> {
          boolean wasSlow =
              loop.getNanoTime() - startNanos >= NodePool.PEER_REQUEST_TIMEOUT.toNanos();
          remainingRequestCount = wasSlow ? 0 : remainingRequestCount - 1;
          callback.accept(findStartedState(start.nodeId(), base, response));
        });
    EventLoop.Timer timer =
        loop.schedulePeriodically(
            RECORDER_CHECK_INTERVAL, () -> abandonIfRecorderIsDown(channel, request, callback));
    request.openChild(timer::cancel);
    return true;
  }

  /** A node refuses requests until it has claimed its mark, and its channel then backs off. */
  private boolean hasFailed(String nodeId) {
    return pool.getChannel(nodeId, TrafficClass.CONTROL).getLastFailure() != null;
  }

  /**
   * Ends {@code request} like a timeout. Silence alone does not suffice, because a recorder is
   * overloaded while a large cluster starts.
   */
  private void abandonIfRecorderIsDown(
      NodeChannel channel, RequestScope request, Consumer<@Nullable StoredClusterState> callback) {
    if (channel.isResponsive() && channel.isConnected()) {
      return;
    }
    metadataStore.read(
        StoredClusterState.KEY,
        value -> {
          if (request.isClosed()
              || value == null
              || value.version() == MetadataStore.ABSENT_VERSION) {
            return;
          }
          NodeInfo recorder =
              StoredClusterState.decode(value).state().nodes().get(channel.getNodeId());
          if (recorder == null || recorder.condition() == NodeInfo.Condition.DOWN) {
            request.close();
            remainingRequestCount = 0;
            callback.accept(null);
          }
        });
  }

  void close() {
    scope.close();
    pool.close();
  }

  private NodeChannel connectToController(ClusterState state) {
    pool.updateState(state);
    NodeChannel channel = pool.getChannel(state.controllerNodeId(), TrafficClass.CONTROL);
    channel.connect();
    return channel;
  }

  /** What the node has concluded from {@code base} must hold for the returned state too. */
  private static @Nullable StoredClusterState findStartedState(
      String nodeId, StoredClusterState base, Message response) {
    StoredClusterState started =
        NodeMetadataQuery.checkResponse(response) instanceof NodeMetadata metadata
            ? StoredClusterState.decodeCopy(metadata.storedState())
            : null;
    if (started == null || !started.isAcceptableAfter(base)) {
      return null;
    }
    NodeInfo node = started.state().nodes().get(nodeId);
    boolean isVerified =
        node != null
            && node.incarnation() > base.state().version()
            && node.minDiskIncarnation() == base.state().getNode(nodeId).minDiskIncarnation()
            && started.state().featureLevel() == base.state().featureLevel();
    return isVerified ? started : null;
  }
}
