package io.puffinwal.server.replica;

import io.puffinwal.protocol.RangeCollector;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.RequestScope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Completes a marker or a relay with the records that this node lacks. Not thread-safe. */
final class TailFetcher {
  private final NodeContext context;

  TailFetcher(NodeContext context) {
    this.context = context;
  }

  /**
   * Calls back with {@code append} and the missing records, which are valid only during that call,
   * or with {@code append} itself if none is missing or one is unavailable. Does not start once
   * {@code scope} is closed.
   */
  void fetchTail(
      Append append, String holderNodeId, RequestScope scope, Consumer<Append> callback) {
    context
        .tails()
        .readTail(
            new TailReader.Request(
                append.id(),
                () -> findStartIndex(append),
                append.records().getEndIndex(),
                listSources(append.id().partition(), holderNodeId),
                TrafficClass.BULK,
                /* skipsUnresponsiveSources= */ true),
            scope,
            outcome ->
                callback.accept(
                    outcome instanceof RangeCollector.Complete complete
                        ? new Append(
                            append.id(),
                            append.epoch(),
                            append.commit(),
                            append.confirmedTombstoneGeneration(),
                            complete.records(),
                            append.truncationIndex())
                        : append));
  }

  private List<String> listSources(int partition, String holderNodeId) {
    Membership membership = context.table().getPartition(partition).getMembership();
    List<String> nodeIds = new ArrayList<>();
    membership.members().forEach(member -> nodeIds.add(member.nodeId()));
    nodeIds.addAll(membership.formerNodeIds());
    nodeIds.remove(context.table().getNodeId());
    if (nodeIds.remove(holderNodeId)) {
      nodeIds.addFirst(holderNodeId);
    }
    return nodeIds;
  }

  /** Returns the first index that {@code append} needs, or its end if it needs no record. */
  private long findStartIndex(Append append) {
    Replica replica = context.table().findReplica(append.id());
    ReplicaState state = ReplicaTable.getStateOrEmpty(replica);
    if (state.promisedEpoch() != append.epoch()) {
      return append.records().getEndIndex();
    }
    return append.epoch() == append.id().epoch()
        ? state.position().end()
        : Replica.findMissingIndex(replica, state.commit().end());
  }
}
