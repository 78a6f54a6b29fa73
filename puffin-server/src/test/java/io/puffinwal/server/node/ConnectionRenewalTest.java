package io.puffinwal.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetClusterDelta;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.Welcome;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.fixture.StubConnection;
import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a {@link NodePool} replaces connections whose certificates expire. */
final class ConnectionRenewalTest {
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final long EXPIRY_MILLIS = 60_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private final List<ScriptedConnection> connections = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private final List<Message> responses = new ArrayList<>();
  private NodePool pool;
  private NodeChannel channel;
  private ScriptedConnection original;

  @BeforeEach
  void connectChannel() {
    var node = new NodeInfo("a1", "a", "a1:1", 1, NodeInfo.Mode.ACTIVE, NodeInfo.Condition.HEALTHY);
    pool =
        new NodePool(
            new WallClockLoop(loop),
            (_, _, listener) -> {
              connections.add(new ScriptedConnection(listener));
              return connections.getLast();
            },
            new ClusterState(
                CLUSTER_ID,
                1,
                0,
                "",
                List.of("a"),
                new TreeMap<>(Map.of("a1", node)),
                List.of(Membership.createInitial(List.of("a1")))),
            new ChannelListener() {
              @Override
              public void handleDisconnect(NodeChannel disconnected, Failure cause) {
                events.add(disconnected.isConnected() ? "renewal" : "disconnect");
              }
            });
    channel = pool.getChannel("a1", TrafficClass.CONTROL);
    channel.request(GetClusterDelta.WHOLE_STATE, TIMEOUT, responses::add);
    original = connections.getFirst();
    original.sendWelcome("a1", EXPIRY_MILLIS);
  }

  @Test
  void keepsTheReplacedConnectionUntilItsRequestIsAnswered() {
    ScriptedConnection successor = renewConnection();
    assertThat(original.isClosed).isFalse();

    original.listener.handleMessage(2, new StateNotice(7));
    loop.runFor(NodeChannel.TICK);

    assertThat(responses).containsExactly(new StateNotice(7));
    assertThat(original.isClosed).isTrue();
    assertThat(successor.isClosed).isFalse();
    assertThat(events).containsExactly("renewal");
  }

  @Test
  void closeOfTheReplacedConnectionFailsOnlyItsRequests() {
    renewConnection();
    channel.request(GetClusterDelta.WHOLE_STATE, TIMEOUT, responses::add);

    original.listener.handleClose("expired");

    assertThat(responses).containsExactly(Failure.ofUnavailable("a1 at a1:1: expired"));
    assertThat(channel.countPendingRequests()).isOne();
    assertThat(events).containsExactly("renewal");
  }

  /** R29: the snapshot was taken after the attempt had started. */
  @Test
  void discardsTheSuccessorUnlessTheCurrentConnectionAnswersAfterItsHandshake() {
    ScriptedConnection successor = waitForAttempt();
    original.answersPings = false;

    successor.sendWelcome("a1", 2 * EXPIRY_MILLIS);
    loop.runFor(Duration.ofSeconds(6));

    assertThat(successor.isClosed).isTrue();
    assertThat(events).containsExactly("disconnect");
  }

  @Test
  void failedAttemptsLeaveTheConnectionInUse() {
    waitForAttempt().sendWelcome("b1", 2 * EXPIRY_MILLIS);
    waitForAttempt().sendWelcome("a1", EXPIRY_MILLIS);
    waitForAttempt().listener.handleMessage(0, Failure.ofUnavailable("refused"));
    waitForAttempt();
    loop.runFor(Duration.ofMillis(5100));

    assertThat(connections.subList(1, 5)).allMatch(connection -> connection.isClosed);
    assertThat(channel.isResponsive()).isTrue();
    assertThat(events).isEmpty();
  }

  @Test
  void renewsOneConnectionAtATime() {
    pool.getChannel("a1", TrafficClass.APPEND).connect();
    connections.getLast().sendWelcome("a1", 0);
    pool.getChannel("a1", TrafficClass.BULK).connect();
    connections.getLast().sendWelcome("a1", 0);

    ScriptedConnection successor = waitForAttempt();
    loop.runFor(Duration.ofSeconds(4));
    assertThat(connections.getLast()).isSameAs(successor);

    successor.sendWelcome("a1", EXPIRY_MILLIS);
    loop.runFor(NodeChannel.TICK.multipliedBy(2));
    assertThat(connections).hasSize(5);
  }

  private ScriptedConnection waitForAttempt() {
    int connectionCount = connections.size();
    loop.runUntil(() -> connections.size() > connectionCount);
    return connections.getLast();
  }

  private ScriptedConnection renewConnection() {
    ScriptedConnection successor = waitForAttempt();
    successor.sendWelcome("a1", 100 * EXPIRY_MILLIS);
    loop.runFor(Duration.ofSeconds(1));
    return successor;
  }

  private final class ScriptedConnection extends StubConnection {
    final ConnectionListener listener;
    long expiryMillis = NO_EXPIRY;
    boolean answersPings = true;
    boolean isClosed;

    ScriptedConnection(ConnectionListener listener) {
      this.listener = listener;
    }

    void sendWelcome(String nodeId, long certificateExpiryMillis) {
      expiryMillis = certificateExpiryMillis;
      listener.handleMessage(0, new Welcome(Release.CURRENT.maxFeatureLevel(), CLUSTER_ID, nodeId));
    }

    @Override
    public void send(long requestId, Message message) {
      if (message instanceof Ping && answersPings) {
        loop.execute(() -> listener.handleMessage(requestId, new StateNotice(1)));
      }
    }

    @Override
    public long getExpiryMillis() {
      return expiryMillis;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }

  private record WallClockLoop(ManualLoop delegate) implements EventLoop {
    @Override
    public Instant getWallClockTime() {
      return Instant.EPOCH.plusNanos(getNanoTime());
    }

    @Override
    public long getNanoTime() {
      return delegate.getNanoTime();
    }

    @Override
    public RandomGenerator getRandom() {
      return delegate.getRandom();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return delegate.schedule(delayNanos, task);
    }

    @Override
    public void execute(Runnable task) {
      delegate.execute(task);
    }
  }
}
