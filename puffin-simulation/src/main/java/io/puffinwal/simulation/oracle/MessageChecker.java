package io.puffinwal.simulation.oracle;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.ClusterDelta;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.protocol.message.CompleteTail;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.FetchTail;
import io.puffinwal.protocol.message.Forward;
import io.puffinwal.protocol.message.ForwardFailure;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.GetClusterDelta;
import io.puffinwal.protocol.message.GetClusterState;
import io.puffinwal.protocol.message.GetNodeReport;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.ProbeNode;
import io.puffinwal.protocol.message.QuorumLogRequest;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Relay;
import io.puffinwal.protocol.message.RenewLeases;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.protocol.message.Trim;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.protocol.message.Welcome;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedConnection;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Checks R1 and R4 on every response and R5 on every announced commit position, and traces
 * messages.
 */
final class MessageChecker implements SimulatedNetwork.Observer {
  /** Message types from this code on were introduced with level 6. */
  private static final int FIRST_LEVEL_6_MESSAGE_CODE = 140;

  private final Oracle oracle;
  private final FrameChecker frames;

  /** The quorum log of each request id of one connection. */
  private static final class Requests {
    private final Map<Long, QuorumLogId> idByRequestId = new HashMap<>();

    private final Map<Long, Long> appendEpochByRequestId = new HashMap<>();

    /**
     * The requests with a confirmed tombstone generation, from whose responses a client derives a
     * tail.
     */
    private final Set<Long> tailRequestIds = new HashSet<>();
  }

  MessageChecker(Oracle oracle) {
    this.oracle = oracle;
    frames = new FrameChecker(oracle, this);
  }

  @Override
  public void observeDelivery(Delivery delivery) {
    Message message = delivery.message();
    if (oracle.scheduler.isTracing()) {
      traceDelivery(delivery);
    }
    oracle.require(
        message.getType().getCode() < FIRST_LEVEL_6_MESSAGE_CODE
            || oracle.getMaxFeatureLevel() >= Release.RELEASE_040_FEATURE_LEVEL,
        Invariant.FEATURE_LEVEL,
        "A message was sent below its feature level:",
        message.getType());
    oracle.countPathIf(delivery.envelope() != null, RarePath.REQUEST_FORWARDED);
    oracle.countPathIf(message instanceof ForwardFailure, RarePath.FORWARDER_LACKS_LINK);
    if (message instanceof Failure failure) {
      oracle.countPathIf(
          failure.code() == Failure.Code.WRONG_IDENTITY, RarePath.WRONG_NODE_REACHED);
    }
    oracle.countPathIf(
        message instanceof JoinRead read && !read.after().isEmpty(),
        RarePath.JOIN_READ_SEVERAL_PAGES);
    if (message instanceof ClusterDelta delta && delta.version() > delta.baseVersion()) {
      oracle.countPath(RarePath.STATE_DELTA_RECEIVED);
      // After a restore, a version also names states of another history, with other nodes.
      oracle.require(
          oracle.listClusterStates(delta.baseVersion()).stream()
              .anyMatch(
                  base ->
                      oracle.listClusterStates(delta.version()).stream()
                          .anyMatch(expected -> expected.equals(delta.applyTo(base)))),
          Invariant.MEMBERSHIP,
          "The delta from version",
          delta.baseVersion(),
          "does not yield the cluster state of version",
          delta.version());
    }
    if (message instanceof NodeMetadata metadata && metadata.promisedVersion() > 0) {
      oracle.rebuildOrder.observePromise(metadata.nodeId(), metadata.promisedVersion());
    }
    oracle.hasTrustRequest |= message instanceof TrustDisks;
    if (message instanceof Relay relay) {
      oracle.countPath(RarePath.TAIL_RELAYED);
      getRequests(delivery.connection())
          .idByRequestId
          .put(delivery.requestId(), relay.append().id());
      observeAppend(delivery, delivery.requestId(), relay.append());
    }
    if (message instanceof QuorumLogRequest request) {
      if (delivery.requestId() != 0) {
        getRequests(delivery.connection()).idByRequestId.put(delivery.requestId(), request.id());
      }
      observeRequest(
          delivery,
          delivery.requestId(),
          request instanceof FetchTail fetch ? fetch.marker() : request);
    } else if (message instanceof RenewLeases request) {
      for (RenewLeases.Addition addition : request.additions()) {
        observeRequest(
            delivery,
            0,
            Append.createTruncation(
                addition.id(), request.confirmedTombstoneGeneration(), Position.NO_TRUNCATION));
      }
    } else if (message instanceof BindSlots request) {
      frames.observeBindings(delivery, request);
    } else if (message instanceof AppendFrame frame) {
      frames.observeFrame(delivery, frame);
    }
  }

  void observeRequest(Delivery delivery, long requestId, QuorumLogRequest request) {
    boolean isFromNode = delivery.sender().getHost().isStorageNode();
    if ((request instanceof Seal && !isFromNode)
        || (request instanceof GetStatus query
            && query.confirmedTombstoneGeneration() != Long.MAX_VALUE)) {
      getRequests(delivery.connection()).tailRequestIds.add(requestId);
    }
    QuorumLogHistory log = oracle.getQuorumLog(request.id());
    if (request instanceof Seal seal && seal.reservedEnd() > 0) {
      oracle.countPath(
          isFromNode ? RarePath.END_RESERVED_BY_NODE : RarePath.END_RESERVED_BY_CLIENT);
    } else if (request instanceof Seal && isFromNode) {
      oracle.countPath(RarePath.SEGMENT_SEALED_BY_NODE);
    }
    oracle.countPathIf(
        log.hasExpiredTombstone && !isFromNode, RarePath.REQUEST_AFTER_TOMBSTONE_EXPIRY);
    if (request instanceof Append || (request instanceof Seal && !isFromNode)) {
      oracle.getDisk(delivery.receiver().getHost()).clientRequests.add(request);
    }
    long lease =
        switch (request) {
          case Append append -> append.confirmedTombstoneGeneration();
          case Seal seal -> seal.confirmedTombstoneGeneration();
          case GetStatus query -> query.confirmedTombstoneGeneration();
          case Subscribe subscribe -> subscribe.confirmedTombstoneGeneration();
          default -> Long.MAX_VALUE;
        };
    if (!isFromNode && lease != Long.MAX_VALUE) {
      log.addLease(lease, delivery.sender());
    }
    switch (request) {
      case Append append -> {
        log.checkCommit(append.commit(), delivery.sender());
        log.checkWriter(append.epoch(), delivery.sender());
        if (append.epoch() == append.id().epoch()) {
          log.checkLease(append.confirmedTombstoneGeneration(), delivery.sender());
        }
        if (append.id().isMetadataLog()) {
          observeEntry(log, append);
        } else if (append.epoch() > append.id().epoch()
            && !RecoveryEpochs.isRecoveryEpoch(append.epoch())) {
          // A marker and the entry of its epoch come from one process.
          oracle
              .getQuorumLog(oracle.getClusterState().getMetadataLogId(append.id().name()))
              .checkWriter(append.epoch(), delivery.sender());
        }
        observeAppend(delivery, requestId, append);
      }

      case Seal seal -> observeSeal(log, seal);
      case Commit commit -> log.checkCommit(commit.commit(), delivery.sender());
      case Trim trim -> log.checkCommit(trim.commit(), delivery.sender());
      case Read read -> oracle.countPathIf(read.id().isArchive(), RarePath.METADATA_ARCHIVE_READ);
      case CompleteTail _ -> oracle.countPath(RarePath.TAIL_COMPLETION_REQUESTED);
      default -> {}
    }
  }

  @Override
  public void observeHandled(Delivery delivery) {
    if (delivery.message() instanceof QuorumLogRequest
        || delivery.message() instanceof BindSlots
        || delivery.message() instanceof RenewLeases
        || delivery.message() instanceof AppendFrame
        || delivery.message() instanceof Relay) {
      DiskHistory disk = oracle.getDisk(delivery.receiver().getHost());
      disk.clientRequests.clear();
      disk.currentAppends.clear();
    }
  }

  @Override
  public void observeSend(SimulatedConnection connection, long requestId, Message message) {
    Message request =
        message instanceof Forward forward ? forward.request().decodeRequest() : message;
    // A recovery epoch is no open, so it must explain no fenced writer.
    if (request instanceof Seal seal
        && seal.reservedEnd() == 0
        && !seal.id().name().isRegister()
        && (seal.id().isMetadataLog() || !RecoveryEpochs.isRecoveryEpoch(seal.epoch()))) {
      oracle.getLog(seal.id().name().toString()).addSeal(seal.epoch());
    }
    if (message instanceof FrameAck ack) {
      frames.observeAck(connection.getProcess(), ack);
    }
    if (!(connection.getAttachment() instanceof Requests requests)) {
      return;
    }

    QuorumLogId id = requests.idByRequestId.get(requestId);
    if (id == null) {
      return;
    }
    Host host = connection.getProcess().getHost();
    switch (message) {
      case AppendResponse response ->
          checkAppendResponse(
              host,
              id,
              Objects.requireNonNull(requests.appendEpochByRequestId.get(requestId)),
              response);
      case StatusResponse response -> {
        countResult(response.result());
        ReplicaState state = response.state();
        checkDurable(host, id, state.promisedEpoch(), state.position(), message);
        if (requests.tailRequestIds.contains(requestId)) {
          oracle.getQuorumLog(id).checkCommit(state.commit(), host);
        }
      }
      case Records response -> {
        countResult(response.result());
        oracle.countPathIf(
            response.result() == Result.OK
                && oracle
                    .getClusterState()
                    .getMembership(id.partition())
                    .formerNodeIds()
                    .contains(host.name()),
            RarePath.READ_FROM_FORMER_MEMBER);
      }
      default -> {}
    }
  }

  void checkAppendResponse(Host host, QuorumLogId id, long epoch, AppendResponse response) {
    countResult(response.result());
    LogHistory log = response.result() == Result.FULL ? oracle.findLog(id.name().toString()) : null;
    if (log != null) {
      log.recordFullRefusal(id.epoch());
    }
    checkDurable(host, id, response.promisedEpoch(), response.acknowledged(), response);
    oracle.require(
        response.result() != Result.OK || epoch >= response.promisedEpoch(),
        Invariant.PROMISE,
        host,
        "accepts an append of epoch",
        epoch,
        "to",
        id,
        "with",
        response);
  }

  private void observeAppend(Delivery delivery, long requestId, Append append) {
    oracle.getDisk(delivery.receiver().getHost()).currentAppends.add(append);
    getRequests(delivery.connection()).appendEpochByRequestId.put(requestId, append.epoch());
  }

  private void observeSeal(QuorumLogHistory log, Seal seal) {
    if (seal.id().isMetadataLog() && seal.reservedEnd() == 0) {
      oracle.countPathIf(log.addSealOwner(seal) && seal.epoch() > 1, RarePath.EQUAL_EPOCH_SEALS);
    }
  }

  /** An entry names the opener that has proceeded as if a quorum had granted its epoch. */
  private void observeEntry(QuorumLogHistory metadataLog, Append append) {
    if (append.id().name().isRegister()) {
      return;
    }
    MetadataEntry entry = MetadataEntryCodec.decode(append.records().copyPayloads().getFirst());
    Segment segment = entry.findOpenSegment();
    if (segment == null) {
      return;
    }
    Segment previous = entry.segments().get(Math.max(0, entry.segments().size() - 2));
    oracle.countPathIf(
        previous.epoch() == segment.epoch()
            && previous.partition() != segment.partition()
            && RecoveryEpochs.isRecoveryEpoch(previous.closingEpoch()),
        RarePath.LOG_MOVED_BY_RECOVERY);
    oracle.getQuorumLog(segment.getId(append.id().name())).startSequence = segment.startSequence();
    Seal seal = new Seal(append.id(), append.epoch(), segment.ownerId(), 0);
    Seal winner = metadataLog.winningSeal;
    if (winner == null || winner.epoch() < seal.epoch()) {
      metadataLog.winningSeal = seal;
    } else {
      oracle.require(
          winner.epoch() > seal.epoch() || winner.ownerId() == seal.ownerId(),
          Invariant.SINGLE_OWNER,
          "Two openers have won one epoch:",
          winner,
          seal);
    }
  }

  private void checkDurable(
      Host host, QuorumLogId id, long promisedEpoch, Position position, Message response) {
    ReplicaState durable = oracle.getDisk(host).getReportableState(id);
    oracle.require(
        promisedEpoch <= durable.promisedEpoch() && !position.isAfter(durable.position()),
        Invariant.DURABLE_RESPONSE,
        host,
        "sends",
        response,
        "for",
        id,
        "but has on disk",
        durable);
  }

  private void countResult(Result result) {
    if (result != Result.OK) {
      oracle.countPath(RarePath.valueOf("RESULT_" + result));
    }
  }

  private void traceDelivery(Delivery delivery) {
    switch (delivery.message()) {
      case Ping _,
          StateNotice _,
          Hello _,
          Welcome _,
          GetClusterState _,
          GetClusterDelta _,
          ProbeNode _,
          GetNodeReport _,
          NodeReport _ -> {}
      case ClusterStateResponse response ->
          oracle.scheduler.writeTrace(
              delivery.receiver(), "receives cluster state", response.state().version());
      case ClusterDelta delta ->
          oracle.scheduler.writeTrace(
              delivery.receiver(), "receives cluster state", delta.version());
      default -> oracle.scheduler.writeTrace(delivery);
    }
  }

  private static Requests getRequests(SimulatedConnection connection) {
    if (connection.getAttachment() instanceof Requests requests) {
      return requests;
    }
    Requests requests = new Requests();
    connection.setAttachment(requests);
    return requests;
  }
}
