package io.puffinwal.simulation.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.QueueFullException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.GroupDescription;
import io.puffinwal.ownership.Snapshot;
import io.puffinwal.ownership.SnapshotStore;
import io.puffinwal.simulation.ownership.CheckedState.StateMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** Application code that throws or blocks. */
class GroupCallbackTest extends GroupScenario {
  private static final String LOG_NAME = "ledger/0";

  @RepeatedTest(SEED_COUNT)
  void stateThatThrowsIsDiscardedAndOnlyItsLogMoves() {
    SimulatedMember member = simulation.startGroup(3, LOG_NAMES).getFirst();
    simulation.workload.stop();
    simulation.runMillis(100);
    List<String> servedLogs = member.listServedLogs();
    String logName = servedLogs.getFirst();
    member.isFailing =
        (callback, log) -> callback == StateMethod.APPLY_RECORD && log.equals(logName);

    CompletableFuture<Long> append = simulation.workload.sendRequest(member, logName, true);
    simulation.runMillis(500);

    assertThat(append.exceptionNow()).isInstanceOf(OutcomeUnknownException.class);
    assertThat(simulation.areServed(LOG_NAMES)).isTrue();
    assertThat(member.listServedLogs()).isEqualTo(servedLogs.subList(1, servedLogs.size()));
    assertThat(member.getGroup().getMetrics().failureCount()).isPositive();
    member.isFailing = (_, _) -> false;
  }

  /** With this many logs, some share a slot. */
  @RepeatedTest(1)
  void logsThatFailEverywhereAreReportedAndDisturbNoOther() {
    List<String> logNames = GroupSimulation.createLogNames(0, 600);
    List<String> brokenLogs = logNames.subList(0, 200);
    List<String> intactLogs = logNames.subList(200, 600);
    simulation.configuration = builder -> builder.setStandbysEnabled(false);
    for (int index = 0; index < 3; index++) {
      simulation.startMember("member" + index, index, logNames).isFailing =
          (callback, log) -> callback == StateMethod.START_SERVING && brokenLogs.contains(log);
    }

    simulation.runMillis(40_000);

    assertThat(simulation.areServed(intactLogs)).isTrue();
    assertThat(intactLogs)
        .allMatch(log -> simulation.oracle.getHistory(log).getOwnershipCount() <= 2);
    assertThat(brokenLogs)
        .allMatch(log -> simulation.oracle.getHistory(log).getOwnershipCount() < 12);
    GroupDescription description = simulation.describeGroup();
    assertThat(description.unservedLogCount()).isEqualTo(200);
    simulation.listMembers().forEach(member -> member.isFailing = (_, _) -> false);
  }

  @RepeatedTest(SEED_COUNT)
  void memberThatCannotServeIsOfferedLogsEverMoreRarely() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember broken = simulation.startMember("broken", 0, LOG_NAMES);
    broken.isFailing = (callback, _) -> callback == StateMethod.START_SERVING;

    simulation.runMillis(100_000);
    int takeoverCount = countTakeovers(() -> simulation.runMillis(60_000));

    assertThat(takeoverCount).isLessThanOrEqualTo(12);
    assertThat(measureUntilServed()).isLessThan(Duration.ofSeconds(1));
    broken.kill();
  }

  @RepeatedTest(SEED_COUNT)
  void blockedCallbackLosesItsLogAndItsRequestsFail() {
    SimulatedMember member = simulation.startGroup(3, LOG_NAMES).getFirst();
    simulation.workload.stop();
    simulation.runMillis(5000);
    List<String> servedLogs = member.listServedLogs();
    String logName = servedLogs.getFirst();

    member.blockCallbacks(1);
    List<CompletableFuture<Long>> requests =
        IntStream.rangeClosed(0, 4096)
            .mapToObj(_ -> simulation.workload.sendRequest(member, logName, true))
            .toList();
    simulation.runMillis(5500);

    assertThat(requests.getFirst().exceptionNow()).isInstanceOf(UnavailableException.class);
    assertThat(requests.getLast().exceptionNow()).isInstanceOf(QueueFullException.class);
    assertThat(simulation.areServed(LOG_NAMES)).isTrue();
    assertThat(member.listServedLogs()).isEqualTo(servedLogs.subList(1, servedLogs.size()));
    member.unblockCallbacks();
  }

  @RepeatedTest(SEED_COUNT)
  void blockedCallbacksDoNotHoldUpAHandover() {
    SimulatedMember member = simulation.startGroup(3, LOG_NAMES).getFirst();

    member.blockCallbacks(Integer.MAX_VALUE);
    member.leave();
    simulation.runMillis(3000);

    assertThat(simulation.listMembers())
        .filteredOn(other -> other != member)
        .flatMap(SimulatedMember::listServedLogs)
        .containsExactlyInAnyOrderElementsOf(LOG_NAMES);
    member.unblockCallbacks();
  }

  @RepeatedTest(SEED_COUNT)
  void exceptionOfARequestFailsOnlyThatRequest() {
    SimulatedMember member = simulation.startGroup(3, LOG_NAMES).getFirst();
    String logName = member.listServedLogs().getFirst();

    CompletableFuture<Long> throwing =
        member.getGroup().readState(logName, state -> Math.divideExact(state.readEndSequence(), 0));
    CompletableFuture<Void> blocking =
        member
            .getGroup()
            .submitRequest(
                logName,
                (_, log) -> CompletableFuture.completedFuture(log.verifyOwnership().join()));

    assertThat(countTakeovers(() -> simulation.runMillis(2000))).isZero();
    assertThat(throwing.exceptionNow()).isInstanceOf(ArithmeticException.class);
    assertThat(blocking.exceptionNow()).hasMessageContaining("could deadlock");
  }

  @RepeatedTest(1)
  void callbackThatReturnsAfterItsTimeoutLeavesTheNewStateServing() {
    SimulatedMember member = startSingleLog(3);
    AtomicInteger callCount = new AtomicInteger();
    member.onCallback =
        (callback, _) -> {
          if (callback == StateMethod.APPLY_RECORD && callCount.incrementAndGet() == 1) {
            BlockableTask.blockCurrentTask(Duration.ofSeconds(15));
          }
        };

    causeTakeover(member);
    simulation.runMillis(20_000);

    assertThat(member.getGroup().getMetrics().failureCount()).isEqualTo(1);
    assertThat(member.listServedLogs()).containsExactly(LOG_NAME);
  }

  @RepeatedTest(1)
  void replayMayTakeLongerThanTheCallbackTimeout() {
    SimulatedMember member = startSingleLog(8);
    delayCallbacks(member, StateMethod.APPLY_RECORD, Duration.ofSeconds(1));

    causeTakeover(member);
    simulation.runMillis(30_000);

    assertThat(member.getGroup().getMetrics().failureCount()).isZero();
    assertThat(member.listServedLogs()).containsExactly(LOG_NAME);
  }

  @RepeatedTest(1)
  void slowSnapshotLoadDoesNotCountAsAFailedRead() {
    simulation.configuration =
        builder ->
            builder.setSnapshotStore(
                new SnapshotStore() {
                  @Override
                  public CompletableFuture<Void> saveSnapshot(String logName, Snapshot snapshot) {
                    return new CompletableFuture<>();
                  }

                  @Override
                  public CompletableFuture<Optional<Snapshot>> loadSnapshot(String logName) {
                    var result = new CompletableFuture<Optional<Snapshot>>();
                    simulation.scheduler.schedule(
                        Duration.ofSeconds(8).toNanos(), () -> result.complete(Optional.empty()));
                    return result;
                  }
                });
    SimulatedMember member = startSingleLog(3);
    delayCallbacks(member, StateMethod.CREATE_STATE, Duration.ofSeconds(3));

    causeTakeover(member);
    simulation.runMillis(15_000);

    assertThat(member.getGroup().getMetrics().failureCount()).isZero();
    assertThat(member.listServedLogs()).containsExactly(LOG_NAME);
  }

  @RepeatedTest(1)
  void errorOfASnapshotKeepsTheState() {
    SimulatedMember member = startSingleLog(0);
    member.onCallback =
        (callback, _) -> {
          if (callback == StateMethod.WRITE_SNAPSHOT) {
            throw new StackOverflowError("Injected failure");
          }
        };

    appendRecords(40);

    assertThat(member.getGroup().getMetrics().snapshotFailureCount()).isPositive();
    assertThat(member.getGroup().getMetrics().failureCount()).isZero();
  }

  @RepeatedTest(1)
  void snapshotThatExceedsTheCallbackTimeoutIsNotRepeatedByTheNextState() {
    SimulatedMember member = startSingleLog(0);
    delayCallbacks(member, StateMethod.WRITE_SNAPSHOT, Duration.ofSeconds(6));

    appendRecords(100);

    assertThat(member.getGroup().getMetrics().failureCount()).isEqualTo(1);
    assertThat(member.getGroup().getMetrics().snapshotFailureCount()).isEqualTo(1);
    member.onCallback = (_, _) -> {};
    simulation.waitUntil(() -> member.getGroup().getMetrics().snapshotCount() > 0);
  }

  @RepeatedTest(1)
  void logWhoseCallbacksNeverReturnBlocksFewThreadsAndIsStillRetried() {
    SimulatedMember member = startSingleLog(1);
    AtomicInteger blockedCount = new AtomicInteger();
    member.onCallback =
        (callback, _) -> {
          if (callback == StateMethod.CREATE_STATE) {
            blockedCount.incrementAndGet();
            BlockableTask.blockCurrentTask(Duration.ofDays(1));
          }
        };

    causeTakeover(member);
    simulation.runMillis(200_000);

    assertThat(blockedCount).hasValueBetween(2, 4);
    member.onCallback = (_, _) -> {};
  }

  @RepeatedTest(1)
  void takeoversCreateFewStatesAtOnce() {
    simulation.configuration = builder -> builder.setStandbysEnabled(false);
    SimulatedMember member = simulation.startMember("member0", 0, LOG_NAMES);
    member.hasBlockableCallbacks = true;
    AtomicInteger runningCount = new AtomicInteger();
    List<Integer> runningCounts = new ArrayList<>();
    member.onCallback =
        (callback, _) -> {
          if (callback == StateMethod.CREATE_STATE) {
            runningCounts.add(runningCount.incrementAndGet());
            BlockableTask.blockCurrentTask(Duration.ofSeconds(3));
            runningCount.decrementAndGet();
          }
        };

    simulation.waitUntilStable();

    assertThat(runningCounts).hasSize(LOG_NAMES.size()).allMatch(count -> count <= 8);
  }

  @RepeatedTest(1)
  void handlerFuturesThatNeverCompleteDoNotKeepTheLogFromAnswering() {
    SimulatedMember member = startSingleLog(0);
    List<CompletableFuture<Long>> responses =
        IntStream.range(0, 4096)
            .mapToObj(
                _ ->
                    member
                        .getGroup()
                        .submitRequest(LOG_NAME, (_, _) -> new CompletableFuture<Long>()))
            .toList();

    appendRecords(1);

    assertThat(responses.getFirst().exceptionNow()).isInstanceOf(UnavailableException.class);
    assertThat(member.getGroup().getMetrics().failureCount()).isZero();
  }

  @RepeatedTest(1)
  void readsThatTimeOutInAnOutageDoNotExpirePendingAppends() {
    SimulatedMember member = startSingleLog(0);
    Runnable reconnect = member.disconnect();
    List<CompletableFuture<Long>> responses =
        IntStream.range(0, 3000)
            .mapToObj(_ -> simulation.workload.sendRequest(member, LOG_NAME, true))
            .toList();

    for (int second = 0; second < 60; second++) {
      var _ = member.getGroup().submitRequest(LOG_NAME, (_, _) -> completedFuture(0L));
      simulation.runMillis(1000);
    }

    assertThat(responses).noneMatch(CompletableFuture::isDone);
    reconnect.run();
  }

  @RepeatedTest(1)
  void requestsAtTheLimitStayPendingDuringAnOutage() {
    SimulatedMember member = startSingleLog(0);
    Runnable reconnect = member.disconnect();
    List<CompletableFuture<Long>> responses =
        IntStream.range(0, 4000)
            .mapToObj(_ -> simulation.workload.sendRequest(member, LOG_NAME, true))
            .toList();

    simulation.runMillis(20_000);

    assertThat(responses).noneMatch(CompletableFuture::isDone);
    reconnect.run();
  }

  /** With this many logs, some share a slot, and their failures leave that slot empty. */
  @RepeatedTest(1)
  void slotsWhoseLogsHaveFailedDoNotHoldUpAHandover() {
    List<String> logNames = GroupSimulation.createLogNames(0, 1000);
    simulation.configuration = builder -> builder.setStandbysEnabled(false);
    SimulatedMember member = simulation.startGroup(2, logNames).getFirst();
    List<String> failedNames = member.listServedLogs();
    member.isFailing = (callback, _) -> callback == StateMethod.APPLY_RECORD;
    for (String logName : failedNames) {
      var _ = simulation.workload.sendRequest(member, logName, true);
    }
    simulation.waitUntil(() -> member.getGroup().getMetrics().failureCount() >= failedNames.size());
    member.isFailing = (_, _) -> false;
    simulation.waitUntil(() -> member.listServedLogs().size() > 100);
    simulation.waitUntilStable();

    member.leave();
    simulation.waitUntil(() -> !member.process.isAlive());

    assertThat(simulation.describeGroup().members()).hasSize(1);
  }

  /** Returns the only member of a group with one idle log, to which it has appended requests. */
  private SimulatedMember startSingleLog(int requestCount) {
    simulation.workload.stop();
    simulation.workload.payloadBytes = requestCount == 0 ? 100 : 12;
    SimulatedMember member = simulation.startGroup(1, List.of(LOG_NAME)).getFirst();
    member.hasBlockableCallbacks = true;
    appendRecords(requestCount);
    return member;
  }

  private void appendRecords(int requestCount) {
    for (int count = 0; count < requestCount; count++) {
      simulation.appendToLogs(List.of(LOG_NAME), Duration.ofSeconds(20));
    }
  }

  /** Fences {@code owner}, which notices that at a request and creates a new state. */
  private void causeTakeover(SimulatedMember owner) {
    simulation.waitForValue(simulation.client.openWriter(LOG_NAME)).close();
    var _ = simulation.workload.sendRequest(owner, LOG_NAME, false);
  }

  private static void delayCallbacks(SimulatedMember member, StateMethod method, Duration delay) {
    member.onCallback =
        (callback, _) -> {
          if (callback == method) {
            BlockableTask.blockCurrentTask(delay);
          }
        };
  }
}
