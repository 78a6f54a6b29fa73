package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.ownership.internal.io.Chunk;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.server.quota.Quota;
import io.puffinwal.server.replica.ReplicaLimit;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whatever limit refuses a group's log, its election, snapshot and truncation still happen. */
@Tag("slow")
class GroupLimitTest {
  private static final Duration TIMEOUT = GroupSimulation.TIMEOUT;
  private static final List<String> ONE_LOG = GroupSimulation.createLogNames(0, 1);
  private static final List<String> LOG_NAMES = GroupSimulation.createLogNames(0, 20);
  private static final int MAX_REPLICA_COUNT = 256;

  private GroupSimulation simulation = new GroupSimulation(1, 1, 4);

  @Test
  void restartsDoNotAccumulateSegments() {
    SimulatedMember member = startMember(ONE_LOG);
    for (int restart = 0; restart < 12; restart++) {
      simulation.appendToLogs(ONE_LOG, TIMEOUT);
      simulation.runMillis(4000);
      member.kill();
      member = simulation.restartMember(member);
    }
    member.kill();

    LogWriter writer = simulation.waitForValue(simulation.client.openWriter(ONE_LOG.getFirst()));
    assertThat(writer.countClosedSegments(writer.getStartSequence())).isBetween(1, 4);
  }

  @Test
  @ExpectedToFail(
      value = "An entry lists up to 512 epochs with records, which no truncation removes",
      withExceptions = AssertionError.class)
  void entryOfATruncatedLogStaysSmallAfterManyTakeovers() {
    for (int count = 0; count < 400; count++) {
      LogWriter writer = simulation.waitForValue(simulation.client.openWriter("quiet"));
      simulation.waitForValue(writer.appendRecord(new byte[8]).thenCompose(writer::truncateLog));
      writer.close();
    }

    assertThat(simulation.cluster.listNodes().getFirst().getStore().listLogs())
        .allMatch(log -> log.getState().entry().length <= 2 * ReplicaLimit.HEAP_BYTES_PER_REPLICA);
  }

  @Test
  void refusedLogMakesIdleLogsFreeTheirQuota() {
    setQuota("ledger/");
    SimulatedMember member = startMember(LOG_NAMES);
    simulation.workload.payloadBytes = 50_000;
    simulation.appendToLogs(LOG_NAMES.subList(1, 20), TIMEOUT);
    assertThat(member.getGroup().getMetrics().snapshotCount()).isZero();

    for (int count = 0; count < 60; count++) {
      simulation.appendToLogs(ONE_LOG, TIMEOUT);
    }

    simulation.runMillis(5000);
    assertThat(simulation.getRange("ledger/1").startSequenceInclusive()).isPositive();
  }

  @Test
  void idleMemberFreesItsSpaceWithoutARefusal() {
    startMember(LOG_NAMES.subList(0, 2));
    simulation.appendToLogs(List.of("ledger/1"), TIMEOUT);
    simulation.workload.payloadBytes = 200_000;
    simulation.appendToLogs(ONE_LOG, TIMEOUT);

    simulation.runMillis(Duration.ofMinutes(11).toMillis());

    assertThat(simulation.getRange("ledger/0").startSequenceInclusive()).isPositive();
    assertThat(simulation.getRange("ledger/1").startSequenceInclusive()).isZero();
  }

  @Test
  void largerRecordsReachTheIntervalByTheirOwnSize() {
    simulation.configuration = builder -> builder.setSnapshotIntervalBytes(100_000);
    SimulatedMember member = simulation.startGroup(1, ONE_LOG).getFirst();
    for (int count = 0; count < 3000; count++) {
      simulation.waitForValue(simulation.workload.sendRequest(member, "ledger/0", true));
    }
    simulation.runMillis(100);
    simulation.workload.payloadBytes = 100_000;

    for (int count = 0; count < 4; count++) {
      long snapshotCount = member.getGroup().getMetrics().snapshotCount();
      simulation.appendToLogs(ONE_LOG, TIMEOUT);
      simulation.runMillis(100);
      assertThat(member.getGroup().getMetrics().snapshotCount()).isEqualTo(snapshotCount + 1);
    }
  }

  @Test
  void snapshotsContinueAtTheirLimitAfterInterruptedSaves() {
    simulation.snapshotPaddingBytes = 2 << 20;
    simulation.workload.payloadBytes = 600_000;
    simulation.cluster.setRetentionLimits(new RetentionLimits(Map.of("_snapshots/", 9L << 19), 0));
    startMember(ONE_LOG);
    appendAndWaitForTruncation();
    var interrupted = new Message(1000, new byte[simulation.snapshotPaddingBytes]);
    for (int saveCount = 0; saveCount < 2; saveCount++) {
      LogWriter writer =
          simulation.waitForValue(simulation.client.openWriter("_snapshots/ledger/ledger/0"));
      for (int index = 0; index < 7; index++) {
        var _ = writer.appendRecord(Chunk.encodeRecord(interrupted, index));
      }
      simulation.runMillis(1000);
      writer.close();
    }

    appendAndWaitForTruncation();
  }

  @Test
  void rateQuotaDelaysASaveWithoutFailingIt() {
    simulation.snapshotPaddingBytes = 2 << 20;
    simulation.cluster.setRetentionLimits(
        new RetentionLimits(Map.of(), 0, List.of(new Quota("_snapshots/", 0, 0, 64 << 10))));
    SimulatedMember member = startMember(LOG_NAMES.subList(0, 2));
    simulation.workload.payloadBytes = 600_000;
    for (int count = 0; count < 5; count++) {
      simulation.appendToLogs(LOG_NAMES.subList(0, 2), TIMEOUT);
    }

    simulation.runMillis(120_000);

    assertThat(member.getGroup().getMetrics().snapshotFailureCount()).isZero();
    assertThat(simulation.getRange("ledger/0").startSequenceInclusive()).isPositive();
  }

  @Test
  void refusedSavesDoNotBlockTheSnapshotsOfOtherLogs() {
    simulation.snapshotPaddingBytes = 1 << 20;
    String refusedPrefix = "_snapshots/ledger/ledger/1";
    setQuota(refusedPrefix);
    LogWriter filler = simulation.waitForValue(simulation.client.openWriter(refusedPrefix + "x"));
    appendUntilRefused(filler);
    simulation.startGroup(1, LOG_NAMES);
    simulation.workload.payloadBytes = 2000;
    simulation.appendToLogs(LOG_NAMES.subList(10, 16), TIMEOUT);
    simulation.runMillis(1000);

    simulation.appendToLogs(ONE_LOG, TIMEOUT);
    simulation.runMillis(30_000);

    assertThat(LOG_NAMES.subList(10, 16))
        .allMatch(logName -> simulation.getRange(logName).startSequenceInclusive() == 0);
    assertThat(simulation.getRange("ledger/0").startSequenceInclusive()).isPositive();
  }

  @Test
  void restartedMemberBecomesTheCoordinatorAtTheReplicaLimit() {
    limitReplicas();
    SimulatedMember member = simulation.startGroup(1, ONE_LOG).getFirst();
    createLogsUntilRefused("other/");

    member.kill();
    SimulatedMember restarted = simulation.restartMember(member);

    simulation.waitUntil(() -> restarted.listServedLogs().equals(ONE_LOG));
  }

  @Test
  void memberWithANewNameJoinsAtTheReplicaLimit() {
    limitReplicas();
    simulation.startGroup(1, ONE_LOG);
    createLogsUntilRefused("other/");

    SimulatedMember member = simulation.startMember("new", 1, ONE_LOG);

    simulation.waitUntil(member::hasJoined);
  }

  @Test
  void snapshotLogsLeaveReplicasForTakeoversAndHeartbeats() {
    limitReplicas();
    simulation.startGroup(1, ONE_LOG);
    createLogsUntilRefused("other/");
    assertThat(createLogsUntilRefused("_snapshots/other/")).isPositive();

    LogWriter writer = simulation.waitForValue(simulation.client.openWriter("other/0"));
    simulation.waitForValue(writer.appendRecord(new byte[8]));
    simulation.waitUntil(simulation.startMember("new", 1, ONE_LOG)::hasJoined);
  }

  @Test
  void heartbeatsContinueWhileSnapshotsAreRefusedByFullNodes() {
    simulation =
        new GroupSimulation(
            1, 1, 4, settings -> settings.withStore(StoreSettings.createDefault(64 << 20)));
    List<SimulatedMember> members = simulation.startGroup(2, LOG_NAMES);
    appendUntilRefused(simulation.waitForValue(simulation.client.openWriter("_snapshots/other/0")));

    members.getFirst().kill();

    simulation.waitUntil(() -> simulation.areServed(LOG_NAMES));
  }

  /** Starts the only member with the default snapshot interval, and waits until it serves. */
  private SimulatedMember startMember(List<String> logNames) {
    simulation.configuration = builder -> builder.setSnapshotIntervalBytes(2 << 20);
    return simulation.startGroup(1, logNames).getFirst();
  }

  private void appendAndWaitForTruncation() {
    long startSequence = simulation.getRange("ledger/0").startSequenceInclusive();
    for (int count = 0; count < 4; count++) {
      simulation.appendToLogs(ONE_LOG, TIMEOUT);
    }
    simulation.runMillis(20_000);
    assertThat(simulation.getRange("ledger/0").startSequenceInclusive())
        .isGreaterThan(startSequence);
  }

  private void appendUntilRefused(LogWriter writer) {
    for (int refusedMillis = 0; refusedMillis < 5000; simulation.runMillis(20)) {
      if (writer.isStorageFull()) {
        refusedMillis += 20;
      } else {
        writer.appendRecord(new byte[100_000], 0, 100_000, (_, _) -> {});
      }
    }
  }

  private void setQuota(String logPrefix) {
    simulation.cluster.setRetentionLimits(
        new RetentionLimits(Map.of(), 0, List.of(new Quota(logPrefix, 1, 0, 0))));
  }

  private void limitReplicas() {
    simulation =
        new GroupSimulation(1, 1, 4, settings -> settings.withMaxReplicaCount(MAX_REPLICA_COUNT));
  }

  /** Returns the number of new logs. It refuses twice, so that no tombstone remains. */
  private int createLogsUntilRefused(String prefix) {
    int logCount = 0;
    for (int refusalCount = 0; refusalCount < 2; ) {
      CompletableFuture<LogWriter> open = simulation.client.openWriter(prefix + logCount);
      simulation.waitUntil(open::isDone);
      if (open.state() == Future.State.SUCCESS) {
        open.resultNow().close();
        assertThat(++logCount).isLessThan(2 * MAX_REPLICA_COUNT);
      } else {
        refusalCount++;
        simulation.runMillis(60_000);
      }
    }
    return logCount;
  }
}
