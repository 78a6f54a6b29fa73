package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ConfirmState;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.metadata.BatchingClusterStateStore;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.Session;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Advances a node's {@link ConfirmedState} by asking peers of every other zone for each new state,
 * and answers their requests. Not thread-safe.
 */
final class StateConfirmer {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** With two, one stalled node delays nothing even while another zone is down. */
  private static final int PEER_COUNT_PER_ZONE = 2;

  /**
   * A state that a peer holds is fetched from it if the watch has not delivered it within this
   * time. A session with a lost zone's ZooKeeper server is silent for seconds, and commits wait for
   * the confirmation (journal/state-spread.md).
   */
  private static final Duration WATCH_TIMEOUT = Duration.ofMillis(5);

  private record DeferredRequest(
      Session session, long requestId, ConfirmState request, long deadlineNanos) {}

  private final EventLoop loop;
  private final String nodeId;
  private final BatchingClusterStateStore store;
  private final NodePool peers;
  private final PeerStatePoller poller;

  /** Requests for versions that this node has not stored yet, in the order of their deadlines. */
  private final ArrayDeque<DeferredRequest> deferredRequests = new ArrayDeque<>();

  private long nextFetchNanos;

  StateConfirmer(
      EventLoop loop,
      String nodeId,
      BatchingClusterStateStore store,
      NodePool peers,
      PeerStatePoller poller) {
    this.loop = loop;
    this.nodeId = nodeId;
    this.store = store;
    this.peers = peers;
    this.poller = poller;
    nextFetchNanos = loop.getNanoTime();
  }

  void start(Dispatcher dispatcher) {
    dispatcher.register(MessageType.CONFIRM_STATE, ConfirmState.class, this::handleRequest);
    store.addListener(_ -> handleNewState());
    handleNewState();
  }

  private void handleNewState() {
    deferredRequests.removeIf(this::tryRespond);
    new Confirmation(store.getPublished()).askPeers(0);
  }

  private void handleRequest(Session session, long requestId, ConfirmState request) {
    long nowNanos = loop.getNanoTime();
    while (!deferredRequests.isEmpty()
        && nowNanos - deferredRequests.getFirst().deadlineNanos > 0) {
      deferredRequests.removeFirst();
    }
    var deferred =
        new DeferredRequest(
            session, requestId, request, nowNanos + NodePool.PEER_REQUEST_TIMEOUT.toNanos());
    if (!tryRespond(deferred)) {
      deferredRequests.add(deferred);
      loop.schedule(WATCH_TIMEOUT.toNanos(), () -> fetchMissingState(deferred));
    }
  }

  /** One fetch at a time, unless it stalls: several peers ask for each state. */
  private void fetchMissingState(DeferredRequest deferred) {
    ConfirmState request = deferred.request;
    long nowNanos = loop.getNanoTime();
    if (store.getLatest().state().version() >= request.version()
        || !store.getState().nodes().containsKey(request.holderNodeId())
        || nowNanos - deferred.deadlineNanos > 0) {
      return;
    }
    if (nowNanos - nextFetchNanos < 0) {
      loop.schedule(WATCH_TIMEOUT.toNanos(), () -> fetchMissingState(deferred));
    } else {
      nextFetchNanos = nowNanos + RETRY_DELAY.toNanos();
      poller.fetchState(request.holderNodeId(), () -> nextFetchNanos = loop.getNanoTime());
    }
  }

  private boolean tryRespond(DeferredRequest deferred) {
    ConfirmState request = deferred.request;
    if (store.getState().version() < request.version()) {
      return false;
    }
    deferred.session.respond(
        deferred.requestId,
        store.includesWrite(new Lineage.Write(request.writerId(), request.version()))
            ? new StateNotice(store.getConfirmedState().getVersion())
            : Failure.ofUnavailable(
                "the node holds another history: version=" + request.version()));
    return true;
  }

  /** The requests for one state. They are repeated until it is confirmed or superseded. */
  private final class Confirmation {
    private final StoredClusterState stored;
    private final ClusterState state;
    private final Map<String, List<String>> nodeIdsByZone = new TreeMap<>();
    private final Set<String> confirmedZones = new HashSet<>();
    private final Set<String> pendingNodeIds = new HashSet<>();
    private final String ownZone;

    Confirmation(StoredClusterState stored) {
      this.stored = stored;
      state = stored.state();
      for (NodeInfo node : state.nodes().values()) {
        nodeIdsByZone.computeIfAbsent(node.zone(), _ -> new ArrayList<>()).add(node.id());
      }
      ownZone = state.getNode(nodeId).zone();
      confirmedZones.add(ownZone);
    }

    void askPeers(int attemptCount) {
      if (store.getState().version() != state.version()
          || store.getConfirmedState().getVersion() == state.version()) {
        return;
      }
      // Starting at this node's index in its own zone spreads all nodes' requests evenly.
      int firstIndex =
          Objects.requireNonNull(nodeIdsByZone.get(ownZone)).indexOf(nodeId)
              + attemptCount * PEER_COUNT_PER_ZONE;
      nodeIdsByZone.forEach(
          (zone, nodeIds) -> {
            for (int index = firstIndex; index < firstIndex + PEER_COUNT_PER_ZONE; index++) {
              askPeer(zone, nodeIds.get(Math.floorMod(index, nodeIds.size())));
            }
          });
      loop.schedule(RETRY_DELAY.toNanos(), () -> askPeers(attemptCount + 1));
    }

    private void askPeer(String zone, String peerId) {
      if (confirmedZones.contains(zone) || !pendingNodeIds.add(peerId)) {
        return;
      }
      Lineage.Write write = stored.lineage().getLastWrite();
      peers
          .getChannel(peerId, TrafficClass.CONTROL)
          .request(
              new ConfirmState(write.version(), write.writerId(), nodeId),
              NodePool.PEER_REQUEST_TIMEOUT,
              response -> {
                pendingNodeIds.remove(peerId);
                if (response instanceof StateNotice
                    && confirmedZones.add(zone)
                    && confirmedZones.size() > state.zones().size() / 2) {
                  store.getConfirmedState().advanceTo(stored);
                }
              });
    }
  }
}
