package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.cli.proxy.ZoneProxy;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.console.Polling;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Records are in zones A and B only. A then loses them while B is unreachable. */
class DiskLossIT extends ClusterFixture {
  private static final int ZONE_A = 1;
  private static final int ZONE_B = 2;
  private static final int ZONE_C = 0;

  /** Zone C has the first half of this log. */
  private static final String OLD_LOG = "old";

  /** Zone C has never heard of this log. */
  private static final String NEW_LOG = "new";

  @ParameterizedTest
  @EnumSource(names = {"WIPE_NODE", "ROLL_BACK_NODE"})
  void waitsForTheOnlyRemainingCopy(FaultKind fault) throws Exception {
    startCluster(1);
    LocalNode nodeA = cluster.getZoneNodes(ZONE_A).getFirst();
    ScriptedWriter oldWriter = startWriterProcess(OLD_LOG);
    oldWriter.commitAppends(100);
    Snapshot snapshot = Snapshot.saveNode(cluster, nodeA);
    cluster.waitUntilHealthy();

    FaultCluster.setBlocked(cluster.getZoneLinks(ZONE_C), true);
    ScriptedWriter newWriter = startWriterProcess(NEW_LOG);
    oldWriter.commitAppendsAndHalt(100);
    newWriter.commitAppendsAndHalt(50);
    if (fault == FaultKind.WIPE_NODE) {
      cluster.wipeNodes(List.of(nodeA));
    } else {
      cluster.killNodes(List.of(nodeA));
      snapshot.restoreFiles();
    }
    FaultCluster.setBlocked(cluster.getZoneLinks(ZONE_B), true);
    cluster.getProxy().closeConnections();
    FaultCluster.setBlocked(cluster.getLinksBetween(ZONE_A, ZONE_C), false);
    cluster.startNodes(List.of(nodeA));
    assertThat(Polling.waitUntil(() -> isListening(nodeA), OPERATION_TIMEOUT)).isTrue();

    PuffinClient partitionedClient = createClient(Duration.ofSeconds(6));
    for (CompletableFuture<?> operation :
        List.of(
            partitionedClient.openReader(OLD_LOG).getRange(),
            partitionedClient.openReader(NEW_LOG).getRange(),
            partitionedClient.resolveAppend(OLD_LOG, oldWriter.getEpoch(), 199),
            partitionedClient.openWriter(OLD_LOG),
            partitionedClient.openWriter(NEW_LOG))) {
      assertThatThrownBy(operation::join).hasCauseInstanceOf(UnavailableException.class);
    }

    // Discards the timed-out seals, which would otherwise race the next opens.
    cluster.getProxy().closeConnections();
    FaultCluster.setBlocked(cluster.getZoneLinks(ZONE_B), false);
    assertThat(client.openWriter(OLD_LOG).join().getSettledEndSequence()).isEqualTo(200);
    assertThat(client.openWriter(NEW_LOG).join().getSettledEndSequence()).isEqualTo(50);

    // Repair has made zone B's copy unnecessary.
    cluster.waitUntilHealthy();
    cluster.killNodes(cluster.getZoneNodes(ZONE_B));
    assertLogEquals(client, OLD_LOG, oldWriter.getEpoch(), 200);
    assertLogEquals(client, NEW_LOG, newWriter.getEpoch(), 50);
  }

  private static boolean isListening(LocalNode node) {
    try (var socket = new Socket(ZoneProxy.SERVER_HOST, node.port())) {
      return socket.isConnected();
    } catch (IOException exception) {
      return false;
    }
  }
}
