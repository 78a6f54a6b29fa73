package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.ConsumerGroupBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A simulated cluster with one consumer group, whose logs a workload writes. */
final class ConsumerSimulation {
  static final String CONSUMER_NAME = "warehouse";
  static final String LOG_PREFIX = "ledger/";
  private static final List<Integer> ALL_SLOTS =
      IntStream.range(0, EventConsumer.SLOT_COUNT).boxed().toList();

  final GroupSimulation base;
  final ChangeOracle changes;
  final ConsumerOracle oracle;
  final ConsumerWorkload workload;
  ConsumerOptions options = ConsumerOptions.DEFAULT;
  Consumer<ConsumerGroupBuilder> configuration = _ -> {};

  /** Whether the instances cancel polls, discard their results, and use callback executors. */
  boolean losesPolls;

  private final List<SimulatedInstance> instances = new ArrayList<>();

  ConsumerSimulation(long seed, int nodesPerZone, int partitionCount, int logCount) {
    base = new GroupSimulation(seed, nodesPerZone, partitionCount);
    base.waitForValue(base.client.openConsumer(CONSUMER_NAME, LOG_PREFIX)).close();
    changes = new ChangeOracle(() -> base.scheduler.getWallClockNanos() / 1_000_000);
    oracle = new ConsumerOracle(changes);
    workload = new ConsumerWorkload(base, oracle, changes, logCount);
    workload.start();
  }

  SimulatedInstance startInstance(int zoneIndex) {
    return startInstance("instance" + instances.size(), zoneIndex);
  }

  SimulatedInstance startInstance(String name, int zoneIndex) {
    instances.add(new SimulatedInstance(this, name, base.createHost(zoneIndex)));
    return instances.getLast();
  }

  /** Starts instances in the zones in turn, and waits until the group is stable. */
  List<SimulatedInstance> startGroup(int instanceCount) {
    List<SimulatedInstance> started =
        IntStream.range(0, instanceCount).mapToObj(index -> startInstance(index % 3)).toList();
    waitUntilStable();
    return started;
  }

  /** Returns the instances whose processes are alive. */
  List<SimulatedInstance> listInstances() {
    return instances.stream().filter(instance -> instance.process.isAlive()).toList();
  }

  /** Returns true if each slot has exactly one of {@code owners}. */
  static boolean ownAllSlots(List<SimulatedInstance> owners) {
    return owners.stream()
        .flatMap(owner -> owner.listSlots().stream())
        .sorted()
        .toList()
        .equals(ALL_SLOTS);
  }

  /** Waits until each instance has slots, each slot has one instance, and none moves for 5 s. */
  void waitUntilStable() {
    base.scheduler.pollUntilResolved(
        () -> {
          int assignmentCount = oracle.countAssignments();
          base.runMillis(5000);
          List<SimulatedInstance> running = listInstances();
          return assignmentCount == oracle.countAssignments()
                  && ownAllSlots(running)
                  && running.stream().noneMatch(instance -> instance.listSlots().isEmpty())
              ? null
              : "The slots are " + running.stream().map(SimulatedInstance::listSlots).toList();
        },
        Duration.ofMillis(1),
        Duration.ofMinutes(10));
  }

  /** Waits until the instances have processed every record that is acknowledged by now. */
  void waitUntilProcessed() {
    Map<String, Long> endByLog = oracle.copyAcknowledgedEnds();
    base.measureUntil(() -> oracle.hasProcessed(endByLog));
  }

  /** Ends the workload, and checks that the group processes and commits exactly all records. */
  void checkQuiescence() {
    workload.stop();
    base.waitUntil(workload::isIdle);
    waitUntilStable();
    waitUntilProcessed();
    long endMillis = changes.getTrueTimeMillis();
    base.measureUntil(() -> !options.reportsChanges() || changes.getWatermarkMillis() > endMillis);
    for (ConsumerCursor cursor :
        base.waitForValue(base.client.listConsumerCursors(CONSUMER_NAME))) {
      assertThat(cursor.getLagRecordCount()).as("lag of %s", cursor).isZero();
      assertThat(oracle.getProcessedEnd(cursor.logName())).isEqualTo(cursor.endSequence());
    }
    for (SimulatedInstance instance : instances) {
      if (instance.failure != null) {
        assertThat(instance.failure)
            .as("failure of %s", instance)
            .isInstanceOf(
                instance.join.isCompletedExceptionally()
                    ? UnavailableException.class
                    : instance.isLeaving ? ClosedException.class : Void.class);
      }
    }
  }
}
