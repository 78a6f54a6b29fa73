package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.NetworkProfile;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random overlapping faults of a consumer group, which {@link ConsumerOracle} checks. The
 * properties {@code firstSeed} and {@code seedCount} select other seeds, and {@code trace} prints
 * the events.
 */
@Tag("slow")
class RandomConsumerGroupTest {
  private static final int FAULT_COUNT = 12;
  private static final double MAX_FAULT_MILLIS = 15_000;

  private enum Fault {
    JOIN,
    LEAVE,
    KILL,
    RESTART,
    PAUSE,
    BLOCKED_APPLICATION,
    SLOW_APPLICATION,
    SLOT_RESTART,
    DISCONNECT,
    ONE_WAY_PARTITION,
    ZONE_LOSS,
    NODE_RESTART,
    CLUSTER_PAUSE,
    CLOCK_JUMP,
    UNRELIABLE_NETWORK
  }

  private ConsumerSimulation simulation;
  private GroupSimulation base;
  private RandomSource random;
  private boolean hasPeriodicDelivery;
  private boolean losesPolls;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void groupSkipsNoRecordAndRecovers(long seed) {
    runSeed(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void groupWithPeriodicDeliverySkipsNoRecordAndRecovers(long seed) {
    hasPeriodicDelivery = true;
    runSeed(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void groupThatLosesPollsSkipsNoRecordAndRecovers(long seed) {
    losesPolls = true;
    runSeed(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void expiredGroupPassesNoUnprocessedRecord(long seed) {
    startSimulation(seed);
    simulation.options = ConsumerOptions.DEFAULT.withLogChanges(Duration.ofMillis(300));
    List<SimulatedInstance> instances = simulation.startGroup(random.nextInt(1, 4));

    instances.forEach(instance -> instance.process.pause());
    base.cluster.setRetentionLimits(new RetentionLimits(Map.of(), 1e-9));
    base.waitUntil(
        () ->
            !base.cluster
                .getState()
                .consumers()
                .listExpired(ConsumerSimulation.CONSUMER_NAME)
                .isEmpty());
    base.scheduler.runFor(Duration.ofNanos(random.drawNanos(1000, 10_000)));
    instances.forEach(instance -> instance.process.resume());
    base.waitUntil(() -> simulation.listInstances().isEmpty());

    assertThat(instances).allMatch(each -> each.failure instanceof ConsumerExpiredException);
  }

  @Test
  void seedDeterminesTheRun() {
    assertThat(new RandomConsumerGroupTest().runSeed(0))
        .isEqualTo(new RandomConsumerGroupTest().runSeed(0));
  }

  private void startSimulation(long seed) {
    random = new RandomSource(~seed);
    simulation =
        new ConsumerSimulation(
            seed, random.pickInt(1, 1, 2), random.pickInt(1, 4, 6), random.pickInt(1, 8, 40));
    base = simulation.base;
  }

  private long runSeed(long seed) {
    startSimulation(seed);
    simulation.losesPolls = losesPolls;
    if (hasPeriodicDelivery || random.drawChance(0.7)) {
      ConsumerOptions options =
          ConsumerOptions.DEFAULT.withLogChanges(Duration.ofMillis(random.pickInt(300, 1000)));
      simulation.options = hasPeriodicDelivery ? options.withPeriodicDelivery() : options;
    }
    simulation.configuration =
        builder ->
            builder
                .setFailureTimeout(Duration.ofMillis(random.pickInt(300, 1000, 1000, 2000)))
                .setRebalanceDelay(Duration.ofMillis(random.pickInt(0, 1000)))
                .setPollTimeout(Duration.ofSeconds(random.pickInt(2, 300)));
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      startInstance();
    }
    for (int count = 0; count < FAULT_COUNT; count++) {
      base.scheduler.runFor(Duration.ofNanos(random.drawNanos(20, 6000)));
      injectFault(random.pickElement(List.of(Fault.values())));
    }
    base.runMillis((long) MAX_FAULT_MILLIS);
    base.cluster.getNetwork().heal();
    simulation.losesPolls = false;
    startInstance();
    simulation.checkQuiescence();
    return base.scheduler.getDigest();
  }

  private SimulatedInstance startInstance() {
    return simulation.startInstance(random.nextInt(3));
  }

  private void injectFault(Fault fault) {
    List<SimulatedInstance> instances = simulation.listInstances();
    SimulatedInstance instance =
        instances.isEmpty() ? startInstance() : random.pickElement(instances);
    Host host = instance.process.getHost();
    SimulatedNode node = random.pickElement(base.cluster.listNodes());
    SimulatedNetwork network = base.cluster.getNetwork();
    base.scheduler.writeTrace("FAULT", fault, instance, node);
    switch (fault) {
      case JOIN -> startInstance();
      case LEAVE -> instance.leave();
      case KILL -> instance.kill();
      case RESTART -> {
        instance.kill();
        simulation.startInstance(instance.name, host.zoneIndex());
      }
      case PAUSE -> {
        instance.process.pause();
        scheduleUndo(instance.process::resume);
      }
      case BLOCKED_APPLICATION -> scheduleUndo(instance.blockApplication());
      case SLOW_APPLICATION -> {
        instance.maxProcessingMillis = 3000;
        scheduleUndo(() -> instance.maxProcessingMillis = 20);
      }
      case SLOT_RESTART -> {
        for (SlotAssigned assignment : instance.stream.listAssignments()) {
          instance.restartSlot(assignment, assignment.token() + random.nextInt(3));
        }
      }
      case DISCONNECT ->
          scheduleUndo(
              network.addPartition(
                  (source, destination) -> source.equals(host) || destination.equals(host)));
      case ONE_WAY_PARTITION ->
          scheduleUndo(
              network.addPartition(
                  (source, destination) ->
                      source.equals(node.getHost()) && destination.equals(host)));
      case ZONE_LOSS ->
          scheduleUndo(
              network.addPartition(
                  (source, destination) ->
                      (source.zoneIndex() == host.zoneIndex())
                          != (destination.zoneIndex() == host.zoneIndex())));
      case NODE_RESTART -> {
        if (node.isUp()) {
          node.losePower();
          scheduleUndo(node::start);
        }
      }
      case CLUSTER_PAUSE ->
          scheduleUndo(
              network.addPartition(
                  (source, destination) -> source.isStorageNode() != destination.isStorageNode()));
      case CLOCK_JUMP ->
          instance.process.shiftWallClock(Duration.ofSeconds(random.pickInt(-60, 60)));
      case UNRELIABLE_NETWORK -> {
        network.setProfile(
            new NetworkProfile(1_000_000, 2_000_000, 1 << 20, 0.01, 0, 0, 0, 0.002, 2_000_000_000));
        scheduleUndo(() -> network.setProfile(NetworkProfile.RELIABLE));
      }
    }
  }

  private void scheduleUndo(Runnable undo) {
    base.scheduler.schedule(random.drawNanos(200, MAX_FAULT_MILLIS), undo);
  }
}
