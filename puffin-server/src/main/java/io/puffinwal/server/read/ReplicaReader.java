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
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaTable;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.ReadCost;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Serves the records that this node stores, as a voter or as a former member. */
public final class ReplicaReader {
  /** Added to a response's estimated size, with an eighth of it, so that most reads stay whole. */
  private static final int SIZE_MARGIN_BYTES = 4 << 10;

  private static final Failure READ_EXPIRED =
      Failure.ofUnavailable(
          "The read expired in the node's queue: timeoutSeconds=" + Read.TIMEOUT.toSeconds());

  private final ReplicaTable table;
  private final LogStore store;
  private final NodeMetrics metrics;
  private final EventLoop loop;
  private final ReadScheduler scheduler;

  /** Reads reserve the bytes of their responses from {@code bufferMemory}. */
  public ReplicaReader(NodeContext context, AsyncSemaphore bufferMemory) {
    loop = context.loop();
    table = context.table();
    store = context.store();
    metrics = context.metrics();
    scheduler = new ReadScheduler(loop, bufferMemory);
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(MessageType.READ, Read.class, this::handleRead);
  }

  private void handleRead(Session session, long requestId, Read read) {
    if (read.id().isMetadataLog() || read.startIndexInclusive() >= read.endIndexExclusive()) {
      throw new InvalidRequestException("A read needs a segment and a non-empty range: " + read);
    }
    RequestScope scope = session.openRequest(requestId);
    if (scope != null) {
      scope.setDeadline(loop, Read.TIMEOUT, () -> session.respond(requestId, READ_EXPIRED));
      submitRead(
          session,
          read,
          selectGroup(session, read),
          scope,
          response -> {
            scope.close();
            session.respond(requestId, response);
          });
    }
  }

  private static SchedulingGroup selectGroup(Session session, Read read) {
    if (session.getTrafficClass() != TrafficClass.BULK) {
      return SchedulingGroup.RECOVERY;
    }
    if (session.isPeer()) {
      return read.isTailing() ? SchedulingGroup.RECOVERY : SchedulingGroup.MAINTENANCE;
    }
    return read.isTailing() ? SchedulingGroup.TAIL : SchedulingGroup.BULK;
  }

  /**
   * Queues {@code read}. The callback runs unless {@code scope} closes first, and the response is
   * valid only during it.
   */
  void submitRead(
      Session session,
      Read read,
      SchedulingGroup group,
      RequestScope scope,
      Consumer<Records> callback) {
    submitRead(session, read, estimateCost(read), group, scope, callback);
  }

  /** A read whose first record exceeds {@code cost} releases its memory, and queues again. */
  private void submitRead(
      Session session,
      Read read,
      ReadCost cost,
      SchedulingGroup group,
      RequestScope scope,
      Consumer<Records> callback) {
    scheduler.submitRead(
        session,
        group,
        cost,
        scope,
        onComplete ->
            executeRead(
                read,
                cost,
                group,
                scope,
                response -> {
                  if (!scope.isClosed()) {
                    recordResponse(response);
                    session.setResponseGroup(group);
                    callback.accept(response);
                  }
                  onComplete.run();
                },
                requiredBytes -> {
                  onComplete.run();
                  submitRead(
                      session,
                      read,
                      new ReadCost(requiredBytes, cost.diskRequestCount()),
                      group,
                      scope,
                      callback);
                }));
  }

  private void recordResponse(Records response) {
    metrics.recordRead(response.records().getSizeBytes());
    if (response.result() != Result.OK) {
      metrics.recordResult(response.result());
    }
  }

  private static int getMaxBytes(Read read) {
    return Math.min(read.maxBytes(), Limits.MAX_READ_BYTES);
  }

  private ReadCost estimateCost(Read read) {
    Replica replica = table.findReplica(read.id());
    if (replica == null) {
      return new ReadCost(SIZE_MARGIN_BYTES, 0);
    }
    ReadCost cost =
        store.estimateRead(
            replica.getLog(),
            read.startIndexInclusive(),
            read.endIndexExclusive(),
            getMaxBytes(read));
    return new ReadCost(
        cost.responseBytes() + cost.responseBytes() / 8 + SIZE_MARGIN_BYTES,
        cost.diskRequestCount());
  }

  private void executeRead(
      Read read,
      ReadCost cost,
      SchedulingGroup group,
      RequestScope scope,
      Consumer<Records> callback,
      IntConsumer onShortfall) {
    Replica replica = table.findReplica(read.id());
    if (replica == null) {
      callback.accept(explainAbsence(read));
      return;
    }
    store.readReservedRecords(
        replica.getLog(),
        read.startIndexInclusive(),
        read.endIndexExclusive(),
        Math.min(getMaxBytes(read), cost.responseBytes()),
        cost.responseBytes(),
        group,
        scope,
        records ->
            callback.accept(
                records.count() > 0 ? new Records(Result.OK, records) : explainAbsence(read)),
        onShortfall);
  }

  private Records explainAbsence(Read read) {
    Replica replica = table.findReplica(read.id());
    // The receiver acts on a tombstone or a trim index, so a lost or former member reports neither.
    ReplicaState state =
        replica != null && replica.getPartition().isJoinSource()
            ? replica.getState()
            : ReplicaState.EMPTY;
    long startIndex = read.startIndexInclusive();
    if (state.isDeleted()) {
      return new Records(Result.DELETED, RecordBatch.createEmpty(0));
    }
    if (startIndex < state.trimIndex()) {
      return createEmptyResponse(Result.TRIMMED, state.trimIndex());
    }
    long storedIndex =
        replica == null ? Long.MAX_VALUE : replica.getLog().findStoredIndex(startIndex);
    return createEmptyResponse(Result.NOT_STORED, Math.min(storedIndex, read.endIndexExclusive()));
  }

  private static Records createEmptyResponse(Result result, long index) {
    return new Records(result, RecordBatch.createEmpty(Math.min(index, RecordBatch.MAX_INDEX)));
  }
}
