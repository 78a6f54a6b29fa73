package io.puffinwal.server.replica;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.RangeCollector;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reads the records that a marker or a relay needs from the partition's other nodes. An index of a
 * segment never has two different records, so any node's copy with the right checksum serves. Not
 * thread-safe.
 */
final class TailFetcher {
  /** Half of these fetches run at once for each holder, so a silent one delays no other. */
  private static final int PERMIT_COUNT = 128;

  private final NodeContext context;
  private final Map<String, AsyncSemaphore.Requester> requesterByNodeId = new HashMap<>();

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
    List<String> sources = listSources(append.id().partition(), holderNodeId);
    requesterByNodeId
        .computeIfAbsent(
            sources.getFirst(),
            _ -> new AsyncSemaphore(context.loop(), PERMIT_COUNT).createRequester())
        .acquirePermit(
            SchedulingGroup.RECOVERY,
            1,
            scope,
            permit -> new Fetch(append, sources, permit, callback).start());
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

  private final class Fetch {
    private final Append append;
    private final List<String> sources;
    private final AsyncSemaphore.Permit permit;
    private final Consumer<Append> callback;
    private final long endIndex;

    Fetch(
        Append append,
        List<String> sources,
        AsyncSemaphore.Permit permit,
        Consumer<Append> callback) {
      this.append = append;
      this.sources = sources;
      this.permit = permit;
      this.callback = callback;
      endIndex = append.records().getEndIndex();
    }

    void start() {
      Replica replica = context.table().findReplica(append.id());
      ReplicaState state = ReplicaTable.getStateOrEmpty(replica);
      long startIndex =
          append.epoch() == append.id().epoch()
              ? state.position().end()
              : Replica.findMissingIndex(replica, state.commit().end());
      if (startIndex >= endIndex || state.promisedEpoch() != append.epoch()) {
        finish(append.records());
      } else {
        readRecords(startIndex, 0, this::collectRecords);
      }
    }

    /** Most tails arrive in one response, and are stored without another copy. */
    private void collectRecords(RecordBatch first) {
      if (first.count() == 0 || first.getEndIndex() == endIndex) {
        finish(first.count() == 0 ? append.records() : first);
        return;
      }
      RangeCollector.collectRange(
          (startIndex, _, onRecords) -> {
            if (startIndex == first.firstIndex()) {
              onRecords.accept(first);
            } else {
              readRecords(startIndex, 0, onRecords);
            }
          },
          first.firstIndex(),
          endIndex,
          outcome ->
              finish(
                  outcome instanceof RangeCollector.Complete complete
                      ? complete.records()
                      : append.records()));
    }

    /** Asks the sources in turn for a prefix of the records from {@code startIndex}. */
    private void readRecords(long startIndex, int sourceIndex, Consumer<RecordBatch> onRecords) {
      if (sourceIndex == sources.size()) {
        onRecords.accept(RecordBatch.createEmpty(startIndex));
        return;
      }
      NodeChannel channel = context.peers().getChannel(sources.get(sourceIndex), TrafficClass.BULK);
      if (!channel.isResponsive()) {
        readRecords(startIndex, sourceIndex + 1, onRecords);
        return;
      }
      Read read =
          new Read(append.id(), startIndex, endIndex, Limits.MAX_TAIL_BYTES, /* isTailing= */ true);
      channel.request(
          read,
          NodePool.PEER_REQUEST_TIMEOUT,
          message -> {
            RecordBatch records =
                message instanceof Records response
                    ? read.selectRecords(response)
                    : RecordBatch.createEmpty(startIndex);
            if (records.count() > 0 && records.isIntact(read.id())) {
              onRecords.accept(records);
            } else {
              readRecords(startIndex, sourceIndex + 1, onRecords);
            }
          });
    }

    private void finish(RecordBatch records) {
      permit.release();
      callback.accept(
          new Append(
              append.id(),
              append.epoch(),
              append.commit(),
              append.confirmedTombstoneGeneration(),
              records,
              append.truncationIndex()));
    }
  }
}
