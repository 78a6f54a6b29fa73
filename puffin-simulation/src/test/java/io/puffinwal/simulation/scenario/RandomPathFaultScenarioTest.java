package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.RandomSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/**
 * The placement's property: while each zone has enough good nodes, every writer reaches a good path
 * within a bounded time and with a bounded number of moves, and then stays. Each round may have a
 * zone outage, and has random faults of the other zones' nodes.
 */
@Tag("slow")
class RandomPathFaultScenarioTest extends SaturatedVoterScenario {
  private static final int NODES_PER_ZONE = 4;
  private static final int CLIENT_COUNT = 10;
  private static final int MAX_ROUND_COUNT = 3;

  /** Three nodes can carry a zone's load, and two cannot. */
  private static final double MAX_WRITERS_PER_NODE = 4.8;

  private static final int MAX_RECOVERY_MILLIS = 8000;
  private static final int MAX_MEDIAN_MILLIS = 15;

  private enum Fault {
    SATURATION,
    STARVATION,
    SLOW_NETWORK,
    SLOW_ACKNOWLEDGEMENTS,
    SINGLE_PAUSE
  }

  @RepeatedTest(3)
  void writersReachAGoodPathWithFewMovesAndStay() {
    RandomSource random = scheduler.getRandom().split();
    startWriters(NODES_PER_ZONE, CLIENT_COUNT);
    cluster.listNodes().forEach(node -> limitIngress(node, MAX_WRITERS_PER_NODE));
    setLoopUtilization(90);
    if (random.drawChance(0.5)) {
      cluster.listNodes().forEach(node -> startPauses(node, 2000, new AtomicBoolean(true)));
    }
    for (int round = 0; round < MAX_ROUND_COUNT && areAllNodesUsable(); round++) {
      runRound(random);
    }
  }

  private void runRound(RandomSource random) {
    long initialMoveCount = countWriterMoves();
    List<Runnable> healTasks = new ArrayList<>();
    List<String> faults = new ArrayList<>();
    if (random.drawChance(0.8)) {
      healTasks.add(isolateZone(ZONE_A));
      faults.add("outage");
    }
    for (int zoneIndex : List.of(ZONE_B, ZONE_C)) {
      runMillis(random.drawChance(0.5) ? 0 : random.nextInt(2000));
      SimulatedNode node = findBusiestNode(zoneIndex);
      Fault fault = random.pickElement(List.of(Fault.values()));
      healTasks.add(startFault(fault, node, random));
      faults.add(node.getId() + "=" + fault);
    }

    runMillis(MAX_RECOVERY_MILLIS);
    long settledMoveCount = countWriterMoves();

    assertThat(measureWorstMedianMillis(3000))
        .as("median: %s", faults)
        .isLessThan(MAX_MEDIAN_MILLIS);
    assertThat(settledMoveCount - initialMoveCount)
        .as("moves: %s", faults)
        .isLessThanOrEqualTo(2 * CLIENT_COUNT);
    assertThat(countWriterMoves() - settledMoveCount)
        .as("late moves: %s", faults)
        .isLessThanOrEqualTo(2);
    healTasks.forEach(Runnable::run);
    runMillis(4000);
    assertThat(measureWorstMedianMillis(1000))
        .as("healed: %s", faults)
        .isLessThan(MAX_MEDIAN_MILLIS);
  }

  /** The controller may have replaced the previous round's faulty nodes. */
  private boolean areAllNodesUsable() {
    ClusterState state = cluster.getState();
    return state.nodes().values().stream()
            .allMatch(node -> node.condition() == NodeInfo.Condition.HEALTHY)
        && state.partitions().stream()
                .flatMap(membership -> membership.members().stream())
                .filter(Member::isVoter)
                .map(Member::nodeId)
                .distinct()
                .count()
            == state.nodes().size();
  }

  /** Returns a task that ends the fault. */
  private Runnable startFault(Fault fault, SimulatedNode node, RandomSource random) {
    Duration delay = Duration.ofMillis(random.drawLogUniform(25, 200));
    return switch (fault) {
      case SATURATION -> {
        limitIngress(node, countWriters(node) * random.nextDouble(0.3, 0.9));
        yield () -> limitIngress(node, MAX_WRITERS_PER_NODE);
      }
      case STARVATION -> {
        AtomicBoolean isActive = new AtomicBoolean(true);
        startPauses(node, 60, isActive);
        yield () -> isActive.set(false);
      }
      case SLOW_NETWORK -> {
        network.setSendDelay(node.getHost(), delay);
        yield () -> network.setSendDelay(node.getHost(), Duration.ZERO);
      }
      case SLOW_ACKNOWLEDGEMENTS ->
          dropMessages(
              delivery -> {
                boolean isDelayed =
                    delivery.sender() == node.getProcess()
                        && matchType(MessageType.APPEND_RESPONSE).test(delivery);
                if (isDelayed) {
                  scheduler.schedule(delay.toNanos(), delivery.captureReplay());
                }
                return isDelayed;
              });
      case SINGLE_PAUSE -> {
        node.getProcess().pause();
        scheduler.schedule(3 * delay.toNanos(), node.getProcess()::resume);
        yield () -> {};
      }
    };
  }

  /** Pauses the node for 20 to 60 ms, after runs of random length, while {@code isActive} holds. */
  private void startPauses(SimulatedNode node, long meanRunMillis, AtomicBoolean isActive) {
    RandomSource random = scheduler.getRandom();
    long runNanos = (long) (random.nextExponential() * Duration.ofMillis(meanRunMillis).toNanos());
    scheduler.schedule(runNanos, node.getProcess()::pause);
    scheduler.schedule(
        runNanos + random.drawNanos(20, 60),
        () -> {
          node.getProcess().resume();
          if (isActive.get()) {
            startPauses(node, meanRunMillis, isActive);
          }
        });
  }
}
