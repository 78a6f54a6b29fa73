package io.puffinwal.simulation;

import io.puffinwal.protocol.Wire;
import io.puffinwal.server.quota.Quota;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.fault.Fault;
import io.puffinwal.simulation.fault.FaultInjector;
import io.puffinwal.simulation.fault.RollingUpgrade;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.Oracle;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.oracle.TimestampChecker;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.Violation;
import io.puffinwal.simulation.statement.FalseStatementRun;
import io.puffinwal.simulation.workload.RandomWorkload;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run: rounds of random operations and faults, each followed by the progress checks. */
public final class Simulation {
  /**
   * The outcome of a seed. Two runs of one seed have equal digests.
   *
   * @param pathCounts the rare paths that were reached
   * @param faultCounts the faults that were injected
   */
  public record Report(
      long seed,
      @Nullable Violation violation,
      long digest,
      long eventCount,
      Duration simulatedTime,
      Map<RarePath, Long> pathCounts,
      Map<Fault, Long> faultCounts) {}

  private final Scheduler scheduler;
  private final RandomSource random;
  private final SimulatedCluster cluster;
  private final SeedProfile profile;
  private final @Nullable RollingUpgrade upgrade;
  private final RetentionLimits limits;

  private Simulation(long seed, Set<Fault> forcedFaults, @Nullable Consumer<String> traceOutput) {
    scheduler = new Scheduler(seed, traceOutput);
    random = scheduler.getRandom().split();
    profile =
        forcedFaults.contains(Fault.CLIENT_VOTER_PARTITION)
            ? SeedProfile.MOVES
            : SeedProfile.drawProfile(random);
    ClusterSettings settings = RandomSettings.drawClusterSettings(random, profile);
    if (settings.zoneCount() == 5 && seed % 4 == 0) {
      settings = settings.withZoneCount(7);
    }
    scheduler.writeTrace(profile, settings);
    RandomSource machineRandom = new RandomSource(~seed);
    double oldFraction = machineRandom.drawChance(0.25) ? machineRandom.nextDouble(0.1, 1) : 0;
    Duration maxClockOffset = Duration.ofSeconds(machineRandom.pickInt(0, 1, 10, 3600));
    scheduler.writeTrace("old machines:", oldFraction, "clock offsets up to", maxClockOffset);
    Duration maxControlTaskDuration =
        Duration.ofMillis(new RandomSource(-seed).pickInt(1, 10, 200));
    scheduler.writeTrace("control tasks take up to", maxControlTaskDuration);
    cluster =
        new SimulatedCluster(
            scheduler,
            settings,
            NodeOverrides.NONE,
            new Installations(machineRandom, oldFraction, maxClockOffset)
                .withMaxControlTaskDuration(maxControlTaskDuration));
    if (settings.maxClockError() == 0) {
      cluster.getNetwork().addObserver(new TimestampChecker(cluster.getOracle()));
    }
    upgrade =
        oldFraction > 0 ? new RollingUpgrade(cluster, machineRandom, this::startClient) : null;
    RandomSource capRandom = new RandomSource(Wire.mixBits(seed));
    long maxHeldBytes =
        capRandom.drawChance(0.4)
            ? capRandom.drawLogUniform(50, profile.getPayloadBudgetBytes() / 4)
            : 0;
    scheduler.writeTrace("consumers may hold bytes:", maxHeldBytes);
    limits =
        new RetentionLimits(
            Map.of(),
            (double) maxHeldBytes / settings.store().capacityBytes(),
            drawQuotas(new RandomSource(Wire.mixBits(~seed))));
    scheduler.writeTrace("quotas:", limits.quotas());
  }

  /** One quota covers the first log of the workload, or all of them. */
  private List<Quota> drawQuotas(RandomSource quotaRandom) {
    if (!quotaRandom.drawChance(0.2)) {
      return List.of();
    }
    return List.of(
        new Quota(
            quotaRandom.drawChance(0.5) ? "log" : "log0",
            quotaRandom.pickInt(0, 1, 1, 10),
            quotaRandom.pickInt(0, 0, 1, 2),
            quotaRandom.drawChance(0.6)
                ? quotaRandom.drawLogUniform(100, profile.getPayloadBudgetBytes() / 4)
                : 0));
  }

  /** Runs {@code seed} on the calling thread. {@code traceOutput} receives every event's line. */
  public static Report runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return runSeed(seed, Set.of(), traceOutput);
  }

  /** Runs {@code seed} with {@code forcedFaults} in addition to the faults that it draws. */
  public static Report runSeed(
      long seed, Set<Fault> forcedFaults, @Nullable Consumer<String> traceOutput) {
    Simulation simulation = new Simulation(seed, forcedFaults, traceOutput);
    Set<Fault> frequentFaults = new HashSet<>(forcedFaults);
    if (simulation.profile == SeedProfile.MOVES) {
      frequentFaults.add(Fault.CLIENT_VOTER_PARTITION);
    }
    FaultInjector faults =
        new FaultInjector(simulation.cluster, frequentFaults, simulation::startClient);
    simulation.cluster.getNetwork().addObserver(faults);
    Violation violation =
        findViolation(
            () -> simulation.runRounds(faults, forcedFaults.contains(Fault.OUTAGE_SEQUENCE)));
    return simulation.createReport(seed, violation, faults);
  }

  /** Runs {@code seed} as a {@link FalseStatementRun}. */
  public static Report runFalseStatements(long seed, @Nullable Consumer<String> traceOutput) {
    var scheduler = new Scheduler(seed, traceOutput);
    Violation violation = findViolation(new FalseStatementRun(scheduler)::runOutages);
    return new Report(
        seed,
        violation,
        scheduler.getDigest(),
        scheduler.getEventCount(),
        Duration.ofNanos(scheduler.getNowNanos()),
        Map.of(),
        Map.of());
  }

  private static @Nullable Violation findViolation(Runnable run) {
    try {
      run.run();
      return null;
    } catch (Violation e) {
      return e;
    } catch (RuntimeException e) {
      return new Violation(Violation.Invariant.NO_UNEXPECTED_ERROR, e.toString(), e);
    }
  }

  private void runRounds(FaultInjector faults, boolean isSequenceForced) {
    List<LogHistory> logs =
        IntStream.range(0, profile == SeedProfile.MOVES ? 8 : random.pickInt(1, 1, 2, 3))
            .mapToObj(index -> cluster.getOracle().getLog("log" + index))
            .toList();
    for (int count = random.nextInt(2, 5); count > 0; count--) {
      startClient();
    }
    createIdleLogs();
    RandomWorkload workload =
        new RandomWorkload(
            scheduler,
            cluster::listClients,
            logs,
            profile.drawMaxPayloadBytes(random),
            profile.getPayloadBudgetBytes());
    ProgressChecker progress = new ProgressChecker(cluster, profile == SeedProfile.FULL_DISKS);
    int roundCount = random.pickInt(1, 1, 1, 2);
    // A full node is not healthy.
    if (profile != SeedProfile.FULL_DISKS && (isSequenceForced || random.drawChance(0.15))) {
      progress.waitForAllVoters();
      startWorkload(workload);
      faults.runOutageSequence();
      stopWorkload(workload);
      progress.checkProgress();
      roundCount--;
    }
    for (int round = 0; round < roundCount; round++) {
      startWorkload(workload);
      scheduler.runFor(Duration.ofNanos(random.drawNanos(1, 300)));
      faults.start();
      if (upgrade != null) {
        upgrade.start();
      }
      scheduler.runFor(Duration.ofMillis(random.nextLong(2000, 10_000) / roundCount));
      stopWorkload(workload);
      if (upgrade != null) {
        upgrade.stop();
      }
      faults.stop();
      progress.checkProgress();
    }
  }

  private void startWorkload(RandomWorkload workload) {
    cluster.setRetentionLimits(limits);
    workload.start();
  }

  /** The progress checks require every consumer to catch up, so none may expire during them. */
  private void stopWorkload(RandomWorkload workload) {
    workload.stop();
    cluster.setRetentionLimits(RetentionLimits.NONE);
  }

  private void createIdleLogs() {
    SimulatedClient client = cluster.listClients().getFirst();
    for (int index = 0; index < profile.getIdleLogCount(); index++) {
      client.openWriter(cluster.getOracle().getLog("idle" + index), 0);
    }
    scheduler.runUntil(() -> client.listPendingOperations().isEmpty(), Duration.ofSeconds(1));
    client.listWriters().forEach(writer -> writer.appendRecord(8));
  }

  private void startClient() {
    cluster.startClient(
        random.nextInt(cluster.getSettings().zoneCount()),
        builder -> RandomSettings.configureClient(random, builder));
  }

  private Report createReport(long seed, @Nullable Violation violation, FaultInjector faults) {
    Oracle oracle = cluster.getOracle();
    oracle.countPathIf(
        cluster.getMetadata().getAmbiguousWriteCount() > 0, RarePath.AMBIGUOUS_METADATA_WRITE);
    for (SimulatedNode node : cluster.listNodes()) {
      List<String> fileNames = node.getDisk().listFiles();
      oracle.countPathIf(
          fileNames.stream().anyMatch(name -> name.startsWith("archive")),
          RarePath.ARCHIVE_WRITTEN);
    }
    Map<RarePath, Long> pathCounts = new EnumMap<>(RarePath.class);
    for (RarePath path : RarePath.values()) {
      pathCounts.put(path, oracle.getPathCount(path));
    }
    return new Report(
        seed,
        violation,
        scheduler.getDigest(),
        scheduler.getEventCount(),
        Duration.ofNanos(scheduler.getNowNanos()),
        pathCounts,
        faults.getCounts());
  }
}
