package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.simulation.KnownIssue;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One writer per log appends a few records, and never truncates. */
class RepeatedConnectionLossScenarioTest extends DirectClientScenario {
  private static final int MAX_REPLICA_COUNT = 100;
  private static final int LOG_COUNT = 20;

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-485: each recovery after a loss of all connections adds a segment",
      withExceptions = KnownIssue.Reproduced.class)
  void appendsCommitAfterManyLosses() {
    assertAppendsCommitAfter(/* lossCount= */ 10);
  }

  @RepeatedTest(1)
  void appendsCommitAfterOneLoss() {
    assertAppendsCommitAfter(/* lossCount= */ 1);
  }

  private void assertAppendsCommitAfter(int lossCount) {
    startCluster(createLargeSettings(1).withMaxReplicaCount(MAX_REPLICA_COUNT));
    SimulatedProcess process = startClient().getProcess();
    List<LogWriter> writers = appendToLogs(connectClient(process), LOG_COUNT, 8);

    for (int count = 1; count <= lossCount; count++) {
      network.resetConnections(connection -> connection.getProcess() == process);
      runMillis(10);
      List<CompletableFuture<Long>> appends =
          writers.stream().map(writer -> writer.appendRecord(new byte[8])).toList();
      scheduler.runUntil(
          () -> appends.stream().allMatch(CompletableFuture::isDone), Duration.ofMinutes(2));

      assertThat(appends).noneMatch(CompletableFuture::isCompletedExceptionally);
      String description = "loss " + count;
      KnownIssue.assertFixed(
          () -> assertThat(appends).as(description).allMatch(CompletableFuture::isDone));
    }
  }
}
