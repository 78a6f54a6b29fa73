package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.QuotaExceededException;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.server.quota.Quota;
import io.puffinwal.server.quota.QuotaUsage;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Quotas by log prefix. The log {@code ledger} has none. */
@Tag("slow")
class QuotaScenarioTest extends Scenario {
  private static final String PREFIX = "team/";
  private static final int CAPACITY_BYTES = 16 << 20;
  private static final Quota SPACE_QUOTA = new Quota(PREFIX, 25, 0, 0);
  private static final int RECORD_BYTES = 8 << 10;
  private static final int PAYLOAD_BYTES =
      RECORD_BYTES - RecordBatch.RECORD_HEADER_BYTES - Long.BYTES;

  @AfterEach
  void removeQuotas() {
    setQuotas();
  }

  @RepeatedTest(2)
  void manyLogsOfOneTeamLeaveTheNodesSpaceToOthers() {
    startQuotaCluster(SPACE_QUOTA);
    SimulatedWriter ledger = openWriter();
    List<SimulatedWriter> team = openAll(ledger.getClient(), listTeamLogs(31));

    appendForMillis(team, 5000);

    assertThat(team)
        .allSatisfy(
            writer ->
                assertThat(writer.getLastRefusal())
                    .isInstanceOf(QuotaExceededException.class)
                    .hasMessageContaining("logPrefix=\"team/\" maxSpaceShare=25%"));
    assertThat(cluster.listNodes()).allSatisfy(node -> assertAtSpaceQuota(getUsage(node)));
    commitRecords(ledger, 100);
    assertThat(countPath(RarePath.NODE_MARKED_FULL)).isZero();
  }

  @RepeatedTest(2)
  void emptyPrefixExcludesTheLogsOfOwnerGroups() {
    startQuotaCluster(new Quota("", 25, 0, 0));
    SimulatedClient client = startClient();
    List<SimulatedWriter> team = openAll(client, listTeamLogs(4));
    appendForMillis(team, 5000);
    assertThat(team.getFirst().getLastRefusal()).isInstanceOf(QuotaExceededException.class);

    for (String name : List.of("_groups/ledger/members", "_snapshots/ledger/1")) {
      commitRecords(waitForValue(client.openWriter(cluster.getOracle().getLog(name), 0)), 10);
    }
  }

  @RepeatedTest(2)
  void takeoversReadsAndTruncationsWorkAtEveryLimit() {
    startQuotaCluster(SPACE_QUOTA);
    List<LogHistory> logs = listTeamLogs(4);
    appendForMillis(openAll(startClient(), logs), 5000);
    setQuotas(new Quota(PREFIX, 25, 2, RECORD_BYTES));
    getVoter(ZONE_C).crash();

    List<SimulatedWriter> successors = openAll(startClient(), logs);
    log = logs.getFirst();
    assertThat(replayLog()).isEqualTo(successors.getFirst().getSettledEndSequence()).isPositive();
    waitForValue(successors.getLast().deleteLog());
    for (SimulatedWriter writer : successors.subList(0, 3)) {
      waitForValue(writer.truncateLog(writer.getSettledEndSequence()));
    }

    commitRecords(successors.getFirst(), 1);
    waitUntil(() -> getUsage(getVoter(ZONE_A)).retainedBytes() < RECORD_BYTES);
  }

  @RepeatedTest(2)
  void appliesToExistingLogsAfterAReloadAndARestart() {
    startQuotaCluster();
    List<SimulatedWriter> team = openAll(startClient(), listTeamLogs(4));
    appendForMillis(team, 1500);

    setQuotas(new Quota("", 100, 0, 0), SPACE_QUOTA);
    getVoter(ZONE_A).crash();
    getVoter(ZONE_A).start();
    waitUntil(cluster::hasAllVoters);
    runMillis(3000);
    appendForMillis(team, 1000);

    assertThat(cluster.listNodes())
        .extracting(QuotaScenarioTest::getUsage)
        .allMatch(usage -> usage.retainedBytes() == 600L * RECORD_BYTES && usage.logCount() == 4);
    assertThat(team).allMatch(writer -> writer.getCommittedEndSequence() == 150);

    setQuotas(new Quota(PREFIX, 50, 0, 0));
    waitUntil(() -> team.stream().allMatch(writer -> writer.getPendingCount() == 0));
  }

  @RepeatedTest(2)
  void concurrentOpensCreateExactlyTheAllowedLogs() {
    startQuotaCluster(new Quota(PREFIX, 0, 5, 0));
    SimulatedClient client = startClient();
    List<Operation<SimulatedWriter>> opens =
        listTeamLogs(12).stream().map(teamLog -> client.openWriter(teamLog, 0)).toList();

    waitUntil(() -> opens.stream().allMatch(Operation::isDone));

    assertThat(opens).filteredOn(Operation::isSuccessful).hasSize(5);
    assertThat(opens)
        .filteredOn(open -> !open.isSuccessful())
        .allSatisfy(
            open ->
                assertThat(open.getFailure())
                    .hasMessageContaining("logPrefix=\"team/\" maxLogsPerNode=5"));
    commitRecords(openWriter(), 1);
  }

  @RepeatedTest(2)
  void deletedLogCountsOnlyOnceItIsCreatedAgain() {
    startQuotaCluster(new Quota(PREFIX, 0, 1, 0));
    List<LogHistory> logs = listTeamLogs(2);
    SimulatedClient client = startClient();
    waitForValue(waitForValue(client.openWriter(logs.getFirst(), 0)).deleteLog());

    SimulatedWriter second = waitForValue(client.openWriter(logs.getLast(), 0));
    Operation<SimulatedWriter> recreation = client.openWriter(logs.getFirst(), 0);
    runMillis(2000);

    assertThat(recreation.isDone()).isFalse();
    waitForValue(second.deleteLog());
    waitForValue(recreation);
  }

  @RepeatedTest(2)
  void takeoverAtTheLogLimitSucceedsOnAVoterThatMissedTheCreation() {
    startQuotaCluster();
    SimulatedClient client = startClient();
    List<LogHistory> logs = listTeamLogs(2);
    waitForValue(client.openWriter(logs.getFirst(), 0));
    setQuotas(new Quota(PREFIX, 0, 2, 0));
    getVoter(ZONE_B).setRetentionLimits(createLimits(new Quota(PREFIX, 0, 1, 0)));
    disconnect(client, ZONE_B);
    waitForValue(client.openWriter(logs.getLast(), 0));
    getVoter(ZONE_C).crash();

    commitRecords(waitForValue(startClient().openWriter(logs.getLast(), 0)), 1);
  }

  @RepeatedTest(2)
  void rateIsReachedButNotExceeded() {
    long recordsPerSecond = 32;
    startQuotaCluster(new Quota(PREFIX, 0, 0, recordsPerSecond * RECORD_BYTES));
    SimulatedWriter ledger = openWriter();
    List<SimulatedWriter> team = openAll(ledger.getClient(), listTeamLogs(4));
    for (int count = 0; count < 2000; count++) {
      assertThat(ledger.appendRecord(100)).isNotNull();
      appendForMillis(team, 10);
    }

    long committedCount = team.stream().mapToLong(SimulatedWriter::getCommittedEndSequence).sum();
    assertThat(committedCount).isBetween(19 * recordsPerSecond, 24 * recordsPerSecond);
    assertThat(team).allMatch(writer -> writer.getCommittedEndSequence() > 0);
    assertThat(team.getFirst().getLastRefusal())
        .hasMessageContaining("maxBytesPerSecondPerNode=256KiB");
    assertThat(ledger.getCommittedEndSequence()).isGreaterThanOrEqualTo(1999);
  }

  @RepeatedTest(2)
  void tailingReadersDoNotLiftTheSpaceQuota() {
    startQuotaCluster(SPACE_QUOTA);
    List<LogHistory> logs = listTeamLogs(4);
    List<SimulatedWriter> team = openAll(startClient(), logs);
    logs.forEach(teamLog -> startClient().tailRecords(teamLog, 0));

    appendForMillis(team, 10_000);

    assertThat(cluster.listNodes()).allSatisfy(node -> assertAtSpaceQuota(getUsage(node)));
  }

  private void startQuotaCluster(Quota... quotas) {
    startCluster(
        createSettings(1)
            .withStore(StoreSettings.createDefault(CAPACITY_BYTES).withFileBytes(64 << 10)));
    setQuotas(quotas);
  }

  private void setQuotas(Quota... quotas) {
    cluster.setRetentionLimits(createLimits(quotas));
  }

  private static RetentionLimits createLimits(Quota... quotas) {
    return new RetentionLimits(Map.of(), 0, List.of(quotas));
  }

  private List<LogHistory> listTeamLogs(int logCount) {
    return IntStream.range(0, logCount)
        .mapToObj(index -> cluster.getOracle().getLog(PREFIX + index))
        .toList();
  }

  /** Offers each writer 100 records per second. */
  private void appendForMillis(List<SimulatedWriter> writers, int millis) {
    for (int count = 0; count < millis / 10; count++) {
      writers.forEach(writer -> writer.appendRecord(PAYLOAD_BYTES));
      runMillis(10);
    }
  }

  private static QuotaUsage getUsage(SimulatedNode node) {
    return node.getGauges().usageByQuotaPrefix().get(PREFIX);
  }

  /** The last frame may exceed the quota. */
  private static void assertAtSpaceQuota(QuotaUsage usage) {
    assertThat(usage.usedRatio()).isBetween(1.0, 1.1);
    assertThat(usage.refusalCount()).isPositive();
  }
}
