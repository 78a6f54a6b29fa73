package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.admin.AdminConnection;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.Polling;
import io.puffinwal.server.admin.ClusterAdmin;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Events that must fail no append and lose no record. */
class MaintenanceIT extends ClusterFixture {
  private static final String IDLE_LOG = "idle";
  private static final int IDLE_RECORD_COUNT = 200;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);

  private SteadyLoad load;
  private long idleEpoch;

  @Test
  void failsNoAppendDuringRollingRestart() throws Exception {
    startLoad(2);

    for (LocalNode node : cluster.getNodes()) {
      cluster.stopNode(node);
      load.waitForProgress();
      cluster.startNodes(List.of(node));
      cluster.waitUntilHealthy();
    }

    verifyAllRecords();
  }

  @Test
  void losesNoRecordWhenEveryDiskIsReplaced() throws Exception {
    startLoad(1);

    for (LocalNode node : cluster.getNodes()) {
      cluster.wipeNodes(List.of(node));
      load.waitForProgress();
      cluster.startNodes(List.of(node));
      cluster.waitUntilHealthy();
    }

    verifyAllRecords();
  }

  /** All records start on a1, b1 and c1, which are then drained, removed and destroyed in turn. */
  @Test
  void losesNoRecordWhenEveryNodeIsReplaced() throws Exception {
    startCluster(2);
    ClusterAdmin admin = connectAdmin();
    List<LocalNode> oldNodes = cluster.getNodes().subList(0, 3);
    List<LocalNode> newNodes = cluster.getNodes().subList(3, 6);
    newNodes.forEach(node -> drainNode(admin, node));
    startLoad();

    for (int zone = 0; zone < 3; zone++) {
      admin.undrainNode(newNodes.get(zone).id());
      drainNode(admin, oldNodes.get(zone));
      cluster.wipeNodes(List.of(oldNodes.get(zone)));
      admin.removeNode(oldNodes.get(zone).id());
      load.waitForProgress();
      cluster.waitUntilHealthy();
    }

    verifyAllRecords();
  }

  @Test
  void replacesKilledController() throws Exception {
    startLoad(2);
    ClusterAdmin admin = connectAdmin();
    assertThat(Polling.waitUntil(() -> !getControllerId(admin).isEmpty(), OPERATION_TIMEOUT))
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

    cluster.killZooKeepers();
    // Longer than a ZooKeeper session.
    Thread.sleep(Duration.ofSeconds(8));
    load.waitForProgress();
    cluster.killNodes(cluster.getZoneNodes(1));
    takeOverIdleLog(createClient(OPERATION_TIMEOUT));
    verifyAllRecords();

    cluster.startZooKeepers();
    cluster.startNodes(cluster.getZoneNodes(1));
    cluster.waitUntilHealthy();
  }

  private void startLoad(int nodesPerZone) throws Exception {
    startCluster(nodesPerZone);
    startLoad();
  }

  private void startLoad() throws Exception {
    try (LogWriter writer = client.openWriter(IDLE_LOG).join()) {
      appendRecords(writer, 0, IDLE_RECORD_COUNT).getLast().join();
      idleEpoch = writer.getEpoch();
    }
    load = closeAfterTest(new SteadyLoad(client));
  }

  private void takeOverIdleLog(PuffinClient opener) {
    assertThat(opener.openWriter(IDLE_LOG).join().getSettledEndSequence())
        .isEqualTo(IDLE_RECORD_COUNT);
  }

  private void verifyAllRecords() throws Exception {
    PuffinClient reader = createClient(OPERATION_TIMEOUT);
    load.stopAndVerify(reader);
    assertLogEquals(reader, IDLE_LOG, idleEpoch, IDLE_RECORD_COUNT);
  }

  private ClusterAdmin connectAdmin() {
    return closeAfterTest(
            new AdminConnection(cluster.getCluster().getEndpoints(), null, OPERATION_TIMEOUT))
        .getAdmin();
  }

  private static String getControllerId(ClusterAdmin admin) {
    return admin.getClusterState().controllerNodeId();
  }

  private static void drainNode(ClusterAdmin admin, LocalNode node) {
    admin.drainNode(node.id());
    assertThat(
            Polling.waitUntil(() -> admin.getDrainProgress(node.id()).isComplete(), DRAIN_TIMEOUT))
        .as("drain of node=%s", node.id())
        .isTrue();
  }
}
