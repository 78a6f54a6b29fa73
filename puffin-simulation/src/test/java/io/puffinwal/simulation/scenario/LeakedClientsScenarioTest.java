package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.server.session.SessionLimits;
import io.puffinwal.simulation.KnownIssue;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Idle clients with one open log each need several times the nodes' connection limit. */
@Tag("slow")
class LeakedClientsScenarioTest extends DirectClientScenario {
  private static final int CONNECTION_LIMIT = 56;
  private static final int LEAKED_CLIENT_COUNT = 300;
  private static final Host WRITER_HOST = new Host("application", ZONE_A, false);

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-487: evicted idle clients reconnect forever, and evict the writer's connections",
      withExceptions = KnownIssue.Reproduced.class)
  void writerCommitsBesideLeakedClientsOnItsHost() {
    assertWriterCommits(/* leakingHost= */ WRITER_HOST);
  }

  @RepeatedTest(1)
  void writerCommitsBesideLeakedClientsOnAnotherHost() {
    assertWriterCommits(/* leakingHost= */ new Host("other", ZONE_A, false));
  }

  private void assertWriterCommits(Host leakingHost) {
    startCluster(
        createLargeSettings(1)
            .withSessionLimits(SessionLimits.EMBEDDED.withMaxConnectionCount(CONNECTION_LIMIT)));
    LogWriter writer =
        appendToLogs(connectClient(cluster.createProcess(WRITER_HOST)), 1, 8).getFirst();
    SimulatedProcess leakingProcess = cluster.createProcess(leakingHost);
    for (int index = 0; index < LEAKED_CLIENT_COUNT; index++) {
      waitForResult(connectClient(leakingProcess).openWriter("leaked/" + index));
    }
    runMillis(3000);

    for (int count = 0; count < 5; count++) {
      CompletableFuture<Long> append = writer.appendRecord(new byte[8]);
      scheduler.runUntil(append::isDone, Duration.ofSeconds(5));

      KnownIssue.assertFixed(() -> assertThat(append).isCompleted());
    }
  }
}
