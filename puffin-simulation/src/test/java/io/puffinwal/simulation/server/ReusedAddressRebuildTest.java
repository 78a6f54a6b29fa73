package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** R23: another cluster's node listens on the address of a destroyed node. */
class ReusedAddressRebuildTest extends RebuildFixture {
  private static final NodeMetadata FOREIGN_METADATA =
      new NodeMetadata(
          new UUID(7, 7), "a0", NodeMetadata.Status.EMPTY, false, 0, new byte[0], 0, false);

  @Test
  void countsAReusedAddressAsUnreachableUnlessItIsAnEndpoint() {
    startCluster(1, 1);
    String address = cluster.getNode("a0").getAddress();
    killNodes(nodeIds);
    cluster.machines.replaceMetadata(Map.of());
    startNodes(List.of("b0", "c0"));
    cluster
        .machines
        .getNetwork()
        .listen(address, cluster.createProcess("foreign"), ReusedAddressRebuildTest::createSession);
    assertThatThrownBy(() -> rebuildMetadata(true)).hasMessageContaining("Check the endpoints");
    operatorEndpoints.remove(address);

    assertThatThrownBy(() -> rebuildMetadata(false)).hasMessageContaining("--accept-unreachable");
    assertThat(rebuildMetadata(true).reachedNodeIds()).containsExactly("b0", "c0");
  }

  private static ConnectionListener createSession(Connection connection) {
    return new ConnectionListener() {
      @Override
      public void handleMessage(long requestId, Message message) {
        connection.send(requestId, FOREIGN_METADATA);
      }

      @Override
      public void handleClose(String cause) {}
    };
  }
}
