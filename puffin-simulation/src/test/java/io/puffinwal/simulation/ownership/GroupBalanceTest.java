package io.puffinwal.simulation.ownership;

import static io.puffinwal.simulation.ownership.GroupSimulation.createLogNames;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ClosedException;
import io.puffinwal.ownership.GroupDescription;
import io.puffinwal.ownership.LogAssignment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.RepeatedTest;

/** Joins, planned handovers, and members with different lists of logs. */
class GroupBalanceTest extends GroupScenario {
  @RepeatedTest(SEED_COUNT)
  void membersThatStartTogetherOpenEachLogOnce() {
    simulation.startGroup(6, LOG_NAMES);

    assertThat(simulation.oracle.countOwnerships()).isEqualTo(LOG_NAMES.size());
    assertThat(listServedCounts()).containsOnly(4);
    for (String logName : LOG_NAMES) {
      LogAssignment assignment = simulation.router.getAssignment(logName);
      assertThat(assignment.standby().orElseThrow().zone())
          .isNotEqualTo(assignment.owner().orElseThrow().zone());
    }
    GroupDescription description = simulation.describeGroup();
    assertThat(description.logCount()).isEqualTo(24);
    assertThat(description.unservedLogCount()).isZero();
    assertThat(description.members()).hasSize(6).allMatch(member -> member.servedLogCount() == 4);
  }

  @RepeatedTest(SEED_COUNT)
  void joinMovesOnlyItsShareAndInterruptsNoRequest() {
    simulation.startGroup(3, LOG_NAMES);

    int takeoverCount =
        countTakeovers(
            () -> {
              simulation.startMember("fourth", 0, LOG_NAMES);
              simulation.waitUntilStable();
            });

    assertThat(takeoverCount).isEqualTo(6);
    assertThat(listServedCounts()).containsOnly(6);
    assertThat(simulation.workload.interruptedCount).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void rollingDeployPausesEachLogForAtMostFiftyMilliseconds() {
    List<String> logNames = createLogNames(0, 120);
    List<SimulatedMember> members = simulation.startGroup(3, logNames);
    simulation.workload.start(Duration.ofMillis(3));
    simulation.oracle.pauses.clear();

    for (SimulatedMember member : members) {
      member.leave();
      assertThat(simulation.measureUntil(() -> !member.process.isAlive()))
          .isLessThan(Duration.ofSeconds(2));
      simulation.restartMember(member);
      simulation.runMillis(5000);
    }

    assertThat(simulation.oracle.pauses)
        .hasSizeGreaterThan(200)
        .allMatch(pause -> pause.toMillis() < 50);
    assertThat(simulation.workload.interruptedCount).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void successorServesAReleasedLogWithoutTheCoordinator() {
    simulation.startGroup(6, LOG_NAMES);
    SimulatedMember coordinator = simulation.getCoordinator();
    SimulatedMember owner = getOrdinaryMember();
    List<String> logNames = owner.listServedLogs();

    owner.leave();
    Supplier<Optional<String>> findReleasedLog =
        () ->
            logNames.stream()
                .filter(logName -> !simulation.getOwnerName(logName).equals(coordinator.name))
                .filter(logName -> isRoutedAwayByAll(logName, owner))
                .findFirst();
    simulation.waitUntil(() -> findReleasedLog.get().isPresent());
    coordinator.process.pause();

    String logName = findReleasedLog.get().orElseThrow();
    SimulatedMember successor = simulation.getMember(simulation.getOwnerName(logName));
    assertThat(simulation.measureUntil(() -> successor.listServedLogs().contains(logName)))
        .isLessThan(Duration.ofMillis(50));
    assertThat(simulation.router.getAssignment(logName).owner().orElseThrow().name())
        .as("the owner in the coordinator's last table")
        .isEqualTo(owner.name);
    coordinator.process.resume();
  }

  /** Returns true once all members and the router know that {@code owner} releases the log. */
  private boolean isRoutedAwayByAll(String logName, SimulatedMember owner) {
    return !simulation.getOwnerName(logName).equals(owner.name)
        && simulation.listMembers().stream()
            .map(member -> member.getGroup().findOwner(logName).orElseThrow().name())
            .noneMatch(owner.name::equals);
  }

  @RepeatedTest(SEED_COUNT)
  void membersThatAllLeaveReleaseEverythingAndTheNextStartAtOnce() {
    List<SimulatedMember> members = simulation.startGroup(4, LOG_NAMES);

    List<CompletableFuture<Throwable>> ends =
        members.stream().map(member -> member.getGroup().leaveGroup()).toList();

    assertThat(simulation.measureUntil(() -> ends.stream().allMatch(CompletableFuture::isDone)))
        .isLessThan(Duration.ofSeconds(5));
    assertThat(ends).allMatch(end -> end.join() instanceof ClosedException);
    simulation.runMillis(100);
    assertThat(members)
        .allMatch(member -> member.openStateCount == 0)
        .allMatch(member -> member.client.getMetrics().activeWriterCount() == 0);
    assertThat(simulation.waitForValue(simulation.client.listLogs("_groups/ledger/members/")))
        .isEmpty();
    assertThat(simulation.describeGroup().coordinatorName()).isEmpty();
    assertThat(simulation.workload.interruptedCount).isZero();
    members.forEach(SimulatedMember::kill);
    simulation.restartMember(members.getFirst());
    assertThat(measureUntilServed()).isLessThan(Duration.ofSeconds(3));
  }

  @RepeatedTest(SEED_COUNT)
  void leavingMemberWithoutAClusterStopsAfterItsTimeout() {
    SimulatedMember member = simulation.startGroup(3, LOG_NAMES).getFirst();
    Runnable reconnect = member.disconnect();

    member.leave();

    assertThat(simulation.measureUntil(() -> !member.process.isAlive()))
        .isBetween(Duration.ofSeconds(20), Duration.ofSeconds(31));
    assertThat(member.openStateCount).isZero();
    reconnect.run();
  }

  @RepeatedTest(SEED_COUNT)
  void closingTheClientStopsItsMember() {
    SimulatedMember member = simulation.startGroup(3, LOG_NAMES).getFirst();

    member.client.close();

    assertThat(simulation.waitForValue(member.getGroup().waitForTermination()))
        .isInstanceOf(ClosedException.class);
    assertThat(member.openStateCount).isZero();
    member.kill();
  }

  /** With this many logs, several slots hold logs that no single member lists. */
  @RepeatedTest(1)
  void everyLogIsServedByAMemberThatListsIt() {
    simulation.configuration = builder -> builder.setStandbysEnabled(false);
    simulation.startMember("first", 0, createLogNames(0, 400));
    simulation.startMember("second", 1, createLogNames(350, 750));
    simulation.startMember("empty", 2, List.of());
    simulation.waitUntilStable();
    assertThat(simulation.describeGroup().logCount()).isEqualTo(750);

    simulation.startMember("all", 2, createLogNames(0, 750));
    simulation.waitUntilStable();
    simulation.getCoordinator().kill();
  }

  @RepeatedTest(SEED_COUNT)
  void deployAddsAndRemovesLogs() {
    List<SimulatedMember> members = simulation.startGroup(3, LOG_NAMES);

    for (SimulatedMember member : members) {
      simulation.startMember("new-" + member.name, member.getZoneIndex(), createLogNames(6, 36));
      simulation.waitUntilStable();
      member.leave();
      simulation.waitUntilStable();
    }

    assertThat(simulation.describeGroup().logCount()).isEqualTo(30);
    assertThat(listServedCounts()).containsOnly(10);
    assertThat(simulation.workload.interruptedCount).isZero();
  }
}
