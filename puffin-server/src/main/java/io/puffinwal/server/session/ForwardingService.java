package io.puffinwal.server.session;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Forward;
import io.puffinwal.protocol.message.ForwardFailure;
import io.puffinwal.protocol.message.ForwardedRequest;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Passes requests to the other nodes of this zone, and relays their responses. It decides nothing:
 * the target checks the caller's rights. Not thread-safe.
 *
 * <p>A pending request is charged to its caller's share of the {@link SessionBudget}, and forwarded
 * requests fill at most half of a peer's send queue.
 */
public final class ForwardingService {
  /** A caller cancels its request at its own timeout, which is shorter. */
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Holds the largest tail, and keeps the peer's frame, with the identity, within its limit. */
  private static final int MAX_REQUEST_BYTES = Limits.MAX_TAIL_BYTES + (1 << 20);

  private final String nodeId;
  private final Supplier<ClusterState> latestState;
  private final NodePool peers;

  public ForwardingService(String nodeId, Supplier<ClusterState> latestState, NodePool peers) {
    this.nodeId = nodeId;
    this.latestState = latestState;
    this.peers = peers;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(MessageType.FORWARD, Forward.class, this::handleForward);
  }

  private void handleForward(Session session, long requestId, Forward forward) {
    if (forward.request().bytes().length > MAX_REQUEST_BYTES) {
      throw new InvalidRequestException(
          "Forwarded request is too large: sizeBytes=%d limit=%d"
              .formatted(forward.request().bytes().length, MAX_REQUEST_BYTES));
    }
    ClusterState state = latestState.get();
    if (!isValidTarget(state, forward.nodeId())) {
      // The caller's cluster state may be newer than this node's.
      session.respond(
          requestId,
          new ForwardFailure(
              "the target is not another node of this zone, or the feature level is below 6: stateVersion="
                  + state.version()));
      return;
    }
    NodeChannel channel = peers.getChannel(forward.nodeId(), TrafficClass.CONTROL);
    if (!channel.isResponsive()) {
      session.respond(requestId, describeUnresponsiveTarget(channel));
    } else if (channel.getQueuedBytes() > channel.getQueueLimitBytes() / 2) {
      session.respond(
          requestId,
          Failure.ofUnavailable(
              "The forwarder's send queue is full: forwarderId=%s nodeId=%s"
                  .formatted(nodeId, forward.nodeId())));
    } else {
      sendRequest(session, requestId, forward, channel);
    }
  }

  private boolean isValidTarget(ClusterState state, String targetId) {
    NodeInfo target = state.nodes().get(targetId);
    NodeInfo self = state.nodes().get(nodeId);
    return state.featureLevel() >= Release.RELEASE_040_FEATURE_LEVEL
        && target != null
        && self != null
        && !targetId.equals(nodeId)
        && target.zone().equals(self.zone());
  }

  private static void sendRequest(
      Session session, long requestId, Forward forward, NodeChannel channel) {
    var request =
        new ForwardedRequest(
            session.getPrincipal() != null,
            Objects.requireNonNullElse(session.getPrincipal(), ""),
            session.getRemoteHost(),
            session.isPeer(),
            forward.request());
    if (requestId == 0) {
      channel.sendOneWay(request);
      return;
    }
    RequestScope scope = session.openRequest(requestId);
    if (scope != null) {
      channel.request(
          request,
          TIMEOUT,
          scope,
          response -> relayResponse(session, requestId, channel, response));
    }
  }

  private static void relayResponse(
      Session session, long requestId, NodeChannel channel, Message response) {
    boolean isLost = response instanceof Failure && !channel.isResponsive();
    session.relayResponse(requestId, isLost ? describeUnresponsiveTarget(channel) : response);
  }

  private static ForwardFailure describeUnresponsiveTarget(NodeChannel channel) {
    Failure failure = channel.getLastFailure();
    return new ForwardFailure(failure == null ? "no response to a ping" : failure.description());
  }
}
