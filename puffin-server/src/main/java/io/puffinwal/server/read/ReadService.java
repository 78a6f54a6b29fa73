package io.puffinwal.server.read;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaTable;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LogStore;
import java.util.function.Consumer;

/** Serves the records that this node stores, as a voter or as a former member. */
public final class ReadService {
  private static final int MAX_RUNNING_TAIL_READS = 128;
  private static final int MAX_RUNNING_BULK_READS = 16;
  private static final int MAX_QUEUED_READS_PER_SESSION = 65_536;

  private final ReplicaTable table;
  private final LogStore store;
  private final NodeMetrics metrics;
  private final ReadScheduler tailScheduler;
  private final ReadScheduler bulkScheduler;

  public ReadService(NodeContext context) {
    table = context.table();
    store = context.store();
    metrics = context.metrics();
    tailScheduler = new ReadScheduler(context.loop(), MAX_RUNNING_TAIL_READS);
    bulkScheduler = new ReadScheduler(context.loop(), MAX_RUNNING_BULK_READS);
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(MessageType.READ, Read.class, this::handleRead);
  }

  private void handleRead(Session session, long requestId, Read read) {
    if (read.id().isMetadataLog() || read.startIndexInclusive() >= read.endIndexExclusive()) {
      throw new InvalidRequestException("A read needs a segment and a non-empty range: " + read);
    }
    LogStore.ReadPriority priority =
        session.getTrafficClass() == TrafficClass.BULK
            ? LogStore.ReadPriority.BULK
            : LogStore.ReadPriority.TAIL;
    if (getScheduler(priority).getQueuedCount(session) >= MAX_QUEUED_READS_PER_SESSION) {
      metrics.recordFailure(Failure.Code.UNAVAILABLE);
      session.respond(
          requestId,
          Failure.ofUnavailable("Too many queued reads: limit=" + MAX_QUEUED_READS_PER_SESSION));
      return;
    }
    submitRead(session, read, priority, response -> session.respond(requestId, response));
  }

  int getQueuedCount(Session session) {
    return tailScheduler.getQueuedCount(session) + bulkScheduler.getQueuedCount(session);
  }

  /** Queues {@code read}. The response is valid only during the callback. */
  void submitRead(
      Session session, Read read, LogStore.ReadPriority priority, Consumer<Records> callback) {
    getScheduler(priority)
        .submit(
            session,
            onComplete ->
                executeRead(
                    read,
                    priority,
                    response -> {
                      metrics.recordRead(response.records().getSizeBytes());
                      if (response.result() != Result.OK) {
                        metrics.recordResult(response.result());
                      }
                      callback.accept(response);
                      onComplete.accept(response.records().getSizeBytes());
                    }));
  }

  private void executeRead(Read read, LogStore.ReadPriority priority, Consumer<Records> callback) {
    Replica replica = table.findReplica(read.id());
    if (replica == null) {
      callback.accept(explainAbsence(read));
      return;
    }
    store.readRecords(
        replica.getLog(),
        read.startIndexInclusive(),
        read.endIndexExclusive(),
        Math.min(read.maxBytes(), Limits.MAX_READ_BYTES),
        priority,
        records ->
            callback.accept(
                records.count() > 0 ? new Records(Result.OK, records) : explainAbsence(read)));
  }

  private Records explainAbsence(Read read) {
    Replica replica = table.findReplica(read.id());
    ReplicaState state = ReplicaTable.getStateOrEmpty(replica);
    long startIndex = read.startIndexInclusive();
    if (state.isDeleted()) {
      return new Records(Result.DELETED, RecordBatch.createEmpty(0));
    }
    if (startIndex < state.trimIndex()) {
      return new Records(Result.TRIMMED, RecordBatch.createEmpty(state.trimIndex()));
    }
    long storedIndex =
        replica == null ? Long.MAX_VALUE : replica.getLog().findStoredIndex(startIndex);
    return new Records(
        Result.NOT_STORED,
        RecordBatch.createEmpty(
            Math.min(storedIndex, Math.min(read.endIndexExclusive(), Long.MAX_VALUE / 2))));
  }

  private ReadScheduler getScheduler(LogStore.ReadPriority priority) {
    return priority == LogStore.ReadPriority.BULK ? bulkScheduler : tailScheduler;
  }
}
