package io.puffinwal.cli.fault;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.HistoryReader;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.bench.history.Rule;
import io.puffinwal.bench.history.check.CheckReport;
import io.puffinwal.bench.history.check.HistoryChecker;
import io.puffinwal.cli.fault.FaultKind.Category;
import io.puffinwal.cli.local.LocalClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Starts a cluster, injects rounds of overlapping faults under load, and checks the history. The
 * seed determines the faults, their targets and their delays, but not the processes' timing.
 *
 * <p>The rounds stay within the fault model of docs/concepts/guarantees.md: a round damages the
 * nodes' disks in one zone at most, and the cluster is healthy before and after it.
 */
final class FaultRun {
  /** All processes share one clock, and each reads its offset to the wall clock once. */
  private static final Duration CLOCK_ERROR = Duration.ofMillis(1);

  private static final int MAX_STEP_INTERVAL_MS = 1_500;
  private static final int MAX_HOLD_MS = 5_000;
  private static final Duration LONG_HOLD = Duration.ofSeconds(20);
  private static final double LONG_HOLD_PROBABILITY = 0.1;

  /**
   * The parameters of a run.
   *
   * @param duration no round starts later than this
   * @param maxRoundCount the number of rounds if the duration allows
   * @param stableDuration the time without faults at the end, in which no write may time out
   */
  record Settings(
      Path directory,
      LocalClusterSpec spec,
      Duration zoneRoundTrip,
      long seed,
      Duration duration,
      int maxRoundCount,
      Duration stableDuration,
      int logCount,
      int recordsPerSecond,
      List<FaultKind> kinds) {
    Path getHistoryDirectory() {
      return directory.resolve("history");
    }
  }

  private final Settings settings;
  private final FaultFactory factory;
  private final SplittableRandom random;

  private FaultRun(Settings settings, FaultFactory factory) {
    this.settings = settings;
    this.factory = factory;
    random = factory.random();
  }

  /** Runs to the end. Throws if a process crashes or the cluster does not become healthy. */
  static CheckReport runFaults(Settings settings, Consumer<String> progress)
      throws IOException, InterruptedException {
    try (var cluster =
            FaultCluster.start(settings.directory(), settings.spec(), settings.zoneRoundTrip());
        var history = new HistoryWriter(settings.getHistoryDirectory())) {
      var random = new SplittableRandom(settings.seed());
      var diskFaults =
          new DiskFaults(cluster, progress, new SplittableRandom(settings.seed()).split());
      var recorders = new RecorderProcesses(cluster.getLauncher(), settings);
      new FaultRun(
              settings, new FaultFactory(cluster, recorders, history, progress, diskFaults, random))
          .runRounds();
    }
    return HistoryChecker.checkHistory(
        HistoryReader.readDirectory(settings.getHistoryDirectory()), CLOCK_ERROR);
  }

  private void runRounds() throws IOException, InterruptedException {
    factory.recorders().startRecorders();
    runStablePeriod(Duration.ofSeconds(3));
    long deadlineNanos = System.nanoTime() + settings.duration().toNanos();
    for (int round = 1;
        round <= settings.maxRoundCount() && System.nanoTime() < deadlineNanos;
        round++) {
      factory.progress().accept("round " + round);
      runRound(chooseKinds());
    }
    waitUntilHealthy();
    runStablePeriod(settings.stableDuration());
    for (int zone = 0; zone < factory.cluster().getZoneCount(); zone++) {
      runFinalReadWithoutZone(zone);
    }
  }

  /** Checks that health means what it promises: any one zone can be taken down next. */
  private void runFinalReadWithoutZone(int zone) throws IOException, InterruptedException {
    FaultCluster cluster = factory.cluster();
    cluster.startNodes(cluster.getNodes());
    waitUntilHealthy();
    factory.progress().accept("final read without zone=" + zone);
    cluster.killNodes(cluster.getZoneNodes(zone));
    if (!factory.recorders().runFinalRead((zone + 1) % cluster.getZoneCount())) {
      String description =
          "The cluster was healthy, but the final read failed without zone=" + zone;
      factory
          .history()
          .writeEvent(HistoryEntry.NO_LOG, new Event.Anomaly(Rule.PROGRESS, description));
    }
    cluster.verifyNoCrash();
  }

  /** Returns at least one kind, in the order of {@link Category}. */
  private List<FaultKind> chooseKinds() {
    List<FaultKind> kinds = new ArrayList<>();
    while (kinds.isEmpty()) {
      for (Category category : Category.values()) {
        List<FaultKind> candidates =
            settings.kinds().stream().filter(kind -> kind.category == category).toList();
        if (!candidates.isEmpty() && random.nextDouble() < category.probability) {
          kinds.add(candidates.get(random.nextInt(candidates.size())));
        }
      }
    }
    return kinds;
  }

  private void runRound(List<FaultKind> kinds) throws IOException, InterruptedException {
    int orderedCount =
        (int) kinds.stream().filter(kind -> kind.category.requiresHealthyCluster()).count();
    List<Fault> faults = new ArrayList<>(kinds.stream().map(factory::createFault).toList());
    // A client's logs can be deleted only after the metadata is rebuilt.
    List<Fault> recoveryOrder = List.copyOf(faults.reversed());
    Collections.shuffle(faults.subList(orderedCount, faults.size()), random);
    if (orderedCount > 0) {
      waitUntilHealthy();
    }
    long startMicros = HistoryWriter.getTimeMicros();
    for (Fault fault : faults) {
      factory.progress().accept("inject " + fault.description());
      fault.injection().runAction();
      Thread.sleep(random.nextInt(MAX_STEP_INTERVAL_MS));
    }
    boolean longHold = random.nextDouble() < LONG_HOLD_PROBABILITY;
    Thread.sleep(longHold ? LONG_HOLD.toMillis() : random.nextInt(MAX_HOLD_MS));
    Collections.shuffle(faults, random);
    for (Fault fault : faults) {
      factory.progress().accept("remove " + fault.description());
      fault.removal().runAction();
      factory
          .history()
          .writeEvent(
              HistoryEntry.NO_LOG, startMicros, new Event.FaultInjected(fault.description()));
      Thread.sleep(random.nextInt(2 * MAX_STEP_INTERVAL_MS));
    }
    for (Fault fault : recoveryOrder) {
      fault.recovery().runAction();
    }
    // Otherwise the next round hits a cluster that is still recovering.
    if (random.nextBoolean() || orderedCount > 0) {
      waitUntilHealthy();
    }
  }

  private void waitUntilHealthy() throws IOException {
    long startNanos = System.nanoTime();
    factory.cluster().waitUntilHealthy();
    long waitMs = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    factory.progress().accept("healthy after waitMs=" + waitMs);
  }

  private void runStablePeriod(Duration duration) throws InterruptedException {
    long startMicros = HistoryWriter.getTimeMicros();
    Thread.sleep(duration);
    factory.history().writeEvent(HistoryEntry.NO_LOG, startMicros, new Event.ClusterStable());
  }
}
