package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.server.quota.Quota;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.ownership.CheckedState.StateMethod;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.NetworkProfile;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.storage.StoreSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random overlapping faults under load, after which the group must become stable. The properties
 * {@code firstSeed} and {@code seedCount} select other seeds, and {@code trace} prints the events.
 */
@Tag("slow")
class RandomGroupTest {
  private static final int FAULT_COUNT = 12;
  private static final double MAX_FAULT_MILLIS = 15_000;

  private static final int LIMIT_ROUND_COUNT = 16;

  /** A member whose logs are idle frees their space only after ten minutes. */
  private static final Duration LIMIT_TIMEOUT = Duration.ofMinutes(15);

  private static final int CALLBACK_ROUND_COUNT = 6;

  private enum Limit {
    REPLICAS,
    QUOTA,
    DISK,
    LOG,
    SNAPSHOT_LOG
  }

  private enum Fault {
    JOIN,
    LEAVE,
    KILL,
    RESTART,
    CRASH_LOOP,
    PAUSE,
    DISCONNECT,
    ONE_WAY_PARTITION,
    ZONE_LOSS,
    NODE_RESTART,
    CLUSTER_PAUSE,
    FULL_DISKS,
    UNRELIABLE_NETWORK,
    THROWING_CALLBACK,
    BLOCKED_CALLBACKS,
    FOREIGN_OPEN
  }

  private GroupSimulation simulation;
  private RandomSource random;
  private int logCount;
  private boolean hasDifferentLists;
  private int memberCount;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 20));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void groupAnswersCorrectlyAndRecovers(long seed) {
    runSeed(seed);
  }

  /** No limit is ever lifted, and each has room for the states but not for the records. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void everyRequestCompletesWhileLimitsStayInForce(long seed) {
    random = new RandomSource(~seed);
    Limit limit = Limit.values()[(int) (seed % Limit.values().length)];
    startLimitedCluster(seed, limit);
    List<String> logNames = GroupSimulation.createLogNames(0, logCount);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      startMember();
    }
    for (int round = 0; round < LIMIT_ROUND_COUNT; round++) {
      // The other logs are idle, and keep what earlier rounds have appended.
      List<String> activeNames = logNames.subList(random.nextInt(1 + logCount / 2), logCount);
      for (int count = limit == Limit.REPLICAS ? 1 : 3; count > 0; count--) {
        simulation.appendToLogs(activeNames, LIMIT_TIMEOUT);
      }
      switch (random.nextInt(3)) {
        case 0 -> simulation.listMembers().forEach(this::replaceMember);
        case 1 -> killDuringSave(activeNames);
        default -> replaceMember(random.pickElement(simulation.listMembers()));
      }
    }
    simulation.appendToLogs(logNames, LIMIT_TIMEOUT);
    simulation.checkQuiescence();
  }

  /** The callbacks of one log throw any {@code Throwable}, are slow, or exceed their timeout. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void callbackAffectsOnlyItsLogAndServedLogsAnswer(long seed) {
    random = new RandomSource(~seed);
    simulation = new GroupSimulation(seed, 1, 1);
    List<String> logNames = GroupSimulation.createLogNames(0, 6);
    boolean hasStandbys = random.drawChance(0.5);
    simulation.configuration = builder -> builder.setStandbysEnabled(hasStandbys);
    List<SimulatedMember> members = simulation.startGroup(random.pickInt(1, 1, 2, 3), logNames);
    members.forEach(member -> member.hasBlockableCallbacks = true);
    simulation.runMillis(1);
    simulation.workload.start(Duration.ofMillis(100));
    for (int round = 0; round < CALLBACK_ROUND_COUNT; round++) {
      String logName = random.pickElement(logNames);
      simulation.appendToLogs(List.of(logName), GroupSimulation.TIMEOUT);
      checkHandlerFailure(logName);
      checkCallbackFault(logName, logNames.stream().filter(name -> !name.equals(logName)).toList());
      members.forEach(member -> member.onCallback = (_, _) -> {});
      simulation.waitUntilStable();
    }
    simulation.checkQuiescence();
  }

  private void checkHandlerFailure(String logName) {
    SimulatedMember owner = simulation.getMember(simulation.getOwnerName(logName));
    long failureCount = owner.getGroup().getMetrics().failureCount();
    Throwable failure = createFailure();
    CompletableFuture<Long> response =
        owner.getGroup().readState(logName, _ -> SimulatedMember.throwUnchecked(failure));
    simulation.waitUntil(response::isDone);
    assertThat(response.exceptionNow()).isSameAs(failure);
    assertThat(owner.getGroup().getMetrics().failureCount()).isEqualTo(failureCount);
  }

  private void checkCallbackFault(String logName, List<String> otherNames) {
    StateMethod method = random.pickElement(List.of(StateMethod.values()));
    Throwable failure = createFailure();
    Duration duration = Duration.ofSeconds(random.pickInt(0, 0, 1, 5, 12, 12));
    AtomicInteger remainingCount = new AtomicInteger(random.pickInt(1, 2, Integer.MAX_VALUE));
    simulation.scheduler.writeTrace("FAULT", logName, method, failure, duration, remainingCount);
    for (SimulatedMember member : simulation.listMembers()) {
      member.onCallback =
          (callback, name) -> {
            if (callback == method
                && name.equals(logName)
                && remainingCount.getAndDecrement() > 0) {
              if (duration.isZero()) {
                SimulatedMember.throwUnchecked(failure);
              }
              BlockableTask.blockCurrentTask(duration);
            }
          };
    }
    // The takeover that follows calls every method.
    simulation.waitForValue(simulation.client.openWriter(logName)).close();
    for (int count = 0; count < 25; count++) {
      simulation.appendToLogs(otherNames, SimulatedMember.CALLBACK_TIMEOUT.dividedBy(2));
      if (method == StateMethod.WRITE_SNAPSHOT) {
        simulation.appendToLogs(List.of(logName), Duration.ofSeconds(30));
      }
      simulation.runMillis(500);
    }
  }

  private Throwable createFailure() {
    return random.pickElement(
        List.of(
            new IllegalStateException("Injected failure"),
            new IOException("Injected failure"),
            new InterruptedException("Injected failure"),
            new StackOverflowError("Injected failure"),
            new OutOfMemoryError("Injected failure"),
            new Throwable("Injected failure")));
  }

  private void startLimitedCluster(long seed, Limit limit) {
    logCount = limit == Limit.SNAPSHOT_LOG ? 2 : random.pickInt(12, 24);
    int maxReplicaCount = 40 + logCount * random.nextInt(6, 9);
    simulation =
        new GroupSimulation(
            seed,
            1,
            random.pickInt(1, 4),
            settings ->
                switch (limit) {
                  case REPLICAS -> settings.withMaxReplicaCount(maxReplicaCount);
                  case DISK -> settings.withStore(StoreSettings.createDefault(16 << 20));
                  default -> settings;
                });
    long logLimitBytes = random.nextLong(50_000, 200_000);
    simulation.cluster.setRetentionLimits(
        switch (limit) {
          case QUOTA -> new RetentionLimits(Map.of(), 0, List.of(new Quota("ledger/", 1, 0, 0)));
          case LOG -> new RetentionLimits(Map.of("", logLimitBytes), 0);
          case SNAPSHOT_LOG ->
              new RetentionLimits(Map.of("", logLimitBytes, "_snapshots/", 1_300_000L), 0);
          default -> RetentionLimits.NONE;
        });
    simulation.snapshotPaddingBytes = limit == Limit.SNAPSHOT_LOG ? 600_000 : 10;
    simulation.workload.payloadBytes = limit == Limit.REPLICAS ? 100 : 30_000;
    boolean hasStandbys = random.drawChance(0.5);
    simulation.configuration =
        builder -> builder.setStandbysEnabled(hasStandbys).setSnapshotIntervalBytes(64 << 20);
  }

  /** Every other replacement has a new name, and so needs a new heartbeat log. */
  private void replaceMember(SimulatedMember member) {
    member.kill();
    if (random.drawChance(0.5)) {
      simulation.restartMember(member);
    } else {
      startMember();
    }
  }

  /** Appends until a member writes a snapshot, for at most 5 s, and then kills that member. */
  private void killDuringSave(List<String> logNames) {
    List<SimulatedMember> savingMembers = new ArrayList<>();
    for (SimulatedMember member : simulation.listMembers()) {
      member.isFailing =
          (callback, _) -> {
            if (callback == StateMethod.WRITE_SNAPSHOT) {
              savingMembers.add(member);
            }
            return false;
          };
      for (String logName : member.listServedLogs()) {
        for (int count = logNames.contains(logName) ? 3 : 0; count > 0; count--) {
          var _ = simulation.workload.sendRequest(member, logName, true);
        }
      }
    }
    if (simulation.scheduler.runUntil(() -> !savingMembers.isEmpty(), Duration.ofSeconds(5))) {
      simulation.scheduler.runFor(Duration.ofNanos(random.drawNanos(2, 40)));
      replaceMember(savingMembers.getFirst());
    }
  }

  @Test
  void seedDeterminesTheRun() {
    assertThat(new RandomGroupTest().runSeed(0)).isEqualTo(new RandomGroupTest().runSeed(0));
  }

  private long runSeed(long seed) {
    random = new RandomSource(~seed);
    simulation = new GroupSimulation(seed, random.pickInt(1, 1, 2), random.pickInt(1, 4));
    logCount = random.pickInt(1, 3, 12, 40);
    hasDifferentLists = random.drawChance(0.3);
    simulation.snapshotPaddingBytes = logCount <= 3 ? random.pickInt(0, 600_000) : 10;
    simulation.workload.payloadBytes = simulation.snapshotPaddingBytes > 10 ? 10_000 : 100;
    boolean hasStandbys = random.drawChance(0.7);
    simulation.configuration =
        builder ->
            builder
                .setStandbysEnabled(hasStandbys)
                .setFailureTimeout(Duration.ofMillis(random.pickInt(300, 1000, 1000, 2000)))
                .setRebalanceDelay(Duration.ofMillis(random.pickInt(0, 1000)));
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      startMember();
    }
    simulation.workload.start(Duration.ofMillis(15));
    for (int count = 0; count < FAULT_COUNT; count++) {
      simulation.scheduler.runFor(Duration.ofNanos(random.drawNanos(20, 6000)));
      injectFault(random.pickElement(List.of(Fault.values())));
    }
    simulation.runMillis((long) MAX_FAULT_MILLIS);
    simulation.cluster.getNetwork().heal();
    simulation.workload.start(Duration.ofMillis(200));
    // An application exits if its join fails, which takes the operation timeout.
    simulation.runMillis(10_000);
    simulation.listMembers().stream()
        .filter(member -> member.join.isCompletedExceptionally())
        .forEach(SimulatedMember::kill);
    startMember();
    simulation.checkQuiescence();
    return simulation.scheduler.getDigest();
  }

  private SimulatedMember startMember() {
    int startIndex = hasDifferentLists ? random.nextInt(logCount) / 2 : 0;
    int endIndex = hasDifferentLists ? random.nextInt(logCount / 2, logCount + 1) : logCount;
    return simulation.startMember(
        "member" + memberCount++,
        random.nextInt(3),
        GroupSimulation.createLogNames(startIndex, endIndex));
  }

  private void injectFault(Fault fault) {
    List<SimulatedMember> members = simulation.listMembers();
    // The oldest member is the likeliest coordinator.
    SimulatedMember member =
        members.isEmpty()
            ? startMember()
            : members.get(random.nextInt(1 + random.nextInt(members.size())));
    List<SimulatedNode> nodes = simulation.cluster.listNodes();
    SimulatedNode node = random.pickElement(nodes);
    SimulatedNetwork network = simulation.cluster.getNetwork();
    simulation.scheduler.writeTrace("FAULT", fault, member, node);
    switch (fault) {
      case JOIN -> startMember();
      case LEAVE -> member.leave();
      case KILL -> member.kill();
      case RESTART -> {
        member.kill();
        simulation.restartMember(member);
      }
      case CRASH_LOOP -> {
        for (int count = 0; count < 4; count++) {
          member.kill();
          member = simulation.restartMember(member);
          simulation.scheduler.runFor(Duration.ofNanos(random.drawNanos(5, 3000)));
        }
      }
      case PAUSE -> {
        member.process.pause();
        scheduleUndo(member.process::resume);
      }
      case DISCONNECT -> scheduleUndo(member.disconnect());
      case ONE_WAY_PARTITION -> {
        Host host = member.process.getHost();
        scheduleUndo(
            network.addPartition(
                (source, destination) ->
                    source.equals(node.getHost()) && destination.equals(host)));
      }
      case ZONE_LOSS -> {
        int zoneIndex = member.getZoneIndex();
        scheduleUndo(
            network.addPartition(
                (source, destination) ->
                    (source.zoneIndex() == zoneIndex) != (destination.zoneIndex() == zoneIndex)));
      }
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
      case FULL_DISKS -> {
        nodes.forEach(full -> full.getDisk().setVolumeBytes(0));
        scheduleUndo(simulation::expandNodes);
      }
      case UNRELIABLE_NETWORK -> {
        network.setProfile(
            new NetworkProfile(1_000_000, 2_000_000, 1 << 20, 0.01, 0, 0, 0, 0.002, 2_000_000_000));
        scheduleUndo(() -> network.setProfile(NetworkProfile.RELIABLE));
      }
      case THROWING_CALLBACK -> {
        StateMethod failing =
            random.pickElement(
                List.copyOf(EnumSet.range(StateMethod.APPLY_RECORD, StateMethod.CLOSE)));
        SimulatedMember victim = member;
        victim.isFailing = (callback, _) -> callback == failing;
        scheduleUndo(() -> victim.isFailing = (_, _) -> false);
      }
      case BLOCKED_CALLBACKS -> {
        member.blockCallbacks(random.pickInt(1, 5, Integer.MAX_VALUE));
        scheduleUndo(member::unblockCallbacks);
      }
      case FOREIGN_OPEN -> {
        String logName =
            random.pickElement(
                List.of(
                    "ledger/0",
                    "_snapshots/ledger/ledger/0",
                    "_groups/ledger/assignments",
                    "_groups/ledger/members/" + member.name));
        var _ = simulation.client.openWriter(logName).thenAccept(LogWriter::close);
      }
    }
  }

  private void scheduleUndo(Runnable undo) {
    simulation.scheduler.schedule(random.drawNanos(200, MAX_FAULT_MILLIS), undo);
  }
}
