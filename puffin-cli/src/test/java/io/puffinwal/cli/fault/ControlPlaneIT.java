package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.console.Polling;
import io.puffinwal.server.admin.ClusterAdmin;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ControlPlaneIT extends SteadyLoadFixture {
  /** The length of the fault, which exceeds a ZooKeeper session. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(8);

  @Test
  void replacesKilledController() throws Exception {
    startLoad(2);
    ClusterAdmin admin = connectAdmin();
    assertThat(Polling.waitUntil(() -> !getControllerId(admin).isEmpty(), OPERATION_TIMEOUT))
        .as("election of a controller")
        .isTrue();
    String controllerId = getControllerId(admin);

    cluster.killNodes(
        cluster.getNodes().stream().filter(node -> node.id().equals(controllerId)).toList());
    load.waitForProgress();
    takeOverIdleLog(client);

    // Only a new controller can give the dead node's partitions to the other node of its zone.
    cluster.waitUntilHealthy();
    assertThat(getControllerId(admin)).isNotEmpty().isNotEqualTo(controllerId);
    verifyAllRecords();
  }

  @Test
  void servesAppendsReadsAndTakeoversDuringZooKeeperOutage() throws Exception {
    startLoad(2);

    startOutageWithQuorumOutsideZone1();
    load.waitForProgress();
    cluster.killNodes(cluster.getZoneNodes(1));
    takeOverIdleLog(createClient(OPERATION_TIMEOUT));
    verifyAllRecords();

    cluster.startZooKeepers();
    cluster.startNodes(cluster.getZoneNodes(1));
    cluster.waitUntilHealthy();
  }

  /**
   * A node that stalls just before the outage loses its votes until ZooKeeper returns, so killing
   * another zone would exceed the fault model.
   */
  private void startOutageWithQuorumOutsideZone1() throws Exception {
    ClusterAdmin admin = connectAdmin();
    while (true) {
      cluster.killZooKeepers();
      Thread.sleep(OUTAGE_DURATION);
      if (admin.checkHealth().state().partitions().stream()
          .allMatch(
              membership ->
                  membership.members().get(0).isVoter() && membership.members().get(2).isVoter())) {
        return;
      }
      cluster.startZooKeepers();
      cluster.waitUntilHealthy();
    }
  }

  private static String getControllerId(ClusterAdmin admin) {
    return admin.getClusterState().controllerNodeId();
  }
}
