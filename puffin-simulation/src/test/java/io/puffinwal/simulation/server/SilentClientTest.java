package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.GetNodeReport;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SilentClientTest {
  private final ScriptedCluster cluster =
      ScriptedCluster.startWithoutOracle(1, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE);
  private final SimulatedNode node = cluster.getNode("a0");

  @Test
  void closesOnlyTheSessionOfAVanishedClient() {
    RawClient vanished = new RawClient(node, "vanished");
    RawClient idle = new RawClient(node, "idle");
    RawClient slow = new RawClient(node, "slow");
    vanished.sendRequest(2, new GetNodeReport());

    for (int seconds = 15; seconds <= 90; seconds += 15) {
      cluster.runFor(Duration.ofSeconds(15));
      idle.sendRequest(0, new Ping());
      slow.sendPartialFrame(1024);
      assertThat(vanished.isClosed()).as("after %d s", seconds).isEqualTo(seconds > 30);
    }

    assertThat(idle.isClosed()).isFalse();
    assertThat(slow.isClosed()).isFalse();
  }

  @Test
  void answersAClientWhosePingsAreQueuedBehindALargeFrame() {
    RawClient client = new RawClient(node, "client");
    client.sendPartialFrame(2 << 20);
    cluster.runFor(Duration.ofSeconds(3));
    client.drainResponses();

    client.sendPartialFrame(2 << 20);

    assertThat(client.drainResponses()).isPositive();
    assertThat(client.getLastResponse()).isInstanceOf(StateNotice.class);
  }

  @Test
  void pauseOfTheNodeDoesNotCountAsSilence() {
    RawClient client = new RawClient(node, "client");

    cluster.pauseNode("a0");
    cluster.runFor(Duration.ofSeconds(60));
    node.getProcess().resume();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(client.isClosed()).isFalse();
  }
}
