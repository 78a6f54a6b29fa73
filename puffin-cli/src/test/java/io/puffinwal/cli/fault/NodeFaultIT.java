package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.console.Polling;
import io.puffinwal.server.admin.ClusterAdmin;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NodeFaultIT extends ClusterFixture {
  private static final String LOG = "payments";

  @Test
  void acknowledgesNothingWhileTwoZonesArePaused() throws Exception {
    startCluster(2);
    LogWriter writer = client.openWriter(LOG).join();
    appendRecords(writer, 0, 10).getLast().join();
    List<LocalNode> pausedNodes =
        cluster.getNodes().stream().filter(node -> node.zoneIndex() != 0).toList();

    cluster.pauseNodes(pausedNodes);
    List<CompletableFuture<Long>> appends = appendRecords(writer, 10, 110);
    assertThatThrownBy(createClient(Duration.ofSeconds(6)).openWriter("other")::join)
        .hasCauseInstanceOf(UnavailableException.class);
    assertThat(appends).noneMatch(CompletableFuture::isDone);

    cluster.resumeNodes(pausedNodes);
    assertThat(appends.getLast().join()).isEqualTo(109);
    assertLogEquals(client, LOG, writer.getEpoch(), 110);
  }

  @Test
  void losesNothingWhenEveryProcessIsKilled() throws Exception {
    startCluster(2);
    SteadyLoad load = closeAfterTest(new SteadyLoad(client));
    ScriptedWriter writer = startWriterProcess(LOG);

    writer.commitAppendsAndHalt(500);
    cluster.killNodes(cluster.getNodes());
    cluster.killZooKeepers();
    cluster.startNodes(cluster.getNodes());
    cluster.startZooKeepers();
    cluster.waitUntilHealthy();

    load.stopAndVerify(createClient(OPERATION_TIMEOUT));
    assertLogEquals(client, LOG, writer.getEpoch(), 500);
    assertThat(client.openWriter(LOG).join().getSettledEndSequence()).isEqualTo(500);
  }

  @Test
  void resumesAppendsWhenNodeRestartsWhileAnotherZoneIsDown() throws Exception {
    startCluster(1);
    SteadyLoad load = closeAfterTest(new SteadyLoad(client));
    cluster.killNodes(cluster.getZoneNodes(2));
    load.waitForProgress();
    // Until a barrier has excluded the dead zone, it may hold the only current copy of a record.
    ClusterAdmin admin = connectAdmin();
    assertThat(
            Polling.waitUntil(
                () ->
                    admin.getClusterState().partitions().stream()
                        .noneMatch(membership -> membership.isInCommitSet(2)),
                OPERATION_TIMEOUT))
        .as("the barrier completes")
        .isTrue();

    cluster.killNodes(cluster.getZoneNodes(1));
    cluster.startNodes(cluster.getZoneNodes(1));

    load.stopAndVerify(createClient(OPERATION_TIMEOUT));
  }
}
