package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.protocol.message.RecordJoins;
import io.puffinwal.protocol.message.RecordStart;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.server.metadata.BatchingClusterStateStore;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.Session;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Writes other nodes' {@link NodeTransitions}, so that hundreds of them share a few
 * compare-and-sets. A transition applies only where its sender's own write would: in a descendant
 * of the sender's state in which the node has not started again. See
 * journal/batched-transitions.md.
 */
record TransitionRecorder(
    String localNodeId, BatchingClusterStateStore store, Supplier<NodeMetadata> ownMetadata) {
  /**
   * Another node loses every write against a busy controller, so it lets the sender ask that one.
   */
  private static final int MAX_ATTEMPTS_BESIDE_CONTROLLER = 4;

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(MessageType.RECORD_START, RecordStart.class, this::recordStart);
    dispatcher.register(MessageType.RECORD_JOINS, RecordJoins.class, this::recordJoins);
  }

  private void recordStart(Session session, long requestId, RecordStart start) {
    if (!NodeRegistration.isValidAddress(start.address())) {
      throw new InvalidRequestException("Invalid address of nodeId=" + start.nodeId());
    }
    var base = new Lineage.Write(start.baseWriterId(), start.baseVersion());
    // Only the last run of a change is part of an acknowledged write.
    var incarnation = new AtomicLong();
    var attemptCount = new AtomicLong();
    store.updateOffLoop(
        () -> {
          Predicate<ClusterState> isUnchanged = createUnchangedCheck(start.nodeId(), base);
          return state -> {
            String controllerId = state.controllerNodeId();
            boolean mayWrite =
                controllerId.isEmpty()
                    || controllerId.equals(localNodeId)
                    || attemptCount.incrementAndGet() <= MAX_ATTEMPTS_BESIDE_CONTROLLER;
            boolean isValid = mayWrite && isUnchanged.test(state);
            incarnation.set(isValid ? state.version() + 1 : -1);
            return isValid ? NodeTransitions.applyStart(state, start) : state;
          };
        },
        () -> {
          NodeInfo node = store.getLatest().state().nodes().get(start.nodeId());
          session.respond(
              requestId,
              node != null && node.incarnation() == incarnation.get()
                  ? ownMetadata.get()
                  : Failure.ofUnavailable("the start is outdated: baseVersion=" + base.version()));
        });
  }

  private void recordJoins(Session session, long requestId, RecordJoins request) {
    int partitionCount = store.getState().partitions().size();
    if (request.joins().stream().anyMatch(join -> join.partition() >= partitionCount)) {
      throw new InvalidRequestException("A partition exceeds partitionCount=" + partitionCount);
    }
    if (!store.isFollowingMetadataStore()) {
      session.respond(requestId, Failure.ofUnavailable("the node cannot use the metadata store"));
      return;
    }
    var base = new Lineage.Write(request.baseWriterId(), request.baseVersion());
    store.updateOffLoop(
        () -> {
          Predicate<ClusterState> isUnchanged = createUnchangedCheck(request.nodeId(), base);
          return state ->
              isUnchanged.test(state) && !isGivenUp(state, request.nodeId())
                  ? NodeTransitions.applyJoins(state, request.nodeId(), request.joins())
                  : state;
        },
        () -> {});
    session.respond(requestId, new StateNotice(store.getConfirmedState().getVersion()));
  }

  /**
   * Returns a thread-safe check for the changes of the next write. An incarnation is the version of
   * the state that introduced it.
   */
  private Predicate<ClusterState> createUnchangedCheck(String nodeId, Lineage.Write base) {
    Lineage lineage = store.getLatest().lineage();
    return state -> {
      NodeInfo node = state.nodes().get(nodeId);
      return lineage.provesDescentFrom(base)
          && node != null
          && node.incarnation() <= base.version();
    };
  }

  /** R22: such a process stops as soon as it sees {@code state}. */
  private static boolean isGivenUp(ClusterState state, String nodeId) {
    return state.getNode(nodeId).isGivenUp();
  }
}
