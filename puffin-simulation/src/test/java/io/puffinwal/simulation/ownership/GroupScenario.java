package io.puffinwal.simulation.ownership;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/**
 * A scripted run of a group under load. The repetition number is the seed. Each test heals its
 * faults, and the group must then become stable.
 */
@Tag("slow")
abstract class GroupScenario {
  static final int SEED_COUNT = 3;
  static final List<String> LOG_NAMES = GroupSimulation.createLogNames(0, 24);

  GroupSimulation simulation;

  @BeforeEach
  void startCluster(RepetitionInfo repetition) {
    simulation = new GroupSimulation(repetition.getCurrentRepetition(), 1, 4);
    simulation.workload.start(Duration.ofMillis(20));
  }

  @AfterEach
  void checkQuiescence() {
    simulation.checkQuiescence();
  }

  /** Returns a member that is not the coordinator. */
  SimulatedMember getOrdinaryMember() {
    SimulatedMember coordinator = simulation.getCoordinator();
    return simulation.listMembers().reversed().stream()
        .filter(member -> member != coordinator)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the number of takeovers during {@code steps}. */
  int countTakeovers(Runnable steps) {
    int initialCount = simulation.oracle.countOwnerships();
    steps.run();
    return simulation.oracle.countOwnerships() - initialCount;
  }

  Duration measureUntilServed() {
    return simulation.measureUntil(() -> simulation.areServed(LOG_NAMES));
  }

  List<Integer> listServedCounts() {
    return simulation.listMembers().stream().map(member -> member.listServedLogs().size()).toList();
  }
}
