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
    startForeignNode(address);
    assertThatThrownBy(() -> rebuildMetadata(true)).hasMessageContaining("Check the endpoints");
    operatorEndpoints.remove(address);

    assertThatThrownBy(() -> rebuildMetadata(false)).hasMessageContaining("--accept-unreachable");
    assertThat(rebuildMetadata(true).reachedNodeIds()).containsExactly("b0", "c0");
  }

  @Test
  void automaticRebuildIgnoresTheReusedAddressOfAMovedNode() {
    startCluster(1, 1);
    var backup = cluster.metadata.copyValues();
    killNodes(List.of("c0"));
    startNodes(nodeIds);
    String address = cluster.getNode("b0").getAddress();
    killNodes(nodeIds);
    cluster.machines.replaceMetadata(backup);
    startForeignNode(address);

    cluster.getNode("b0").swapAddress(cluster.machines.createNode(0));
    startNodes(nodeIds);

    assertAllRecordsSurvive();
  }

  private void startForeignNode(String address) {
    cluster
        .machines
        .getNetwork()
        .listen(address, cluster.createProcess("foreign"), ReusedAddressRebuildTest::createSession);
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
