package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.server.quota.Quota;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.KnownIssue;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The team "analytics" stays within its quota. The team "ledger" must not be affected by it. */
@Tag("slow")
class TeamIsolationScenarioTest extends DirectClientScenario {
  private static final int MAX_REPLICA_COUNT = 200;
  private static final int LOG_COUNT = 20;
  private static final int CAPACITY_BYTES = 16 << 20;
  private static final int PAYLOAD_BYTES = 32 << 10;
  private static final Quota QUOTA = new Quota("analytics/", 20, LOG_COUNT, 0);

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-479: no quota counts segments",
      withExceptions = KnownIssue.Reproduced.class)
  void manyRestartsLeaveReplicasToOtherTeams() {
    restartWriters(/* restartCount= */ 12);

    assertLedgerCommits();
  }

  @RepeatedTest(1)
  void fewRestartsLeaveReplicasToOtherTeams() {
    restartWriters(/* restartCount= */ 3);

    assertLedgerCommits();
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-481: no quota of a log's prefix counts its snapshots",
      withExceptions = KnownIssue.Reproduced.class)
  void snapshotsLeaveSpaceToOtherTeams() {
    appendUntilRefused("_snapshots/reports/analytics/0");

    assertLedgerCommits();
  }

  @RepeatedTest(1)
  void recordsLeaveSpaceToOtherTeams() {
    appendUntilRefused("analytics/0");

    assertLedgerCommits();
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-482: the registry of consumers has only a total limit",
      withExceptions = KnownIssue.Reproduced.class)
  void manyConsumersLeaveTheRegistryToOtherTeams() {
    assertLedgerRegistersAfter(/* maxConsumerCount= */ 1000);
  }

  @RepeatedTest(1)
  void fewConsumersLeaveTheRegistryToOtherTeams() {
    assertLedgerRegistersAfter(/* maxConsumerCount= */ 10);
  }

  private void startClusterWithQuota() {
    startCluster(
        createSettings(1)
            .withMaxReplicaCount(MAX_REPLICA_COUNT)
            .withStore(StoreSettings.createDefault(CAPACITY_BYTES).withFileBytes(64 << 10)));
    cluster.setRetentionLimits(new RetentionLimits(Map.of(), 0, List.of(QUOTA)));
  }

  /** Each restart appends one record to each log. The nodes may refuse any of that. */
  private void restartWriters(int restartCount) {
    startClusterWithQuota();
    for (int count = 0; count < restartCount; count++) {
      PuffinClient client = connectClientAs("analytics");
      for (int index = 0; index < LOG_COUNT; index++) {
        var _ = openAndAppend(client, "analytics/" + index);
      }
      runMillis(1000);
      client.close();
    }
  }

  private void appendUntilRefused(String logName) {
    startClusterWithQuota();
    LogWriter writer = waitForResult(connectClientAs("analytics").openWriter(logName));
    for (int count = 0; count < CAPACITY_BYTES / PAYLOAD_BYTES; count++) {
      CompletableFuture<Long> append = writer.appendRecord(new byte[PAYLOAD_BYTES]);
      if (!scheduler.runUntil(append::isDone, Duration.ofSeconds(5))) {
        break;
      }
    }
    assertThat(writer.isStorageFull()).isTrue();
  }

  private void assertLedgerCommits() {
    runMillis(60_000);
    PuffinClient client = connectClientAs("ledger");
    List<CompletableFuture<Long>> appends =
        IntStream.range(0, 10).mapToObj(index -> openAndAppend(client, "ledger/" + index)).toList();
    runMillis(30_000);

    KnownIssue.assertFixed(
        () -> assertThat(appends).allSatisfy(append -> assertThat(append).isCompleted()));
  }

  private void assertLedgerRegistersAfter(int maxConsumerCount) {
    startClusterWithQuota();
    PuffinClient client = connectClientAs("analytics");
    // Long prefixes fill the registry with fewer consumers.
    String suffix = "x".repeat(220);
    for (int count = 0; count < maxConsumerCount; count++) {
      CompletableFuture<LogConsumer> open =
          client.openConsumer("job" + count, "analytics/" + suffix);
      waitUntil(open::isDone);
      if (open.isCompletedExceptionally()) {
        assertThat(open.exceptionNow()).hasMessageContaining("Too many consumers");
        break;
      }
      open.join().close();
    }

    CompletableFuture<LogConsumer> open =
        connectClientAs("ledger").openConsumer("settlement-of-payments", "ledger/" + suffix);
    waitUntil(open::isDone);

    KnownIssue.assertFixed(() -> assertThat(open).isCompleted());
  }

  private PuffinClient connectClientAs(String principal) {
    return connectClient(cluster.createProcess(new Host(principal + "@client", ZONE_A, false)));
  }

  private static CompletableFuture<Long> openAndAppend(PuffinClient client, String logName) {
    return client.openWriter(logName).thenCompose(writer -> writer.appendRecord(new byte[8]));
  }
}
