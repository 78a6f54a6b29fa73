package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.server.quota.Quota;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.ownership.CheckedState.StateMethod;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
  void snapshotsContinueAtTheirLimitAfterKillsDuringSaves() {
    simulation.snapshotPaddingBytes = 2 << 20;
    simulation.workload.payloadBytes = 600_000;
    simulation.cluster.setRetentionLimits(new RetentionLimits(Map.of("_snapshots/", 9L << 19), 0));
    SimulatedMember member = startMember(ONE_LOG);
    for (int killCount = 0; killCount < 6; killCount++) {
      SimulatedMember victim = member;
      long delayNanos = Duration.ofMillis(12 + 4 * killCount).toNanos();
      victim.isFailing =
          (callback, _) -> {
            if (callback == StateMethod.WRITE_SNAPSHOT) {
              simulation.scheduler.schedule(delayNanos, victim::kill);
            }
            return false;
          };
      while (victim.process.isAlive()) {
        for (String logName : victim.listServedLogs()) {
          var _ = simulation.workload.sendRequest(victim, logName, true);
        }
        simulation.runMillis(200);
      }
      member = simulation.restartMember(victim);
    }

    for (int count = 0; count < 10; count++) {
      simulation.appendToLogs(ONE_LOG, TIMEOUT);
    }
    long endSequence = simulation.getRange("ledger/0").endSequenceExclusive();
    for (int count = 0; count < 10; count++) {
      simulation.appendToLogs(ONE_LOG, TIMEOUT);
    }
    simulation.runMillis(20_000);

    assertThat(simulation.getRange("ledger/0").startSequenceInclusive()).isGreaterThan(endSequence);
  }

  @Test
  void refusedSavesDoNotBlockTheSnapshotsOfOtherLogs() {
    simulation.snapshotPaddingBytes = 1 << 20;
    simulation.cluster.setRetentionLimits(
        new RetentionLimits(
            Map.of(), 0, List.of(new Quota("_snapshots/ledger/ledger/1", 0, 1, 0))));
    simulation.startGroup(1, LOG_NAMES);
    simulation.workload.payloadBytes = 2000;
    simulation.appendToLogs(LOG_NAMES.subList(10, 16), TIMEOUT);
    simulation.runMillis(1000);

    simulation.appendToLogs(ONE_LOG, TIMEOUT);
    simulation.runMillis(30_000);

    assertThat(simulation.getRange("ledger/10").startSequenceInclusive()).isZero();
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
    LogWriter writer = simulation.waitForValue(simulation.client.openWriter("_snapshots/other/0"));
    for (int refusedMillis = 0; refusedMillis < 5000; simulation.runMillis(20)) {
      if (writer.isStorageFull()) {
        refusedMillis += 20;
      } else {
        writer.appendRecord(new byte[100_000], 0, 100_000, (_, _) -> {});
      }
    }

    members.getFirst().kill();

    simulation.waitUntil(() -> simulation.areServed(LOG_NAMES));
  }

  /** Starts the only member with the default snapshot interval, and waits until it serves. */
  private SimulatedMember startMember(List<String> logNames) {
    simulation.configuration = builder -> builder.setSnapshotIntervalBytes(2 << 20);
    return simulation.startGroup(1, logNames).getFirst();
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
