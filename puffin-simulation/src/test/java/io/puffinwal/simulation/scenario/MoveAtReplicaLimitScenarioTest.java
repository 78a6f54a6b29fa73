package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.KnownIssue;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The nodes are at their replica limit and zone C is down, while a writer keeps its logs open. */
class MoveAtReplicaLimitScenarioTest extends DirectClientScenario {
  private static final int MAX_REPLICA_COUNT = 100;
  private static final int LOG_COUNT = 10;

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-561: a log moves to nodes that refuse its new segment",
      withExceptions = KnownIssue.Reproduced.class)
  void appendsCommitAfterABriefPartition() {
    assertAppendsCommit(/* isPartitioned= */ true);
  }

  @RepeatedTest(1)
  void appendsCommitWithoutAPartition() {
    assertAppendsCommit(/* isPartitioned= */ false);
  }

  private void assertAppendsCommit(boolean isPartitioned) {
    startCluster(
        createLargeSettings(2).withPartitionCount(16).withMaxReplicaCount(MAX_REPLICA_COUNT));
    SimulatedProcess process = startClient().getProcess();
    List<LogWriter> writers = appendToLogs(connectClient(process), LOG_COUNT, 8);
    reachReplicaLimit();
    isolateZone(ZONE_C);
    runMillis(10_000);

    for (Host host : listHostsOfZoneB()) {
      Runnable endPartition =
          network.addPartition(
              (source, destination) ->
                  isPartitioned && source.equals(process.getHost()) && destination.equals(host));
      List<CompletableFuture<Long>> appends =
          writers.stream().map(writer -> writer.appendRecord(new byte[8])).toList();
      runMillis(2000);
      endPartition.run();
      scheduler.runUntil(
          () -> appends.stream().allMatch(CompletableFuture::isDone), Duration.ofSeconds(30));

      KnownIssue.assertFixed(
          () ->
              assertThat(appends)
                  .allMatch(append -> append.isDone() && !append.isCompletedExceptionally()));
    }
  }

  private List<Host> listHostsOfZoneB() {
    return cluster.listZoneNodes(getVoter(ZONE_B)).stream().map(node -> node.getHost()).toList();
  }

  private void reachReplicaLimit() {
    PuffinClient client = connectClient(startClient().getProcess());
    for (int index = 0; index < 4 * MAX_REPLICA_COUNT; index++) {
      var _ = client.openWriter("other/" + index).thenCompose(w -> w.appendRecord(new byte[8]));
      runMillis(10);
    }
  }
}
