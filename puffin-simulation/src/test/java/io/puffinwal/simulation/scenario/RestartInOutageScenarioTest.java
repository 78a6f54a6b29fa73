package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.server.quota.Quota;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.KnownIssue;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node of zone A restarts once, and the other node of that zone takes over its partitions. */
@Tag("slow")
class RestartInOutageScenarioTest extends DirectClientScenario {
  private static final int MAX_REPLICA_COUNT = 200;
  private static final int LOG_COUNT = 120;
  private static final int PAYLOAD_BYTES = 100_000;

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value =
          "KI-473: the planner ignores a substitute's heap, and returns no partition in an outage",
      withExceptions = KnownIssue.Reproduced.class)
  void takeoversCommitAfterARestartDuringAZoneOutage() {
    assertTakeoversCommitAfterARestart(/* isZoneDown= */ true);
  }

  @RepeatedTest(1)
  void takeoversCommitAfterARestart() {
    assertTakeoversCommitAfterARestart(/* isZoneDown= */ false);
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value =
          "KI-474: a former member trims only up to the last commit position that it has stored",
      withExceptions = KnownIssue.Reproduced.class)
  void formerMemberReleasesTruncatedRecordsDuringAZoneOutage() {
    assertFormerMemberReleasesRecords(/* isZoneDown= */ true);
  }

  /** Each append carries the commit position of its predecessor. */
  @RepeatedTest(2)
  void formerMemberKeepsAtMostTheLastTruncatedRecordDuringAZoneOutage() {
    assertThat(measureChargeAfterTruncation(/* isZoneDown= */ true, /* recordCount= */ 20))
        .isLessThan(2 * PAYLOAD_BYTES);
  }

  @RepeatedTest(1)
  void formerMemberReleasesTruncatedRecords() {
    assertFormerMemberReleasesRecords(/* isZoneDown= */ false);
  }

  private void assertTakeoversCommitAfterARestart(boolean isZoneDown) {
    startCluster(
        createLargeSettings(2).withPartitionCount(4).withMaxReplicaCount(MAX_REPLICA_COUNT));
    SimulatedProcess process = startClient().getProcess();
    PuffinClient client =
        connectClient(
            process,
            network.createEndpoint(process),
            builder -> builder.setPlacementPolicy(PlacementPolicy.HASH));
    appendToLogs(client, LOG_COUNT, 8).forEach(LogWriter::close);
    runMillis(5000);
    assertThat(cluster.listNodes())
        .allSatisfy(
            node -> assertThat(node.getGauges().replicaLimitUsedRatio()).isBetween(0.5, 0.75));
    restartVoterOfZoneA(isZoneDown);
    runMillis(120_000);

    PuffinClient successor = connectClient();
    List<CompletableFuture<Long>> appends =
        IntStream.range(0, 10)
            .mapToObj(index -> successor.openWriter("ledger/" + index))
            .map(open -> open.thenCompose(writer -> writer.appendRecord(new byte[8])))
            .toList();
    runMillis(30_000);

    KnownIssue.assertFixed(
        () -> assertThat(appends).allSatisfy(append -> assertThat(append).isCompleted()));
  }

  private void assertFormerMemberReleasesRecords(boolean isZoneDown) {
    long chargedBytes = measureChargeAfterTruncation(isZoneDown, /* recordCount= */ 1);

    KnownIssue.assertFixed(() -> assertThat(chargedBytes).isZero());
  }

  /** Returns the bytes that the former member charges to the quota of a truncated log. */
  private long measureChargeAfterTruncation(boolean isZoneDown, int recordCount) {
    startCluster(createLargeSettings(2));
    cluster.setRetentionLimits(
        new RetentionLimits(Map.of(), 0, List.of(new Quota("ledger/", 50, 0, 0))));
    LogWriter writer = appendToLogs(connectClient(), 1, PAYLOAD_BYTES).getFirst();
    for (int count = 1; count < recordCount; count++) {
      waitForResult(writer.appendRecord(new byte[PAYLOAD_BYTES]));
    }
    SimulatedNode formerMember = getVoter(ZONE_A);
    runMillis(2000);
    assertThat(getChargedBytes(formerMember))
        .isGreaterThanOrEqualTo((long) recordCount * PAYLOAD_BYTES);
    restartVoterOfZoneA(isZoneDown);

    waitForResult(writer.truncateLog(recordCount));
    runMillis(120_000);
    return getChargedBytes(formerMember);
  }

  private void restartVoterOfZoneA(boolean isZoneDown) {
    if (isZoneDown) {
      cluster.listZoneNodes(getVoter(ZONE_C)).forEach(SimulatedNode::losePower);
    }
    runMillis(10_000);
    SimulatedNode node = getVoter(ZONE_A);
    node.shutDown(() -> {});
    runMillis(5000);
    node.start();
    waitUntil(node::isReady);
  }

  private static long getChargedBytes(SimulatedNode node) {
    return node.getGauges().usageByQuotaPrefix().get("ledger/").retainedBytes();
  }
}
