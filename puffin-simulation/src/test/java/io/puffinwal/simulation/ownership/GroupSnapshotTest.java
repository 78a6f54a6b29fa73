package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogWriter;
import io.puffinwal.ownership.GroupFailure;
import io.puffinwal.simulation.ownership.CheckedState.StateMethod;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Snapshots, and the bounds on what a group stores. */
class GroupSnapshotTest extends GroupScenario {
  private static final String LOG_NAME = "ledger/0";

  @RepeatedTest(SEED_COUNT)
  void snapshotLargerThanARecordRestoresTheState() {
    simulation.snapshotPaddingBytes = 3 << 20;
    SimulatedMember first = simulation.startGroup(1, List.of(LOG_NAME)).getFirst();
    simulation.waitUntil(() -> first.getGroup().getMetrics().snapshotCount() == 1);
    simulation.runMillis(3000);
    assertThat(simulation.getRange(LOG_NAME).startSequenceInclusive()).isPositive();

    first.kill();
    SimulatedMember second = simulation.restartMember(first);
    simulation.waitUntilStable();

    assertThat(second.loadedSnapshotCount).isEqualTo(1);
    assertThat(second.getGroup().getMetrics().snapshotCount()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void failingSnapshotsStopTheTruncationButNotTheLog() {
    SimulatedMember member = simulation.startMember("only", 0, List.of(LOG_NAME));
    member.isFailing = (callback, _) -> callback == StateMethod.WRITE_SNAPSHOT;
    simulation.runMillis(20_000);

    assertThat(simulation.oracle.countOwnerships()).isEqualTo(1);
    assertThat(member.getGroup().getMetrics().snapshotFailureCount()).isBetween(2L, 5L);
    assertThat(simulation.getRange(LOG_NAME).startSequenceInclusive()).isZero();
    simulation.workload.stop();
    member.isFailing = (_, _) -> false;
    simulation.runMillis(10_000);
    assertThat(simulation.getRange(LOG_NAME).startSequenceInclusive()).isPositive();
  }

  @RepeatedTest(SEED_COUNT)
  void fullNodesAcceptTheSnapshotThatLetsTheGroupTruncate() {
    SimulatedMember member = simulation.startMember("only", 0, List.of(LOG_NAME));
    member.isFailing = (callback, _) -> callback == StateMethod.WRITE_SNAPSHOT;
    simulation.runMillis(10_000);
    simulation.fillNodes(simulation.cluster.listNodes(), 1000);

    member.isFailing = (_, _) -> false;
    simulation.runMillis(10_000);

    assertThat(simulation.getRange(LOG_NAME).startSequenceInclusive()).isPositive();
    simulation.expandNodes();
  }

  @RepeatedTest(SEED_COUNT)
  void logKeepsServingIfItsSnapshotExceedsTheHeap() {
    SimulatedMember member = simulation.startMember("only", 0, List.of(LOG_NAME));
    member.isFailing =
        (callback, _) -> {
          if (callback == StateMethod.WRITE_SNAPSHOT) {
            throw new OutOfMemoryError("Injected failure");
          }
          return false;
        };

    simulation.runMillis(20_000);

    assertThat(simulation.oracle.countOwnerships()).isOne();
    assertThat(member.getGroup().getMetrics().snapshotFailureCount()).isOne();
    assertThat(member.getGroup().listRecentFailures())
        .singleElement()
        .matches(failure -> failure.operation() == GroupFailure.Operation.SNAPSHOT)
        .matches(failure -> failure.logName().equals(LOG_NAME))
        .matches(failure -> failure.cause() instanceof OutOfMemoryError);
    assertThat(member.listServedLogs()).containsExactly(LOG_NAME);
    member.isFailing = (_, _) -> false;
  }

  @RepeatedTest(SEED_COUNT)
  void logThatIsTruncatedBeyondItsSnapshotIsNotServed() {
    LogWriter writer = simulation.waitForValue(simulation.client.openWriter(LOG_NAME));
    simulation.waitForValue(writer.appendRecord(new byte[8]));
    simulation.waitForValue(writer.truncateLog(1));

    SimulatedMember member = simulation.startMember("first", 0, List.of(LOG_NAME));
    simulation.runMillis(10_000);

    assertThat(simulation.oracle.countOwnerships()).isZero();
    assertThat(member.getGroup().getMetrics().unservedLogCount()).isEqualTo(1);
    member.kill();
    simulation.startMember("second", 0, List.of("ledger/1"));
  }

  @RepeatedTest(SEED_COUNT)
  void standbyFollowsThroughSnapshotsWithoutLoadingThem() {
    List<SimulatedMember> members = simulation.startGroup(2, List.of(LOG_NAME));

    simulation.runMillis(20_000);

    assertThat(simulation.getRange(LOG_NAME).startSequenceInclusive()).isGreaterThan(200);
    assertThat(members).allMatch(member -> member.loadedSnapshotCount == 0);
  }

  @RepeatedTest(SEED_COUNT)
  void consumerReceivesOnlyTheApplicationsRecords() {
    LogConsumer consumer =
        simulation.waitForValue(simulation.client.openConsumer("feed", "ledger"));
    simulation.startGroup(2, List.of(LOG_NAME));
    simulation.runMillis(5000);

    List<LogPage> pages = simulation.waitForValue(consumer.pollPages(Duration.ZERO));

    assertThat(simulation.getRange(LOG_NAME).startSequenceInclusive()).isPositive();
    assertThat(pages)
        .isNotEmpty()
        .allMatch(page -> page.logName().equals(LOG_NAME))
        .flatMap(LogPage::records)
        .allMatch(record -> record.payload().length == simulation.workload.payloadBytes);
  }

  @RepeatedTest(1)
  void nothingThatTheGroupStoresGrowsWithoutALimit() {
    simulation.workload.start(Duration.ofMillis(100));
    simulation.startGroup(2, GroupSimulation.createLogNames(0, 2));
    for (int round = 0; round < 10; round++) {
      SimulatedMember member = simulation.startMember("temporary" + round, 2, List.of(LOG_NAME));
      simulation.runMillis(round * 500L);
      member.kill();
    }
    simulation.runMillis(Duration.ofMinutes(12).toMillis());

    assertThat(simulation.waitForValue(simulation.client.listLogs("_groups/ledger/members/")))
        .hasSize(2);
    for (String logName : simulation.waitForValue(simulation.client.listLogs(""))) {
      LogRange range = simulation.getRange(logName);
      assertThat(range.endSequenceExclusive() - range.startSequenceInclusive())
          .as(logName)
          .isLessThan(logName.matches(".*/(members/.*|assignments)") ? 2000 : 100);
    }
  }
}
