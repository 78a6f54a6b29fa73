package io.puffinwal.server.replica;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.protocol.message.Delete;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.FetchTail;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Relay;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.Trim;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.replica.AdmissionPolicy.Source;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.Session;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes the quorum log requests of writers, openers and readers on this node's voters. */
public final class ReplicaService {
  private static final RecordBatch NO_RECORDS = RecordBatch.createEmpty(0);

  private final EventLoop loop;
  private final ReplicaTable table;
  private final DurabilityQueue durability;
  private final NodeMetrics metrics;
  private final int partitionCount;
  private final FrameService frames;
  private final TailFetcher tailFetcher;
  private final AdmissionPolicy policy;
  private final NodePool peers;

  public ReplicaService(NodeContext context) {
    table = context.table();
    durability = context.durability();
    metrics = context.metrics();
    loop = context.loop();
    tailFetcher = new TailFetcher(context);
    policy = table.getAdmissionPolicy();
    peers = context.peers();
    partitionCount = table.getPartitions().size();
    frames = new FrameService(context, this::executeEntry);
  }

  public void registerHandlers(Dispatcher dispatcher) {

    frames.registerHandlers(dispatcher);
    new LeaseService(table).registerHandlers(dispatcher);
    dispatcher.register(MessageType.APPEND, Append.class, this::handleAppend);

    dispatcher.register(MessageType.COMMIT, Commit.class, this::handleCommit);
    dispatcher.register(MessageType.RELAY, Relay.class, this::handleRelay);
    dispatcher.register(MessageType.FETCH_TAIL, FetchTail.class, this::handleFetchTail);
    dispatcher.register(MessageType.SEAL, Seal.class, this::handleSeal);
    dispatcher.register(MessageType.TRIM, Trim.class, this::handleTrim);
    dispatcher.register(MessageType.DELETE, Delete.class, this::handleDelete);
    dispatcher.register(MessageType.GET_STATUS, GetStatus.class, this::handleGetStatus);
  }

  private void handleAppend(Session session, long requestId, Append append) {
    Result admission = table.checkAdmission(append.id(), append.confirmedTombstoneGeneration());
    respondToAppend(
        session,
        requestId,
        append,
        admission,
        isFromWriter(append) ? Source.LIVE : Source.RECOVERY);
  }

  /** Returns true if the append extends a segment in the epoch that created it. */
  private static boolean isFromWriter(Append append) {
    return append.epoch() == append.id().epoch() && !append.id().isArchive();
  }

  /** See {@link FrameService.EntryExecutor}. */
  private @Nullable AppendResponse executeEntry(
      Session session, AppendFrame frame, int entry, @Nullable Replica replica, Result admission) {
    try {
      if (replica != null) {
        Append append = frame.expandEntry(entry, replica.getId());
        AppendResponse response = executeAppend(session, replica, append, admission, Source.LIVE);
        if (response.result() == Result.FULL) {
          policy.recordWriterRefusal(
              replica, append.commit().end(), response.exceededQuota() != null);
        }
        return response.result() == Result.OK ? null : response;
      }
    } catch (InvalidRequestException e) {
      // Validation precedes every change. The retransmission of this one append gets the failure.
      metrics.recordFailure(Failure.Code.INVALID_REQUEST);
    }
    return createRefusal(
        admission == Result.OK ? Result.GAP : admission,
        table.getPartition(frame.getHeader().partition()));
  }

  private void handleRelay(Session session, long requestId, Relay relay) {
    // The sender may conclude a commit from the response, so it must refuse whatever this node
    // does.
    table.raiseTombstoneGeneration(relay.tombstoneGeneration());
    QuorumLogId id = relay.append().id();
    Replica replica = table.findReplica(id);
    boolean isHeapFull = replica == null && !id.isMetadataLog() && !policy.admitsCopy();
    appendTail(
        session,
        requestId,
        relay.append(),
        relay.nodeId(),
        classifyRelay(relay, replica),
        () -> {
          Result admission =
              relay.tombstoneGeneration() < table.getTombstoneGeneration()
                  ? Result.EXPIRED_GENERATION
                  : table.checkAdmission(id, relay.tombstoneGeneration());
          return admission == Result.OK && isHeapFull ? Result.FULL : admission;
        });
  }

  /** R7: only a relay for which a reader waits may use the reserve. */
  private Source classifyRelay(Relay relay, @Nullable Replica replica) {
    if (!isFromWriter(relay.append())) {
      return Source.RECOVERY;
    }
    boolean isNeeded = !relay.isOptional() || (replica != null && replica.isObserved());
    return isNeeded
            && policy.admitsRelay(relay.append().id(), replica, () -> hasQuorumWithoutSender(relay))
        ? Source.RELAY
        : Source.LIVE;
  }

  private boolean hasQuorumWithoutSender(Relay relay) {
    Membership membership = table.getPartition(relay.append().id().partition()).getMembership();
    int zoneMask =
        membership.selectZones(
            member ->
                member.isVoter()
                    && !member.nodeId().equals(relay.nodeId())
                    && isResponsive(member.nodeId()));
    return Integer.bitCount(zoneMask) >= membership.getQuorumSize();
  }

  private boolean isResponsive(String nodeId) {
    return nodeId.equals(table.getNodeId())
        || peers.getChannel(nodeId, TrafficClass.CONTROL).isResponsive();
  }

  private void handleFetchTail(Session session, long requestId, FetchTail request) {
    RequestValidator.validateSegment(request);
    Append marker = request.marker();
    appendTail(
        session,
        requestId,
        marker,
        request.holderNodeId(),
        isFromWriter(marker) ? Source.RELAY : Source.RECOVERY,
        () -> table.checkAdmission(marker.id(), marker.confirmedTombstoneGeneration()));
  }

  /**
   * Executes {@code append}, and if it is empty and leaves a gap, again with the records of that
   * gap.
   */
  private void appendTail(
      Session session,
      long requestId,
      Append append,
      String holderNodeId,
      Source source,
      Supplier<Result> admission) {
    Result result = admission.get();
    AppendResponse response =
        executeAppend(
            session,
            result == Result.OK ? table.findReplica(append.id()) : null,
            append,
            result,
            source);
    Replica replica = table.findReplica(append.id());
    if (response.result() != Result.GAP
        || append.records().count() > 0
        || (source == Source.LIVE && response.isFull())) {
      durability.respondWhenDurable(replica, session, requestId, response);
      return;
    }
    RequestScope scope = session.openRequest(requestId);
    if (scope != null) {
      tailFetcher.fetchTail(
          append,
          holderNodeId,
          scope,
          fetched -> {
            scope.close();
            respondToAppend(session, requestId, fetched, admission.get(), source);
          });
    }
  }

  private void respondToAppend(
      Session session, long requestId, Append append, Result admission, Source source) {
    Replica replica = admission == Result.OK ? table.findReplica(append.id()) : null;
    AppendResponse response = executeAppend(session, replica, append, admission, source);
    if (replica == null && admission == Result.OK) {
      // The append may have created it.
      replica = table.findReplica(append.id());
    }
    durability.respondWhenDurable(replica, session, requestId, response);
  }

  /**
   * The {@link AdmissionPolicy} refuses only new records. Stored ones are always acknowledged,
   * because the writer can truncate only what it knows to be committed.
   */
  private AppendResponse executeAppend(
      Session session, @Nullable Replica existing, Append append, Result admission, Source source) {
    QuorumLogId id = append.id();
    Partition partition = table.getPartition(id.partition());
    if (admission != Result.OK) {
      return createRefusal(admission, partition);
    }
    RequestValidator.validateId(append, partitionCount);
    RequestValidator.validateAppend(append);
    ReplicaState previous = ReplicaTable.getStateOrEmpty(existing);
    RequestValidator.validateCommit(append, previous, append.commit());
    if (id.isMetadataLog()) {
      if (!id.name().isRegister()) {
        RequestValidator.validateEntryFormat(append, partitionCount);
      }
      RequestValidator.validateEntry(append, previous);
    }
    if (append.isDraining() && existing != null) {
      existing.isDraining = true;
    }
    ReplicaRules.Transition transition =
        ReplicaRules.applyAppend(
            previous, append, index -> Replica.findMissingIndex(existing, index));
    Result result = transition.result();
    ReplicaState state = transition.state();
    RecordBatch records =
        result == Result.OK ? selectNewRecords(existing, append, previous, state) : NO_RECORDS;
    Admission decision = policy.decideRecords(source, id, existing, records.getSizeBytes());
    Admission.Cause cause = decision.findCause();
    boolean isFull = cause != null && cause.isFull();
    if (records.count() > 0 && decision.isRefused()) {
      result = Result.FULL;
      state = ReplicaRules.applyCommit(id, previous, append.commit());
      records = NO_RECORDS;
    }
    Replica replica = table.store(id, existing, previous, state, records);
    if (replica != null) {
      policy.recordAppend(source, replica, isFull, records.getSizeBytes());
    }
    ReplicaAudit.auditAppend(session, append, previous, state);
    metrics.recordAppend(records.count(), records.getSizeBytes());
    countRefusal(result);
    return new AppendResponse(
        result,
        partition.getMemberId(),
        partition.getGeneration(),
        state.promisedEpoch(),
        replica == null ? Position.ZERO : replica.getAcknowledged(state),
        replica != null && replica.isObserved(),
        cause == null ? 0 : cause.limitBytes(),
        isFull,
        cause == null ? null : cause.quota());
  }

  private static RecordBatch selectNewRecords(
      @Nullable Replica replica, Append append, ReplicaState previous, ReplicaState state) {
    RecordBatch records = append.records();
    if (records.count() == 0 || append.id().isMetadataLog()) {
      return NO_RECORDS;
    }
    long start = Math.max(records.firstIndex(), state.trimIndex());
    if (start < previous.position().end()) {
      start = Replica.findMissingIndex(replica, start);
    }
    return records.slice(start, state.position().end());
  }

  /** Returns a response that reports nothing about a replica. */
  private AppendResponse createRefusal(Result result, Partition partition) {
    countRefusal(result);
    return new AppendResponse(
        result, partition.getMemberId(), partition.getGeneration(), 0, Position.ZERO, false);
  }

  private void handleCommit(Session session, long requestId, Commit commit) {
    Replica replica = table.findReplica(commit.id());
    if (replica != null && replica.getPartition().isVoter()) {
      ReplicaState previous = replica.getState();
      RequestValidator.validateCommit(commit, previous, commit.commit());
      ReplicaState state = ReplicaRules.applyCommit(commit.id(), previous, commit.commit());
      table.store(commit.id(), replica, previous, state, NO_RECORDS);
    }
  }

  private void handleSeal(Session session, long requestId, Seal seal) {
    RequestValidator.validateId(seal, partitionCount);
    RequestValidator.validateSeal(seal);
    executeTransition(
        session,
        requestId,
        seal.id(),
        seal.confirmedTombstoneGeneration(),
        state -> {
          ReplicaRules.Transition transition = ReplicaRules.applySeal(state, seal);
          ReplicaAudit.auditSeal(session, seal, state, transition.result());
          return transition;
        });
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
          return createTransition(ReplicaRules.applyCommit(trim.id(), state, trim.commit()));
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
        session,
        requestId,
        request.id(),
        request.confirmedTombstoneGeneration(),
        ReplicaService::createTransition);
  }

  private static ReplicaRules.Transition createTransition(ReplicaState state) {
    return new ReplicaRules.Transition(state.isDeleted() ? Result.DELETED : Result.OK, state);
  }

  private void executeTransition(
      Session session,
      long requestId,
      QuorumLogId id,
      long confirmedTombstoneGeneration,
      Function<ReplicaState, ReplicaRules.Transition> rule) {
    Result result = table.checkAdmission(id, confirmedTombstoneGeneration);
    Replica replica = null;
    if (result == Result.OK) {
      replica = table.findReplica(id);
      ReplicaState previous = ReplicaTable.getStateOrEmpty(replica);
      ReplicaRules.Transition transition = rule.apply(previous);
      result = transition.result();
      replica = table.store(id, replica, previous, transition.state(), NO_RECORDS);
    }
    countRefusal(result);
    if (requestId == 0) {
      return;
    }
    Partition partition = table.getPartition(id.partition());
    durability.respondWhenDurable(
        replica,
        session,
        requestId,
        new StatusResponse(
            result,
            partition.getMemberId(),
            partition.getGeneration(),
            id.isMetadataLog()
                ? table.getStoredTombstoneGeneration()
                : table.getTombstoneGeneration(),
            ReplicaTable.getStateOrEmpty(replica),
            replica == null ? Position.ZERO : replica.getAcknowledged(),
            replica == null ? 0 : replica.getMissingRecordCount(),
            Math.max(0, loop.getWallClockTime().getEpochSecond()),
            Objects.requireNonNullElse(session.getPrincipal(), "")));
  }

  private void countRefusal(Result result) {
    if (result != Result.OK) {
      metrics.recordResult(result);
    }
  }
}
