package io.puffinwal.simulation.ownership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.ownership.NotOwnerException;
import io.puffinwal.protocol.message.QuorumLogRequest;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Members, coordinators and zones that fail, and outages that must move nothing. */
class GroupFailoverTest extends GroupScenario {
  @RepeatedTest(SEED_COUNT)
  void standbysServeTheLogsOfAKilledMemberWithinTwoSeconds() {
    simulation.startGroup(6, LOG_NAMES);
    SimulatedMember victim = getOrdinaryMember();
    List<String> lostLogs = victim.listServedLogs();
    List<String> standbyNames =
        lostLogs.stream()
            .map(log -> simulation.router.getAssignment(log).standby().orElseThrow().name())
            .toList();

    victim.kill();

    Duration detection =
        simulation.measureUntil(
            () -> lostLogs.stream().map(simulation::getOwnerName).toList().equals(standbyNames));
    assertThat(detection.plus(measureUntilServed())).isLessThan(Duration.ofSeconds(2));
  }

  @RepeatedTest(SEED_COUNT)
  void logsOfAKilledCoordinatorServeWithinTwoSeconds() {
    simulation.startGroup(6, LOG_NAMES);

    simulation.getCoordinator().kill();

    assertThat(measureUntilServed()).isLessThan(Duration.ofSeconds(2));
  }

  @RepeatedTest(SEED_COUNT)
  void logsOfTheCoordinatorsZoneServeWithinThreeSecondsOfItsLoss() {
    simulation.startGroup(6, LOG_NAMES);
    int zoneIndex = simulation.getCoordinator().getZoneIndex();
    List<SimulatedMember> victims =
        simulation.listMembers().stream()
            .filter(member -> member.getZoneIndex() == zoneIndex)
            .toList();
    SimulatedNode node = simulation.cluster.listNodes().get(zoneIndex);

    int takeoverCount =
        countTakeovers(
            () -> {
              node.getProcess().pause();
              victims.forEach(member -> member.process.pause());
              assertThat(measureUntilServed()).isLessThan(Duration.ofSeconds(3));
            });

    // A rebalancing may have started.
    assertThat(takeoverCount).isBetween(8, 12);
    assertThat(simulation.describeGroup().members()).hasSize(4);
    simulation.runMillis(20_000);
    node.getProcess().resume();
    victims.forEach(member -> member.process.resume());
  }

  @RepeatedTest(1)
  void newStandbysReadAtALimitedRate() {
    simulation.configuration = builder -> builder.setSnapshotIntervalBytes(64 << 20);
    simulation.startGroup(3, LOG_NAMES);
    appendTwoMegabytesPerLog();
    SimulatedMember victim = getOrdinaryMember();
    String logName = victim.listServedLogs().getFirst();

    victim.kill();
    simulation.waitUntil(() -> simulation.router.getAssignment(logName).standby().isEmpty());
    simulation.waitUntil(() -> simulation.router.getAssignment(logName).standby().isPresent());
    Duration buildDuration =
        simulation.measureUntil(
            () ->
                simulation.listMembers().stream()
                    .allMatch(member -> member.openStateCount == LOG_NAMES.size()));

    // Each survivor needs about eight standbys of 2 MB, and starts four of them at once.
    assertThat(buildDuration).isBetween(Duration.ofMillis(450), Duration.ofSeconds(2));
  }

  @RepeatedTest(1)
  void standbysOfAResumedMemberCatchUpAtALimitedRate() {
    simulation.configuration = builder -> builder.setSnapshotIntervalBytes(64 << 20);
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember victim = getOrdinaryMember();
    victim.process.pause();
    simulation.runMillis(10_000);
    appendTwoMegabytesPerLog();
    // On real machines, the table with its eviction waits behind the standbys' reads.
    Runnable heal = dropReads(victim, logName -> logName.endsWith("/assignments"));
    long initialBytes = victim.appliedBytes;

    victim.process.resume();
    simulation.waitUntil(() -> victim.appliedBytes > initialBytes + 1_000_000);

    // It has about eight standbys, and starts four of them at once.
    assertThat(simulation.measureUntil(() -> victim.appliedBytes > initialBytes + 12_000_000))
        .isBetween(Duration.ofMillis(450), Duration.ofSeconds(2));
    heal.run();
  }

  @RepeatedTest(1)
  void rebalancingReadsAtALimitedRate() {
    simulation.configuration =
        builder -> builder.setSnapshotIntervalBytes(64 << 20).setStandbysEnabled(false);
    simulation.startGroup(1, LOG_NAMES);
    appendTwoMegabytesPerLog();

    SimulatedMember joiner = simulation.startMember("joiner", 1, LOG_NAMES);
    simulation.waitUntil(() -> joiner.appliedBytes > 0);

    // It receives twelve logs of 2 MB, four at a time.
    assertThat(simulation.measureUntil(() -> joiner.listServedLogs().size() == 12))
        .isBetween(Duration.ofMillis(1400), Duration.ofSeconds(3));
  }

  @RepeatedTest(SEED_COUNT)
  void snapshotsThatAPauseHasInterruptedAreNoFailures() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember victim = getOrdinaryMember();
    boolean[] isSaving = {false};
    victim.onCallback =
        (callback, _) -> isSaving[0] |= callback == CheckedState.StateMethod.WRITE_SNAPSHOT;
    simulation.waitUntil(() -> isSaving[0]);
    simulation.runMillis(2);

    victim.process.pause();
    simulation.runMillis(20_000);
    victim.process.resume();
    simulation.runMillis(15_000);

    assertThat(victim.getGroup().listRecentFailures()).isEmpty();
  }

  private void appendTwoMegabytesPerLog() {
    simulation.workload.stop();
    simulation.workload.payloadBytes = 100_000;
    for (String logName : LOG_NAMES) {
      SimulatedMember owner = simulation.getMember(simulation.getOwnerName(logName));
      long endSequence = simulation.getRange(logName).endSequenceExclusive() + 20;
      while (simulation.waitForValue(simulation.workload.sendRequest(owner, logName, true))
          < endSequence) {}
    }
    simulation.workload.payloadBytes = 100;
  }

  @RepeatedTest(SEED_COUNT)
  void memberThatCannotReadTheTableLosesItsLogs() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember victim = getOrdinaryMember();

    checkFailoverWithoutReads(victim, _ -> true);
  }

  @RepeatedTest(SEED_COUNT)
  void coordinatorThatCannotReadTheTableLosesItsLogs() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember victim = simulation.getCoordinator();

    checkFailoverWithoutReads(victim, logName -> logName.endsWith("/assignments"));
  }

  @RepeatedTest(SEED_COUNT)
  void memberThatCannotReadALogLosesIt() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember victim = getOrdinaryMember();

    checkFailoverWithoutReads(victim, logName -> !logName.startsWith("_groups/"));
  }

  /** Kills another member, while {@code victim} receives no record of the selected logs. */
  private void checkFailoverWithoutReads(SimulatedMember victim, Predicate<String> isUnreadable) {
    SimulatedMember coordinator = simulation.getCoordinator();
    SimulatedMember killed =
        simulation.listMembers().stream()
            .filter(member -> member != victim && member != coordinator)
            .findFirst()
            .orElseThrow();
    Runnable heal = dropReads(victim, isUnreadable);
    simulation.runMillis(3000);

    killed.kill();

    assertThat(measureUntilServed()).isLessThan(Duration.ofSeconds(30));
    heal.run();
  }

  /** Keeps the selected logs from {@code victim} until the returned task runs. */
  private Runnable dropReads(SimulatedMember victim, Predicate<String> isUnreadable) {
    SimulatedNetwork network = simulation.cluster.getNetwork();
    Runnable heal =
        network.addDropFilter(
            delivery ->
                delivery.sender() == victim.process
                    && (delivery.message() instanceof Read
                        || delivery.message() instanceof Subscribe)
                    && isUnreadable.test(
                        ((QuorumLogRequest) delivery.message()).id().name().toString()));
    network.resetConnections(connection -> connection.getProcess() == victim.process);
    return heal;
  }

  @RepeatedTest(SEED_COUNT)
  void pausedMemberGivesNoOutdatedAnswerAndJoinsAgain() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember victim = getOrdinaryMember();
    String logName = victim.listServedLogs().getFirst();

    victim.process.pause();
    simulation.runMillis(20_000);
    SimulatedMember owner =
        simulation.getMember(simulation.router.findOwner(logName).orElseThrow().name());
    simulation.waitForValue(simulation.workload.sendRequest(owner, logName, true));
    CompletableFuture<Long> read = simulation.workload.sendRequest(victim, logName, false);
    victim.process.resume();

    simulation.waitUntil(read::isDone);
    assertThat(read.exceptionNow()).isInstanceOf(NotOwnerException.class);
    simulation.measureUntil(() -> listServedCounts().equals(List.of(8, 8, 8)));
  }

  @RepeatedTest(SEED_COUNT)
  void resumedCoordinatorEvictsNobody() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember victim = simulation.getCoordinator();
    victim.process.pause();
    simulation.runMillis(60_000);
    SimulatedMember successor = simulation.getCoordinator();

    int takeoverCount =
        countTakeovers(
            () -> {
              victim.process.resume();
              simulation.runMillis(30_000);
            });

    assertThat(takeoverCount).isEqualTo(victim.listServedLogs().size()).isEqualTo(8);
    assertThat(simulation.getCoordinator()).isSameAs(successor);
  }

  @RepeatedTest(SEED_COUNT)
  void delayedAssignmentDoesNotFenceTheSuccessor() {
    List<String> logNames = List.of("ledger/0");
    simulation.startGroup(3, logNames);
    SimulatedMember owner =
        simulation.getMember(simulation.router.findOwner("ledger/0").orElseThrow().name());
    SimulatedMember standby =
        simulation.getMember(
            simulation.router.getAssignment("ledger/0").standby().orElseThrow().name());
    owner.kill();
    simulation.waitUntil(
        () ->
            standby
                .getGroup()
                .findOwner("ledger/0")
                .equals(Optional.of(standby.getGroup().getLocalMember())));
    standby.process.pause();
    simulation.measureUntil(() -> simulation.areServed(logNames));

    int takeoverCount =
        countTakeovers(
            () -> {
              standby.process.resume();
              simulation.waitUntilStable();
            });

    assertThat(takeoverCount).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void disconnectedMemberKeepsItsLogsUntilItLearnsOfItsEviction() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember victim = simulation.getCoordinator();
    List<String> logNames = victim.listServedLogs();

    Runnable reconnect = victim.disconnect();
    simulation.runMillis(5000);

    assertThat(victim.listServedLogs()).isEqualTo(logNames);
    assertThat(listServedCounts()).containsExactlyInAnyOrder(8, 12, 12);
    reconnect.run();
  }

  @RepeatedTest(SEED_COUNT)
  void unreachableClusterMovesNothing() {
    simulation.startGroup(6, LOG_NAMES);

    int takeoverCount =
        countTakeovers(
            () -> {
              for (int outageMillis : new int[] {700, 3000, 40_000}) {
                simulation.cluster.listNodes().forEach(node -> node.getProcess().pause());
                simulation.runMillis(outageMillis);
                simulation.cluster.listNodes().forEach(node -> node.getProcess().resume());
                simulation.waitUntilStable();
              }
              simulation.cluster.listNodes().forEach(SimulatedNode::crash);
              simulation.runMillis(20_000);
              simulation.cluster.listNodes().forEach(SimulatedNode::start);
              simulation.waitUntilStable();
            });

    assertThat(takeoverCount).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void memberThatReconnectsLateAfterAnOutageKeepsItsLogs() {
    simulation.startGroup(3, LOG_NAMES);
    List<Runnable> reconnections =
        simulation.listMembers().stream().map(SimulatedMember::disconnect).toList();
    simulation.runMillis(8000);

    int takeoverCount =
        countTakeovers(
            () -> {
              for (Runnable reconnect : reconnections) {
                reconnect.run();
                simulation.runMillis(2500);
              }
              simulation.waitUntilStable();
            });

    assertThat(takeoverCount).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void secondOutageDuringTheGracePeriodRestartsIt() {
    simulation.startGroup(3, LOG_NAMES);

    int takeoverCount =
        countTakeovers(
            () -> {
              for (int reconnectionGapMillis : new int[] {0, 2500}) {
                List<Runnable> reconnections =
                    simulation.listMembers().stream().map(SimulatedMember::disconnect).toList();
                simulation.runMillis(8000);
                for (Runnable reconnect : reconnections) {
                  reconnect.run();
                  simulation.runMillis(reconnectionGapMillis);
                }
                simulation.runMillis(4000);
              }
            });

    assertThat(takeoverCount).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void fullClusterMovesNothingAndStillAnswersReads() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember member = getOrdinaryMember();

    int takeoverCount =
        countTakeovers(
            () -> {
              // The reserve would accept the heartbeats for a long time.
              simulation.cluster.setRetentionLimits(new RetentionLimits(Map.of("_groups/", 1L), 0));
              simulation.fillNodes(simulation.cluster.listNodes(), 30_000);
              assertThat(member.getGroup().getMetrics().coordinatorSilence())
                  .isGreaterThan(Duration.ofSeconds(5));
              simulation.waitForValue(
                  simulation.workload.sendRequest(
                      member, member.listServedLogs().getFirst(), false));
              simulation.cluster.setRetentionLimits(new RetentionLimits(Map.of(), 0));
              simulation.expandNodes();
              simulation.waitUntilStable();
            });

    assertThat(takeoverCount).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void fullClusterThatAcceptsHeartbeatsMovesNothing() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember member = getOrdinaryMember();

    int takeoverCount =
        countTakeovers(
            () -> {
              simulation.fillNodes(simulation.cluster.listNodes(), 30_000);
              simulation.waitForValue(
                  simulation.workload.sendRequest(
                      member, member.listServedLogs().getFirst(), false));
              simulation.expandNodes();
              simulation.waitUntilStable();
            });

    assertThat(takeoverCount).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void memberWhoseHeartbeatsAreRefusedForLackOfSpaceKeepsItsLogs() {
    simulation.startGroup(3, LOG_NAMES);
    simulation.runMillis(30_000);
    String heartbeatLog = "_groups/ledger/members/" + getOrdinaryMember().name;

    int takeoverCount =
        countTakeovers(
            () -> {
              simulation.cluster.setRetentionLimits(
                  new RetentionLimits(Map.of(heartbeatLog, 1L), 0));
              simulation.runMillis(5000);
              long endSequence = simulation.getRange(heartbeatLog).endSequenceExclusive();
              simulation.runMillis(15_000);
              assertThat(simulation.getRange(heartbeatLog).endSequenceExclusive())
                  .isEqualTo(endSequence);
              simulation.cluster.setRetentionLimits(RetentionLimits.NONE);
              simulation.waitUntilStable();
            });

    assertThat(takeoverCount).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void ownerReturnsAfterAnOperatorHasFencedItsLogs() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember member = getOrdinaryMember();
    List<String> servedLogs = member.listServedLogs();

    for (String logName : simulation.waitForValue(simulation.client.listLogs(""))) {
      LogWriter writer = simulation.waitForValue(simulation.client.openWriter(logName, 1000));
      if (logName.startsWith("_groups/")) {
        simulation.waitForValue(writer.appendRecord("not a heartbeat".getBytes(UTF_8)));
      }
      writer.close();
    }
    simulation.waitUntilStable();

    assertThat(member.listServedLogs()).hasSameSizeAs(servedLogs);
  }

  @RepeatedTest(SEED_COUNT)
  void restartedMemberReplacesItsPredecessorWithoutATimeout() {
    simulation.configuration = builder -> builder.setFailureTimeout(Duration.ofSeconds(10));
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember victim = getOrdinaryMember();

    victim.kill();
    simulation.restartMember(victim);

    assertThat(measureUntilServed()).isLessThan(Duration.ofSeconds(1));
  }

  @RepeatedTest(SEED_COUNT)
  void newMembersContinueAGroupWhoseMembersHaveAllDied() {
    List<SimulatedMember> members = simulation.startGroup(3, LOG_NAMES);
    members.forEach(SimulatedMember::kill);
    simulation.runMillis(10_000);

    for (int index = 0; index < 3; index++) {
      simulation.startMember("replacement" + index, index, LOG_NAMES);
    }

    assertThat(measureUntilServed()).isLessThan(Duration.ofSeconds(8));
  }

  @RepeatedTest(SEED_COUNT)
  void twoProcessesWithOneNameDoNotEvictEachOtherRepeatedly() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember first = getOrdinaryMember();
    SimulatedMember second = simulation.restartMember(first);
    simulation.runMillis(30_000);

    assertThat(countTakeovers(() -> simulation.runMillis(60_000))).isZero();
    assertThat(first.listServedLogs()).isEmpty();
    second.kill();
    simulation.waitUntil(() -> first.listServedLogs().size() == 8);
  }

  @RepeatedTest(SEED_COUNT)
  void laterProcessRegainsItsNameAfterAPause() {
    simulation.startGroup(3, LOG_NAMES);
    SimulatedMember first = getOrdinaryMember();
    SimulatedMember second = simulation.restartMember(first);
    simulation.waitUntil(() -> second.listServedLogs().size() == 8);
    second.process.pause();
    simulation.waitUntil(() -> first.listServedLogs().size() == 8);

    second.process.resume();
    simulation.runMillis(60_000);

    assertThat(first.listServedLogs()).isEmpty();
    assertThat(second.listServedLogs()).hasSize(8);
    // The order of the processes outlasts the deletion of their heartbeat log.
    second.leave();
    simulation.waitUntil(() -> !first.listServedLogs().isEmpty());
    SimulatedMember third = simulation.restartMember(first);
    simulation.waitUntil(() -> !third.listServedLogs().isEmpty());
    assertThat(first.listServedLogs()).isEmpty();
    first.kill();
  }

  /** The repetitions cover round trips from below to above the failure timeout. */
  @RepeatedTest(12)
  void failoverCompletesWhileTheCoordinatorIsSlow(RepetitionInfo repetition) {
    simulation.startGroup(4, LOG_NAMES);
    Host host = simulation.getCoordinator().process.getHost();
    SimulatedMember victim = getOrdinaryMember();
    Duration delay = Duration.ofMillis(150 + 100L * repetition.getCurrentRepetition());
    simulation.cluster.getNetwork().setSendDelay(host, delay);
    simulation.runMillis(15_000);

    victim.kill();

    assertThat(measureUntilServed()).as("delay=%s", delay).isLessThan(Duration.ofSeconds(30));
    simulation.cluster.getNetwork().setSendDelay(host, Duration.ZERO);
  }

  @RepeatedTest(SEED_COUNT)
  void crashLoopingMemberStopsReceivingLogs() {
    simulation.startGroup(3, LOG_NAMES);
    Runnable crashRepeatedly =
        () -> {
          for (int round = 0; round < 8; round++) {
            SimulatedMember member = simulation.startMember("unstable", 0, LOG_NAMES);
            simulation.runMillis(8000);
            member.kill();
            simulation.runMillis(2000);
          }
        };

    assertThat(countTakeovers(crashRepeatedly)).isPositive();
    assertThat(countTakeovers(crashRepeatedly)).isZero();
  }
}
