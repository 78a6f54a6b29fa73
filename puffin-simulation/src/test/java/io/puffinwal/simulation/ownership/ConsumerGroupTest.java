package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.SlotAssigned;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/** Scripted runs of a consumer group under load. The repetition number is the seed. */
@Tag("slow")
class ConsumerGroupTest {
  private static final int SEED_COUNT = 2;
  private static final Duration MAX_TAKEOVER_DURATION = Duration.ofSeconds(3);

  private ConsumerSimulation simulation;
  private GroupSimulation base;

  @BeforeEach
  void startCluster(RepetitionInfo repetition) {
    simulation = new ConsumerSimulation(repetition.getCurrentRepetition(), 1, 8, 30);
    base = simulation.base;
  }

  @AfterEach
  void checkQuiescence() {
    if (!simulation.listInstances().isEmpty()) {
      simulation.checkQuiescence();
    }
  }

  @RepeatedTest(SEED_COUNT)
  void plannedMovesBalanceTheSlotsAndRepeatNoRecord() {
    List<SimulatedInstance> instances = new ArrayList<>(simulation.startGroup(1));
    instances.addAll(simulation.startGroup(3));
    assertThat(instances)
        .allSatisfy(instance -> assertThat(instance.listSlots()).hasSizeBetween(14, 18));

    instances.getFirst().leave();
    base.waitUntil(() -> instances.getFirst().failure != null);
    simulation.waitUntilStable();

    assertThat(instances.getFirst().failure).isInstanceOf(ClosedException.class);
    assertThat(simulation.oracle.getRepeatedRecordCount()).isZero();
  }

  /** The instances die in turn, so one of them is the coordinator. */
  @RepeatedTest(SEED_COUNT)
  void othersDeliverTheLogsOfADeadInstanceWithinThreeSeconds() {
    for (SimulatedInstance victim : simulation.startGroup(4)) {
      simulation.startGroup(1);
      long startNanos = base.scheduler.getNowNanos();

      victim.kill();
      base.measureUntil(() -> ConsumerSimulation.ownAllSlots(simulation.listInstances()));
      simulation.waitUntilProcessed();

      assertThat(Duration.ofNanos(base.scheduler.getNowNanos() - startNanos))
          .isLessThan(MAX_TAKEOVER_DURATION);
    }
  }

  @RepeatedTest(SEED_COUNT)
  void graceAfterAnOutageDoesNotCoverAnInstanceThatHasReconnected() {
    for (SimulatedInstance victim : simulation.startGroup(3)) {
      simulation.startGroup(1);
      base.cluster.listNodes().forEach(node -> node.getProcess().pause());
      base.runMillis(12_000);
      base.cluster.listNodes().forEach(node -> node.getProcess().resume());
      base.runMillis(4000);

      victim.kill();

      assertThat(
              base.measureUntil(() -> ConsumerSimulation.ownAllSlots(simulation.listInstances())))
          .isLessThan(MAX_TAKEOVER_DURATION);
    }
  }

  @RepeatedTest(SEED_COUNT)
  void pausedInstanceCommitsItsOldPagesAndLearnsOfItsLoss() {
    List<SimulatedInstance> instances = simulation.startGroup(2);
    SimulatedInstance paused = instances.getFirst();
    List<SlotAssigned> oldAssignments = paused.stream.listAssignments();
    Runnable unblock = paused.blockApplication();
    base.runMillis(1000);

    paused.process.pause();
    base.measureUntil(() -> ConsumerSimulation.ownAllSlots(List.of(instances.getLast())));
    simulation.waitUntilProcessed();
    long repeatedRecordCount = simulation.oracle.getRepeatedRecordCount();
    paused.process.resume();
    unblock.run();
    simulation.waitUntilStable();

    assertThat(simulation.oracle.getRepeatedRecordCount()).isGreaterThan(repeatedRecordCount);
    assertThat(paused.stream.listAssignments()).doesNotContainAnyElementsOf(oldAssignments);
  }

  @RepeatedTest(SEED_COUNT)
  void instanceThatStopsPollingLosesItsSlotsUntilItPollsAgain() {
    simulation.configuration = builder -> builder.setPollTimeout(Duration.ofSeconds(4));
    List<SimulatedInstance> instances = simulation.startGroup(2);

    Runnable unblock = instances.getFirst().blockApplication();
    Duration duration = base.measureUntil(() -> instances.getFirst().listSlots().isEmpty());
    simulation.waitUntilProcessed();
    unblock.run();
    simulation.waitUntilStable();

    assertThat(duration).isBetween(Duration.ofSeconds(4), Duration.ofSeconds(6));
  }

  @RepeatedTest(SEED_COUNT)
  void restartedSlotsRepeatTheirUncommittedRecordsWithGreaterTokens() {
    SimulatedInstance instance = simulation.startGroup(1).getFirst();
    Runnable unblock = instance.blockApplication();
    base.runMillis(2000);

    instance.stream.listAssignments().forEach(assignment -> instance.restartSlot(assignment, 1000));
    base.runMillis(2000);
    unblock.run();
    simulation.waitUntilStable();

    assertThat(instance.stream.listAssignments()).allMatch(assignment -> assignment.token() > 1000);
  }

  @RepeatedTest(SEED_COUNT)
  void successorInAPlannedMoveExceedsTheEpochOfARestart() {
    SimulatedInstance donor = simulation.startGroup(1).getFirst();
    Runnable unblock = donor.blockApplication();
    SimulatedInstance successor = simulation.startInstance(1);
    base.waitUntil(() -> donor.listSlots().size() < EventConsumer.SLOT_COUNT);

    donor.stream.listAssignments().forEach(assignment -> donor.restartSlot(assignment, 1000));
    unblock.run();
    simulation.waitUntilStable();

    assertThat(successor.stream.listAssignments()).allMatch(each -> each.token() > 1000);
  }

  @RepeatedTest(SEED_COUNT)
  void restartAcceptsOnlyEpochsThatATokenCanExceed() {
    SimulatedInstance instance = simulation.startGroup(1).getFirst();
    long maxEpoch = (1L << 62) - (1L << 32) - 1;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> instance.restartSlot(instance.stream.findAssignment(0), maxEpoch + 1))
        .withMessageContaining("usedEpoch");
    for (long usedEpoch = maxEpoch; usedEpoch < maxEpoch + 2; usedEpoch++) {
      instance.restartSlot(instance.stream.findAssignment(0), usedEpoch);
      simulation.waitUntilStable();

      assertThat(instance.stream.findAssignment(0).token()).isGreaterThan(usedEpoch);
    }
  }

  @RepeatedTest(SEED_COUNT)
  void instanceStopsWhenAnotherProcessTakesItsName() {
    SimulatedInstance replaced = simulation.startGroup(2).getFirst();

    simulation.startInstance(replaced.name, 1);
    base.waitUntil(() -> replaced.failure != null);

    assertThat(replaced.failure)
        .isInstanceOf(ClosedException.class)
        .hasMessageContaining("memberName=" + replaced.name);
    replaced.isLeaving = true;
  }

  @RepeatedTest(SEED_COUNT)
  void instanceThatPollsAgainDoesNotStopItsReplacement() {
    simulation.configuration = builder -> builder.setPollTimeout(Duration.ofSeconds(4));
    SimulatedInstance replaced = simulation.startGroup(2).getFirst();
    Runnable unblock = replaced.blockApplication();
    base.waitUntil(() -> replaced.listSlots().isEmpty());
    base.runMillis(5000);
    SimulatedInstance replacement = simulation.startInstance(replaced.name, 1);
    base.waitUntil(() -> !replacement.listSlots().isEmpty());

    unblock.run();
    base.waitUntil(() -> replaced.failure != null || replacement.failure != null);

    assertThat(replacement.failure).isNull();
    assertThat(replaced.failure).hasMessageContaining("memberName=" + replaced.name);
    replaced.isLeaving = true;
  }

  @RepeatedTest(SEED_COUNT)
  void dropStopsAllInstances() {
    List<SimulatedInstance> instances = simulation.startGroup(2);

    base.waitForValue(base.client.dropConsumer(ConsumerSimulation.CONSUMER_NAME));
    base.waitUntil(() -> simulation.listInstances().isEmpty());

    assertThat(instances)
        .allSatisfy(
            instance -> assertThat(instance.failure).isInstanceOf(ConsumerNotFoundException.class));
  }
}
