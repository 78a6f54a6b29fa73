package io.puffinwal.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Forward;
import io.puffinwal.protocol.message.ForwardFailure;
import io.puffinwal.protocol.message.GetTime;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeTime;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.Welcome;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.rpc.CallChannel;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.ForwardingPolicy;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a {@link CallChannel} to a0 repeats a request of its forwarder a1 through the spare a2. */
final class HedgedCallTest {
  private static final UUID CLUSTER_ID = new UUID(1, 1);

  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private final Map<String, StubConnection> connectionByNodeId = new HashMap<>();
  private final List<Message> responses = new ArrayList<>();
  private final List<String> slowNodeIds = new ArrayList<>();
  private long continuityLossCount;
  private boolean isSpareConfirmed = true;

  @BeforeEach
  void sendRequest() {
    SortedMap<String, NodeInfo> nodes = new TreeMap<>();
    for (String id : List.of("a0", "a1", "a2")) {
      nodes.put(id, new NodeInfo(id, "a", id, 1, NodeInfo.Mode.ACTIVE, NodeInfo.Condition.HEALTHY));
    }
    var membership =
        new Membership(1, List.of(new Member("a0", 1, Member.State.VOTER, "a0")), List.of());
    var state = new ClusterState(CLUSTER_ID, 1, 0, "a0", List.of("a"), nodes, List.of(membership));
    var pool = new NodePool(loop, this::connect, state, new ChannelListener() {});
    List<NodeChannel> forwarders =
        List.of(
            pool.getChannel("a1", TrafficClass.CONTROL),
            pool.getChannel("a2", TrafficClass.CONTROL));
    pool.setForwardingPolicy(createPolicy(forwarders));
    pool.getCallChannel("a0").request(new GetTime(), Duration.ofSeconds(1), responses::add);
  }

  @Test
  void firstResponseCompletesTheRequestOnce() {
    loop.runFor(Duration.ofMillis(120));

    connectionByNodeId.get("a2").respond(new NodeTime(2));
    connectionByNodeId.get("a1").respond(new NodeTime(1));
    loop.runFor(Duration.ofSeconds(2));

    assertThat(responses).containsExactly(new NodeTime(2));
    assertThat(slowNodeIds).containsExactly("a1");
  }

  @Test
  void failureOfOneForwarderDoesNotEndTheOtherAttempt() {
    loop.runFor(Duration.ofMillis(120));

    connectionByNodeId.get("a2").respond(new ForwardFailure("no link"));
    connectionByNodeId.get("a1").respond(new NodeTime(1));

    assertThat(responses).containsExactly(new NodeTime(1));
  }

  /** R29: a clone has created the request, and the spare's connection is new. */
  @Test
  void requestIsNotRepeatedAfterALossOfContinuity() {
    isSpareConfirmed = false;
    loop.runFor(Duration.ofMillis(300));

    continuityLossCount++;
    isSpareConfirmed = true;
    loop.runFor(Duration.ofSeconds(1));

    assertThat(connectionByNodeId).containsOnlyKeys("a1");
    assertThat(responses).singleElement().asString().contains("a0 through a1: request timed out");
  }

  @Test
  void forwardersRefusalIsNotThatOfTheTarget() {
    connectionByNodeId
        .get("a1")
        .listener
        .handleMessage(0, Failure.ofHelloRefusal(Failure.Code.PERMISSION_DENIED, "no rule"));

    assertThat(responses)
        .singleElement()
        .isInstanceOfSatisfying(
            Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(Failure.Code.UNAVAILABLE));
  }

  private ForwardingPolicy createPolicy(List<NodeChannel> forwarders) {
    return new ForwardingPolicy() {
      @Override
      public boolean prefersDirect(String nodeId, String zone) {
        return false;
      }

      @Override
      public List<NodeChannel> listForwarders(String zone) {
        return forwarders;
      }

      @Override
      public void handleSlowForwarder(String zone, NodeChannel forwarder) {
        slowNodeIds.add(forwarder.getNodeId());
      }

      @Override
      public long getContinuityLossCount() {
        return continuityLossCount;
      }

      @Override
      public boolean isConfirmed(NodeChannel forwarder) {
        return isSpareConfirmed;
      }
    };
  }

  /** A node's address is its id. */
  private Connection connect(
      String nodeId, TrafficClass trafficClass, ConnectionListener listener) {
    var connection = new StubConnection(listener);
    connectionByNodeId.put(nodeId, connection);
    var welcome = new Welcome(Release.CURRENT.maxFeatureLevel(), CLUSTER_ID, nodeId);
    loop.execute(() -> listener.handleMessage(0, welcome));
    return connection;
  }

  private static final class StubConnection implements Connection {
    final ConnectionListener listener;
    private long forwardRequestId;

    StubConnection(ConnectionListener listener) {
      this.listener = listener;
    }

    void respond(Message response) {
      listener.handleMessage(forwardRequestId, response);
    }

    @Override
    public void send(long requestId, Message message) {
      forwardRequestId = message instanceof Forward ? requestId : forwardRequestId;
    }

    @Override
    public void sendFrames(ByteBuf frames) {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {}

    @Override
    public @Nullable String getPrincipal() {
      return null;
    }

    @Override
    public String getRemoteHost() {
      return "";
    }

    @Override
    public void close() {}
  }
}
