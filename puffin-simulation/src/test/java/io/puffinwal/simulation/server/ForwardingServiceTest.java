package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.protocol.message.EncodedRequest;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Forward;
import io.puffinwal.protocol.message.ForwardFailure;
import io.puffinwal.protocol.message.GetTime;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeTime;
import io.puffinwal.protocol.message.StartRebalance;
import io.puffinwal.protocol.message.WatchLogs;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a0 forwards a client's requests to a1. */
class ForwardingServiceTest {
  private static final EncodedRequest GET_TIME = EncodedRequest.encodeRequest(new GetTime());

  private final ScriptedCluster cluster =
      ScriptedCluster.startWithoutOracle(1, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE, 2);
  private final RawClient client = new RawClient(cluster.getNode("a0"), "ledger");

  @Test
  void relaysTheResponse() {
    assertThat(forwardRequest("a1", GET_TIME)).isInstanceOf(NodeTime.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a0", "b1", "a9", ""})
  void refusesATargetThatIsNoOtherNodeOfItsZone(String nodeId) {
    assertThat(forwardRequest(nodeId, GET_TIME)).isInstanceOf(ForwardFailure.class);
  }

  @ParameterizedTest
  @MethodSource("listInvalidRequests")
  void refusesAnInvalidRequestAndKeepsForwarding(EncodedRequest request) {
    assertThat(forwardRequest("a1", request))
        .isInstanceOfSatisfying(
            Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(Failure.Code.INVALID_REQUEST));
    assertThat(forwardRequest("a1", GET_TIME)).isInstanceOf(NodeTime.class);
  }

  static List<EncodedRequest> listInvalidRequests() {
    return List.of(
        new EncodedRequest(new byte[0]),
        new EncodedRequest(new byte[] {10, -1}),
        new EncodedRequest(new byte[Limits.MAX_FRAME_BYTES - 32]),
        EncodedRequest.encodeRequest(new Forward("a0", GET_TIME)),
        EncodedRequest.encodeRequest(new WatchLogs(0, "")),
        EncodedRequest.encodeRequest(new DeclareLoad(1000, 0)),
        EncodedRequest.encodeRequest(new StartRebalance()));
  }

  @Test
  void reportsASilentTargetAtOnce() {
    cluster.pauseNode("a1");
    client.sendRequest(2, new Forward("a1", GET_TIME));
    cluster.runFor(Duration.ofMillis(400));

    client.sendRequest(4, new Forward("a1", GET_TIME));

    assertThat(client.getLastResponse()).isInstanceOf(ForwardFailure.class);
  }

  @Test
  void refusesRequestsWhileHalfOfTheTargetsQueueIsUsed() {
    var largeRequest = new Forward("a1", new EncodedRequest(new byte[1 << 20]));

    for (long requestId = 2; requestId <= 14; requestId += 2) {
      client.sendRequest(requestId, largeRequest);
    }

    assertThat(client.getLastResponse()).asString().contains("The forwarder's send queue is full");
  }

  private Message forwardRequest(String nodeId, EncodedRequest request) {
    client.sendRequest(2, new Forward(nodeId, request));
    cluster.runFor(Duration.ofMillis(50));
    return client.getLastResponse();
  }
}
