package io.puffinwal.server.replica;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.protocol.message.Delete;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Relay;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.Trim;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.Session;
import io.puffinwal.storage.LogStore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Executes the quorum log requests of writers, openers and readers on this node's voters. */
public final class ReplicaService {
  private static final RecordBatch NO_RECORDS = RecordBatch.createEmpty(0);

  private final ReplicaTable table;
  private final LogStore store;
  private final DurabilityQueue durability;
  private final NodeMetrics metrics;
  private final int partitionCount;

  public ReplicaService(NodeContext context) {
    table = context.table();
    store = context.store();
    durability = context.durability();
    metrics = context.metrics();
    partitionCount = table.getPartitions().size();
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.setPrefetcher(table::prefetchReplicas);
    dispatcher.register(MessageType.APPEND, Append.class, this::handleAppend);
    dispatcher.register(MessageType.COMMIT, Commit.class, this::handleCommit);
    dispatcher.register(MessageType.RELAY, Relay.class, this::handleRelay);
    dispatcher.register(MessageType.SEAL, Seal.class, this::handleSeal);
    dispatcher.register(MessageType.TRIM, Trim.class, this::handleTrim);
    dispatcher.register(MessageType.DELETE, Delete.class, this::handleDelete);
    dispatcher.register(MessageType.GET_STATUS, GetStatus.class, this::handleGetStatus);
  }

  private void handleAppend(Session session, long requestId, Append append) {
    Result admission = table.checkAdmission(append.id(), append.confirmedEra());
    boolean isLive = append.epoch() == append.id().epoch();
    executeAppend(session, requestId, append, admission, isLive && store.isFull());
  }

  private void handleRelay(Session session, long requestId, Relay relay) {
    // The sender may conclude a commit from the response, so it must refuse whatever this node
    // does.
    table.raiseEra(relay.era());
    Result admission =
        relay.era() < table.getEra()
            ? Result.EXPIRED_ERA
            : table.checkAdmission(relay.append().id(), relay.era());
    executeAppend(session, requestId, relay.append(), admission, /* refusesRecords= */ false);
  }

  /** A full node refuses only live records. Recovered and relayed tails use its reserve. */
  private void executeAppend(
      Session session, long requestId, Append append, Result admission, boolean refusesRecords) {
    QuorumLogId id = append.id();
    Partition partition = table.getPartition(id.partition());
    if (admission != Result.OK) {
      session.respond(requestId, createAppendResponse(admission, partition, null, 0));
      return;
    }
    RequestValidator.validateId(append, partitionCount);
    RequestValidator.validateAppend(append);
    Replica existing = table.findReplica(id);
    ReplicaState previous = ReplicaTable.getStateOrEmpty(existing);
    RequestValidator.validateCommit(append, previous, append.commit());
    ReplicaRules.Transition transition =
        ReplicaRules.applyAppend(
            previous, append, index -> Replica.findMissingIndex(existing, index));
    Result result = transition.result();
    ReplicaState state = transition.state();
    RecordBatch records =
        result == Result.OK ? selectNewRecords(existing, append, previous, state) : NO_RECORDS;
    if (refusesRecords && records.count() > 0) {
      result = Result.FULL;
      state = ReplicaRules.applyCommit(id, previous, append.commit());
      records = NO_RECORDS;
    }
    Replica replica = table.store(id, existing, state, records);
    metrics.recordAppend(records.count(), records.getSizeBytes());
    durability.respondWhenDurable(
        replica,
        session,
        requestId,
        createAppendResponse(result, partition, replica, state.promisedEpoch()));
  }

  private static RecordBatch selectNewRecords(
      @Nullable Replica replica, Append append, ReplicaState previous, ReplicaState state) {
    RecordBatch records = append.records();
    if (append.id().isDirectory()) {
      return NO_RECORDS;
    }
    long start = Math.max(records.firstIndex(), state.trimIndex());
    if (start < previous.position().end()) {
      start = Replica.findMissingIndex(replica, start);
    }
    return records.slice(start, state.position().end());
  }

  private AppendResponse createAppendResponse(
      Result result, Partition partition, @Nullable Replica replica, long promisedEpoch) {
    countRefusal(result);
    return new AppendResponse(
        result,
        partition.getMemberId(),
        partition.getGeneration(),
        promisedEpoch,
        replica == null ? Position.ZERO : replica.getAcknowledged(),
        replica != null && replica.isObserved);
  }

  private void handleCommit(Session session, long requestId, Commit commit) {
    Replica replica = table.findReplica(commit.id());
    if (replica != null && replica.getPartition().isVoter()) {
      ReplicaState state = replica.getState();
      RequestValidator.validateCommit(commit, state, commit.commit());
      table.store(
          commit.id(),
          replica,
          ReplicaRules.applyCommit(commit.id(), state, commit.commit()),
          NO_RECORDS);
    }
  }

  private void handleSeal(Session session, long requestId, Seal seal) {
    RequestValidator.validateId(seal, partitionCount);
    RequestValidator.validateSeal(seal);
    executeTransition(
        session,
        requestId,
        seal.id(),
        seal.confirmedEra(),
        state -> ReplicaRules.applySeal(state, seal.epoch(), seal.ownerId()));
  }

  private void handleTrim(Session session, long requestId, Trim trim) {
    RequestValidator.validateSegment(trim);
    executeTransition(
        session,
        requestId,
        trim.id(),
        Long.MAX_VALUE,
        state -> {
          RequestValidator.validateCommit(trim, state, trim.commit());
          ReplicaState committed = ReplicaRules.applyCommit(trim.id(), state, trim.commit());
          return createTransition(ReplicaRules.applyTrim(committed, trim.trimIndex()));
        });
  }

  private void handleDelete(Session session, long requestId, Delete delete) {
    RequestValidator.validateSegment(delete);
    executeTransition(
        session,
        requestId,
        delete.id(),
        Long.MAX_VALUE,
        state -> createTransition(ReplicaState.TOMBSTONE));
  }

  private void handleGetStatus(Session session, long requestId, GetStatus request) {
    executeTransition(
        session, requestId, request.id(), request.confirmedEra(), ReplicaService::createTransition);
  }

  private static ReplicaRules.Transition createTransition(ReplicaState state) {
    return new ReplicaRules.Transition(state.isDeleted() ? Result.DELETED : Result.OK, state);
  }

  private void executeTransition(
      Session session,
      long requestId,
      QuorumLogId id,
      long confirmedEra,
      Function<ReplicaState, ReplicaRules.Transition> rule) {
    Result result = table.checkAdmission(id, confirmedEra);
    Replica replica = null;
    if (result == Result.OK) {
      replica = table.findReplica(id);
      ReplicaRules.Transition transition = rule.apply(ReplicaTable.getStateOrEmpty(replica));
      result = transition.result();
      replica = table.store(id, replica, transition.state(), NO_RECORDS);
    }
    countRefusal(result);
    Partition partition = table.getPartition(id.partition());
    durability.respondWhenDurable(
        replica,
        session,
        requestId,
        new StatusResponse(
            result,
            partition.getMemberId(),
            partition.getGeneration(),
            table.getEra(),
            ReplicaTable.getStateOrEmpty(replica),
            replica == null ? Position.ZERO : replica.getAcknowledged(),
            replica == null ? 0 : replica.getMissingRecordCount()));
  }

  private void countRefusal(Result result) {
    if (result != Result.OK) {
      metrics.recordResult(result);
    }
  }
}
