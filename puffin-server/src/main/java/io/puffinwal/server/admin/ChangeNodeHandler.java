package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.message.ChangeNode;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.RaiseFeatureLevel;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.session.RequestHandler;
import io.puffinwal.server.session.Session;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Executes an operator's changes of the cluster state on a node. Not thread-safe. */
public final class ChangeNodeHandler implements RequestHandler {
  /** Bounds the requests that wait for the metadata store. */
  private static final int MAX_PENDING_COUNT = 64;

  private final ClusterStateStore stateStore;
  private final NodePool peers;
  private int pendingCount;

  public ChangeNodeHandler(ClusterStateStore stateStore, NodePool peers) {
    this.stateStore = stateStore;
    this.peers = peers;
  }

  @Override
  public void handleRequest(Session session, long requestId, Message request) {
    if (pendingCount == MAX_PENDING_COUNT) {
      session.respond(
          requestId, Failure.ofUnavailable(pendingCount + " changes are waiting for ZooKeeper"));
      return;
    }
    pendingCount++;
    PendingChange pending = new PendingChange(session, requestId);
    if (request instanceof TrustDisks trust) {
      pending.submit(state -> DiskTrust.trustDisks(state, trust));
      return;
    }
    if (request instanceof RaiseFeatureLevel raise) {
      ClusterPoll.collect(
          stateStore.getState(),
          peers,
          poll ->
              pending.submit(
                  state ->
                      FeatureLevelChange.raiseLevel(state, raise.featureLevel(), poll.checks())));
      return;
    }
    ChangeNode change = (ChangeNode) request;
    String nodeId = change.nodeId();
    switch (change.operation()) {
      case ADD ->
          pending.submit(
              state -> new NodeRegistration(nodeId, change.zone(), change.address()).addTo(state));
      case DRAIN -> pending.submit(state -> NodeChanges.drainNode(state, nodeId));
      case UNDRAIN -> pending.submit(state -> NodeChanges.undrainNode(state, nodeId));
      case REMOVE -> stateStore.refresh(() -> removeNode(nodeId, pending));
    }
  }

  private void removeNode(String nodeId, PendingChange pending) {
    ClusterPoll.collect(
        stateStore.getState(),
        peers,
        poll ->
            pending.submit(
                state -> {
                  if (state.nodes().containsKey(nodeId)) {
                    NodeChanges.requireNode(poll.state(), nodeId);
                  }
                  return NodeChanges.removeNode(state, nodeId, poll);
                }));
  }

  /** A request until its response. */
  private final class PendingChange {
    private final Session session;
    private final long requestId;
    private @Nullable Failure refusal;

    PendingChange(Session session, long requestId) {
      this.session = session;
      this.requestId = requestId;
    }

    void submit(UnaryOperator<ClusterState> change) {
      stateStore.update(
          state -> applyChange(change, state),
          () -> {
            pendingCount--;
            session.respond(
                requestId,
                refusal != null ? refusal : new ClusterStateResponse(stateStore.getState()));
          });
    }

    private ClusterState applyChange(UnaryOperator<ClusterState> change, ClusterState state) {
      refusal = null;
      try {
        // A request that the operator has abandoned must not take effect after a long outage.
        return session.isClosed() ? state : change.apply(state);
      } catch (ClusterOperationException e) {
        refusal = new Failure(Failure.Code.INVALID_REQUEST, String.valueOf(e.getMessage()));
        return state;
      }
    }
  }
}
