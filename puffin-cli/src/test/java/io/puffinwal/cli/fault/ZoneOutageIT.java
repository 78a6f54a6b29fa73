package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.HistoryReader;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.bench.history.check.CheckReport;
import io.puffinwal.bench.history.check.HistoryChecker;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.console.Polling;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.admin.ClusterAdmin;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Appends, takeovers, truncations and reads on 3 x 2 nodes while a zone and a node are down. */
class ZoneOutageIT extends ClusterFixture {
  /** A blocked append or tailing read records a timeout every 20 s, so this contains one whole. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(45);

  @Test
  void keepsGuaranteesAndProgressWhenANodeDiesDuringAZoneOutage() throws Exception {
    startCluster(2);
    var settings =
        new FaultRun.Settings(
            directory,
            createSpec(2),
            ZONE_ROUND_TRIP,
            1,
            Duration.ZERO,
            0,
            OUTAGE_DURATION,
            64,
            9_000,
            List.of());
    var recorders = new RecorderProcesses(cluster.getLauncher(), settings);
    recorders.startRecorders();
    SteadyLoad load = closeAfterTest(new SteadyLoad(client));
    ClusterAdmin admin = connectAdmin();

    cluster.killZone(2);
    waitForAllPartitions(admin, membership -> !membership.isInCommitSet(2));
    load.waitForProgress();
    LocalNode node = cluster.getZoneNodes(1).getFirst();
    cluster.killNodes(List.of(node));
    waitForAllPartitions(admin, membership -> !membership.namesNode(node.id()));
    try (var history = new HistoryWriter(settings.getHistoryDirectory())) {
      long startMicros = HistoryWriter.getTimeMicros();
      Thread.sleep(OUTAGE_DURATION);
      history.writeEvent(HistoryEntry.NO_LOG, startMicros, new Event.ClusterStable());
    }
    load.stopAndVerify(createClient(OPERATION_TIMEOUT));

    cluster.startZone(2);
    cluster.startNodes(List.of(node));
    cluster.waitUntilHealthy();
    cluster.killNodes(cluster.getZoneNodes(0));
    assertThat(recorders.runFinalRead(1)).as("the final read without zone 0").isTrue();
    CheckReport report =
        HistoryChecker.checkHistory(
            HistoryReader.readDirectory(settings.getHistoryDirectory()), Duration.ofMillis(1));
    assertThat(report.passed()).as("%s", report).isTrue();
    System.out.println(report.outcomeCounts());
  }

  private static void waitForAllPartitions(ClusterAdmin admin, Predicate<Membership> condition)
      throws InterruptedException {
    assertThat(
            Polling.waitUntil(
                () -> admin.getClusterState().partitions().stream().allMatch(condition),
                OPERATION_TIMEOUT))
        .isTrue();
  }
}
