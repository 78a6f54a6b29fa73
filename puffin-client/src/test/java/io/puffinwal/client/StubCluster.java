package io.puffinwal.client;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeTime;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.Welcome;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.transport.NettyRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Three nodes on loopback that grant every seal and acknowledge every append at once, and store
 * nothing. It isolates the client's own behavior and cost from those of real nodes.
 */
final class StubCluster implements AutoCloseable {
  private static final List<String> ZONES = List.of("a", "b", "c");

  private final UUID clusterId = UUID.randomUUID();
  private final List<NettyRuntime> runtimes = new ArrayList<>();
  private volatile ClusterState state;
  private final Map<Ownership, Rules> rulesByOwnership = new ConcurrentHashMap<>();
  private volatile UnaryOperator<Message> responseFilter = response -> response;
  private volatile Function<Append, Result> appendRule = append -> Result.OK;
  private volatile TrafficClass stalledClass;
  private volatile Consumer<Message> requestListener = request -> {};

  StubCluster() throws IOException {
    this(1);
  }

  StubCluster(int partitionCount) throws IOException {
    SortedMap<String, NodeInfo> nodes = new TreeMap<>();
    List<Member> members = new ArrayList<>();
    for (String zone : ZONES) {
      NettyRuntime runtime = NettyRuntime.start("stub-" + zone, null, Throwable::printStackTrace);
      runtimes.add(runtime);
      int port =
          runtime.listen("127.0.0.1:0", connection -> new StubSession(zone, connection)).getPort();
      nodes.put(
          zone,
          new NodeInfo(
              zone,
              zone,
              "127.0.0.1:" + port,
              1,
              NodeInfo.Mode.ACTIVE,
              NodeInfo.Condition.HEALTHY));
      members.add(new Member(zone, 1, Member.State.VOTER, zone));
    }
    state =
        new ClusterState(
            clusterId,
            1,
            0,
            "",
            ZONES,
            nodes,
            Collections.nCopies(partitionCount, new Membership(1, members, List.of())));
  }

  PuffinClientBuilder createBuilder() {
    return PuffinClient.createBuilder(state.getNode("a").address())
        .setOperationTimeout(Duration.ofMinutes(1));
  }

  UUID getClusterId() {
    return clusterId;
  }

  String getAddress(String nodeId) {
    return state.getNode(nodeId).address();
  }

  /** Changes the state that later clients receive. */
  void changeState(UnaryOperator<ClusterState> change) {
    state = change.apply(state);
  }

  /** Calls {@code listener} on a node's thread before that node answers a request. */
  void setRequestListener(Consumer<Message> listener) {
    requestListener = listener;
  }

  /** Replaces each later response to a seal or an append; a null result drops the response. */
  void setResponseFilter(UnaryOperator<Message> filter) {
    responseFilter = filter;
  }

  /** Decides the result of each later append, on a node's thread. */
  void setAppendRule(Function<Append, Result> rule) {
    appendRule = rule;
  }

  /** Stops reading later connections of {@code trafficClass} after their handshake. */
  void stallConnections(TrafficClass trafficClass) {
    stalledClass = trafficClass;
  }

  @Override
  public void close() {
    runtimes.forEach(NettyRuntime::close);
  }

  /**
   * An open completes with a majority, so the third node may receive its requests after the test
   * has changed the rules. Metadata requests therefore keep the rules of their epoch's first
   * request.
   */
  private Rules selectRules(QuorumLogId id, long epoch) {
    Rules rules = new Rules(appendRule, responseFilter);
    return id.isMetadataLog()
        ? rulesByOwnership.computeIfAbsent(new Ownership(id, epoch), ownership -> rules)
        : rules;
  }

  private record Rules(
      Function<Append, Result> appendRule, UnaryOperator<Message> responseFilter) {}

  private record Ownership(QuorumLogId id, long epoch) {}

  /** The frames of a stream that one member has accepted in a row. */
  private record AcceptedRange(long memberId, long start, long end) {}

  private record Slot(long streamId, int slot) {}

  private final class StubSession implements ConnectionListener {
    /** A slow open reads the clocks again. Other queries stay unanswered. */
    private final Set<QuorumLogId> openingIds = new HashSet<>();

    private final String nodeId;
    private final Connection connection;
    private final Map<Slot, QuorumLogId> idBySlot = new HashMap<>();

    private final Map<Long, AcceptedRange> rangeByStreamId = new HashMap<>();

    StubSession(String nodeId, Connection connection) {
      this.nodeId = nodeId;
      this.connection = connection;
    }

    @Override
    public void handleMessage(long requestId, Message message) {
      if (message instanceof AppendFrame frame && frame.getEntryCount() > 0) {
        handleFrame(frame);
      } else if (message instanceof Hello hello) {
        connection.setReadEnabled(hello.trafficClass() != stalledClass);
      } else if (message instanceof BindSlots bind) {
        bind.bindings()
            .forEach(each -> idBySlot.put(new Slot(bind.streamId(), each.slot()), each.id()));
      }
      requestListener.accept(message);
      Message response = createResponse(message);
      if (response != null) {
        connection.send(requestId, response);
      }
    }

    @Override
    public void handleClose(String cause) {}

    /** Drops the acknowledgement if the filter drops the response to any entry. */
    private void handleFrame(AppendFrame frame) {
      long streamId = frame.getHeader().streamId();
      List<FrameAck.Refusal> refusals = new ArrayList<>();
      long sequence = frame.getHeader().sequence();
      long endSequence = sequence + 1;
      long memberId = 1;
      long generation = 1;
      boolean isDropped = false;
      for (int index = 0; index < frame.getEntryCount(); index++) {
        Message append =
            frame.expandEntry(index, idBySlot.get(new Slot(streamId, frame.getSlot(index))));
        requestListener.accept(append);
        Message answer = createResponse(append);
        if (answer instanceof Failure) {
          // A node that denies a binding refuses its entries as unbound.
          answer = new AppendResponse(Result.GAP, 1, 1, 0, Position.ZERO, false);
        }
        if (answer instanceof AppendResponse response) {
          memberId = response.memberId();
          generation = response.generation();
          endSequence += Math.max(0, response.acknowledged().end() - frame.getEndIndex(index));
          if (response.result() != Result.OK) {
            refusals.add(new FrameAck.Refusal(index, frame.getSlot(index), response));
          }
        } else {
          isDropped = true;
        }
      }
      AcceptedRange range = rangeByStreamId.remove(streamId);
      long start =
          range != null && range.memberId == memberId && range.end == sequence
              ? range.start
              : sequence;
      if (refusals.isEmpty()) {
        rangeByStreamId.put(streamId, new AcceptedRange(memberId, start, sequence + 1));
      }
      if (!isDropped) {
        connection.send(
            0,
            new FrameAck(
                streamId, memberId, generation, start, endSequence, 0, 0, false, refusals));
      }
    }

    private Message createResponse(Message request) {
      if (request instanceof GetStatus query && openingIds.contains(query.id())) {
        return new StatusResponse(Result.OK, 1, 1, 0, ReplicaState.EMPTY, Position.ZERO, 0, 0, "");
      }
      if (request instanceof Append append) {
        openingIds.remove(append.id());
        Rules rules = selectRules(append.id(), append.epoch());
        Result result = rules.appendRule.apply(append);
        Position position = new Position(append.epoch(), append.records().getEndIndex());
        return rules.responseFilter.apply(
            new AppendResponse(
                result,
                1,
                1,
                append.epoch(),
                result == Result.OK ? position : Position.ZERO,
                false));
      }
      if (request instanceof Seal seal) {
        openingIds.add(seal.id());
        ReplicaState promised = ReplicaState.EMPTY.withPromise(seal.epoch(), seal.ownerId());
        return selectRules(seal.id(), seal.epoch())
            .responseFilter
            .apply(new StatusResponse(Result.OK, 1, 1, 0, promised, Position.ZERO, 0, 0, ""));
      }
      return switch (request.getType()) {
        case HELLO -> new Welcome(Release.CURRENT.maxFeatureLevel(), clusterId, nodeId);
        case GET_TIME -> new NodeTime(0);
        case PING -> new StateNotice(state.version());
        case GET_CLUSTER_STATE, GET_CLUSTER_DELTA -> new ClusterStateResponse(state);
        default -> null;
      };
    }
  }
}
