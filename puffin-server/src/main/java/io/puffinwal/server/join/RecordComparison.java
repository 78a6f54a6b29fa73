package io.puffinwal.server.join;

import io.netty.buffer.ByteBufUtil;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ProbeNode;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.AcceptedFork;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * R22: compares this node's records of the {@linkplain AcceptedFork#isAmbiguous ambiguous} segments
 * with those of a join's sources, one read at a time. Their checksums are valid in both histories.
 * If they differ, a source stops the partition, and any other node removes its replica, which its
 * kept copy still holds. Not thread-safe.
 */
final class RecordComparison {
  /** Up to 128 joins read at once. */
  private static final int MAX_READ_BYTES = 128 << 10;

  private record Pair(Replica replica, JoinSource source, ReplicaState sourceState) {}

  private final NodeContext context;
  private final SourceRouter router;
  private final Partition partition;
  private final RequestScope scope;
  private final Consumer<Boolean> onComplete;
  private final ArrayDeque<Pair> pairs = new ArrayDeque<>();

  /** The first index of the first pair that is not compared yet. */
  private long startIndex;

  /**
   * {@code onComplete} receives false if a read has failed. It does not run after a conflict, or
   * after {@code scope} has closed.
   */
  RecordComparison(
      NodeContext context,
      SourceRouter router,
      Partition partition,
      RequestScope scope,
      Consumer<Boolean> onComplete) {
    this.context = context;
    this.router = router;
    this.partition = partition;
    this.scope = scope;
    this.onComplete = onComplete;
  }

  void start(List<JoinSource> sources) {
    for (Replica replica : partition.getReplicasAfter(null)) {
      for (JoinSource source : sources) {
        ReplicaState state = source.getStates().get(replica.getId());
        if (state != null && AcceptedFork.isAmbiguous(replica.getId())) {
          pairs.add(new Pair(replica, source, state));
        }
      }
    }
    readNextRange();
  }

  private void readNextRange() {
    if (scope.isClosed()) {
      return;
    }
    for (; !pairs.isEmpty(); pairs.remove(), startIndex = 0) {
      Pair pair = pairs.element();
      if (pair.replica.isRemoved()) {
        continue;
      }
      startIndex = pair.replica.getLog().findStoredIndex(startIndex);
      long endIndex = pair.sourceState.position().end();
      if (startIndex < endIndex) {
        Read read = new Read(pair.replica.getId(), startIndex, endIndex, MAX_READ_BYTES);
        String sourceId = pair.source.getEntry().nodeId();
        String recipientId = router.selectRecipient(sourceId);
        context.requestPeer(
            recipientId,
            TrafficClass.CONTROL,
            recipientId.equals(sourceId) ? read : ProbeNode.wrapRequest(sourceId, read),
            response -> handleResponse(pair, read, response));
        return;
      }
    }
    onComplete.accept(true);
  }

  private void handleResponse(Pair pair, Read read, Message message) {
    if (scope.isClosed()) {
      return;
    }
    if (!(message instanceof Records response)) {
      onComplete.accept(false);
      return;
    }
    RecordBatch records = read.selectRecords(response);
    if (pair.replica.isRemoved() || response.result() == Result.DELETED) {
      continueAt(read.endIndexExclusive());
    } else if (records.count() == 0) {
      continueAt(Math.max(startIndex + 1, response.records().firstIndex()));
    } else if (!records.isIntact(read.id())) {
      onComplete.accept(false);
    } else {
      RecordBatch expected = records.copy();
      context
          .store()
          .readRecords(
              pair.replica.getLog(),
              startIndex,
              expected.getEndIndex(),
              MAX_READ_BYTES,
              SchedulingGroup.RECOVERY,
              scope,
              stored -> compareRecords(pair, expected, stored));
    }
  }

  private void compareRecords(Pair pair, RecordBatch expected, RecordBatch stored) {
    if (scope.isClosed()) {
      return;
    }
    QuorumLogId id = pair.replica.getId();
    if (stored.count() == 0 || pair.replica.isRemoved()) {
      continueAt(startIndex + 1);
    } else if (ByteBufUtil.equals(
        stored.data(), expected.slice(startIndex, stored.getEndIndex()).data())) {
      continueAt(stored.getEndIndex());
    } else if (partition.isJoinSource()) {
      context.table().reportConflict(id, pair.replica.getState(), pair.sourceState);
    } else {
      context.table().remove(pair.replica);
      readNextRange();
    }
  }

  private void continueAt(long index) {
    startIndex = index;
    readNextRange();
  }
}
