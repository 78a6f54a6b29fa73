package io.puffinwal.server.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The status of one address whose connections receive scripted responses in rotation. */
@Timeout(60)
class EnsembleMonitorTest {
  private static final String FOLLOWER = "zk_server_state\tfollower\nzk_quorum_size\t3\n";
  private static final String LEADER =
      "zk_server_state\tleader\nzk_quorum_size\t3\nzk_synced_followers\t";

  @Test
  void acceptsBalancedAddressOfACompleteEnsemble() throws Exception {
    assertThat(pollError(FOLLOWER, FOLLOWER, LEADER + 2)).isNull();
  }

  @Test
  void reportsMissingServerBehindBalancedAddress() throws Exception {
    assertThat(pollError(FOLLOWER, LEADER + 1)).contains("servingCount=2 of serverCount=3");
  }

  @Test
  void reportsSingleAddressThatNeverLeadsToTheLeader() throws Exception {
    assertThat(pollError(FOLLOWER)).contains("List them all in zookeeper.connectString");
  }

  @Test
  void reportsVersionWithoutPersistentWatches() throws Exception {
    assertThat(pollError("zk_version\t3.5.10-a32c\nzk_server_state\tstandalone"))
        .contains("version=3.5.10", "3.6 or later");
    assertThat(pollError("mntr is not executed", "Zookeeper version: 3.4.14-4c\nMode: leader"))
        .contains("version=3.4.14");
    assertThat(pollError("zk_version\t3.10.0-a32c\nzk_server_state\tstandalone")).isNull();
  }

  private static String pollError(String... responses) throws Exception {
    try (var server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var monitor = new EnsembleMonitor("127.0.0.1:" + server.getLocalPort(), null)) {
      Thread.ofPlatform().daemon().start(() -> serveResponses(server, responses));
      while (monitor.listStatuses().isEmpty()) {
        Thread.sleep(10);
      }
      return monitor.listStatuses().getFirst().error();
    }
  }

  private static void serveResponses(ServerSocket server, String[] responses) {
    for (int index = 0; !server.isClosed(); index++) {
      try (Socket socket = server.accept()) {
        socket.getInputStream().readNBytes(4);
        socket.getOutputStream().write(responses[index % responses.length].getBytes(US_ASCII));
      } catch (IOException expected) {
        // The test has closed the server socket.
      }
    }
  }
}
