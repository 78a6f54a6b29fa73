package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.server.admin.ClusterAdmin;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** ZooKeeper is restored from a backup that places partitions on nodes that were drained since. */
class RestoredMetadataIT extends ClusterFixture {
  private static final List<String> LOGS =
      IntStream.range(0, 100).mapToObj(index -> "log-" + index).toList();

  @Test
  void keepsEveryLogUntilMetadataIsRebuilt() throws Exception {
    startCluster(2);
    Snapshot backup = Snapshot.saveZooKeepers(cluster);
    ClusterAdmin admin = connectAdmin();
    createLogs(LOGS.subList(0, 50));
    cluster.getNodes().subList(0, 3).forEach(node -> drainNode(admin, node));
    createLogs(LOGS.subList(50, 100));

    cluster.getNodes().forEach(cluster::stopNode);
    cluster.killZooKeepers();
    backup.restoreFiles();
    cluster.startZooKeepers();
    cluster.getNodes().forEach(cluster::superviseNode);
    cluster.startNodes(cluster.getNodes());

    PuffinClient earlyClient = createClient(Duration.ofSeconds(20));
    for (CompletableFuture<LogRange> range :
        LOGS.stream().map(log -> earlyClient.openReader(log).getRange()).toList()) {
      assertResultOrUnavailable(range.thenApply(LogRange::endSequenceExclusive), 3L);
    }

    cluster.rebuildMetadata();
    cluster.waitUntilHealthy();
    for (String log : LOGS) {
      assertLogEquals(client, log, 1, 3);
      assertThat(client.openWriter(log).join().getEpoch()).isGreaterThan(1);
    }
  }

  private void createLogs(List<String> logs) {
    for (String log : logs) {
      try (LogWriter writer = client.openWriter(log).join()) {
        appendRecords(writer, 0, 3).getLast().join();
      }
    }
  }
}
