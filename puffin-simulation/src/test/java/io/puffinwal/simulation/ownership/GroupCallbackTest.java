package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.QueueFullException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.GroupDescription;
import io.puffinwal.simulation.ownership.CheckedState.StateMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** Application code that throws or blocks. */
class GroupCallbackTest extends GroupScenario {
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
}
