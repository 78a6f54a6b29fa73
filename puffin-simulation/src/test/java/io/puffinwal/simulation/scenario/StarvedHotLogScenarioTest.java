package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.runtime.CpuCost;
import io.puffinwal.simulation.runtime.NetworkProfile;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/**
 * Each client appends to one log at a fixed rate, with the default of 64 in flight. Some nodes run
 * only about half of the time.
 */
@Tag("slow")
class StarvedHotLogScenarioTest extends DirectClientScenario {
  /** The round trip and the flush delay take 7 ms. */
  private static final long MAX_P99_MILLIS = 15;

  private static final Duration APPEND_INTERVAL = Duration.ofMillis(2);
  private static final int RECORDS_PER_SECOND = 3000;
  private static final byte[] PAYLOAD = new byte[8];

  private final List<PuffinClient> clients = new ArrayList<>();
  private final List<SimulatedProcess> clientProcesses = new ArrayList<>();
  private Duration maxPause = Duration.ofMillis(80);
  private Duration meanRunTime = Duration.ofMillis(60);
  private LongStream.Builder latencyNanos = LongStream.builder();

  @RepeatedTest(2)
  void writersLeaveStarvedNodesAndNoneReplacesThemDuringAZoneOutage() {
    startHotLogs(6, 18);
    isolateZone(ZONE_C);
    runMillis(2000);

    starveNodes(ZONE_A, 2);
    starveNodes(ZONE_B, 2);

    assertLatencyRecoversAndMovesEnd();
  }

  @RepeatedTest(2)
  void writersLeaveAPartitionWithTwoStarvedVoters() {
    startHotLogs(4, 8);

    starveNodes(ZONE_A, 2);
    starveNodes(ZONE_B, 2);
    starveNodes(ZONE_C, 2);

    assertLatencyRecoversAndMovesEnd();
  }

  /** The nodes' reported delays often cross the limit, each at other times. */
  @RepeatedTest(2)
  void occasionalPausesOfAllNodesCauseNoMoveOnceThePeaksHaveFormed() {
    startHotLogs(3, 6);
    long rollCount = countRolls();
    meanRunTime = Duration.ofMillis(400);

    List.of(ZONE_A, ZONE_B, ZONE_C).forEach(zoneIndex -> starveNodes(zoneIndex, 3));
    runMillis(10_000);
    long settledRollCount = countRolls();
    runMillis(20_000);

    assertThat(settledRollCount - rollCount).isLessThan(clients.size());
    assertThat(countRolls()).isEqualTo(settledRollCount);
  }

  /** A writer that pauses between two acknowledgements measures a delay of the second voter. */
  @RepeatedTest(2)
  void starvedWritersStayDuringAZoneOutage() {
    startHotLogs(3, 3);
    isolateZone(ZONE_C);
    runMillis(2000);
    long rollCount = countRolls();
    maxPause = Duration.ofMillis(300);

    for (SimulatedProcess process : clientProcesses) {
      process.setCpuCost(CpuCost.ONE_CORE.multiplyBy(30));
      schedulePause(process, scheduler.getRandom().split());
    }
    runMillis(20_000);

    assertThat(countRolls()).isEqualTo(rollCount);
  }

  private void assertLatencyRecoversAndMovesEnd() {
    runMillis(3000);
    long rollCount = countRolls();

    assertThat(measureP99Millis(5000)).isLessThan(MAX_P99_MILLIS);
    assertThat(countRolls()).isEqualTo(rollCount);
  }

  /** The round trip between zones is 6 ms, so a log commits at most about 8,000 records/s. */
  private void startHotLogs(int nodesPerZone, int clientCount) {
    startCluster(
        createLargeSettings(nodesPerZone)
            .withPartitionCount(256)
            .withNetwork(new NetworkProfile(3_000_000, 100_000, 1 << 20, 0, 0, 0, 0, 0, 0)));
    List<Runnable> starts = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      SimulatedProcess process = cluster.startClient(index % 3, _ -> {}).getProcess();
      PuffinClient client =
          connectClient(
              process,
              network.createEndpoint(process),
              builder -> builder.setMaxPendingAppendsPerLog(100_000));
      clients.add(client);
      clientProcesses.add(process);
      LogWriter writer = waitForResult(client.openWriter("hot/" + index));
      starts.add(() -> process.schedulePeriodically(APPEND_INTERVAL, () -> appendRecords(writer)));
    }
    runMillis(20_000);
    starts.forEach(Runnable::run);
    runMillis(3000);
  }

  private void appendRecords(LogWriter writer) {
    long startNanos = scheduler.getNowNanos();
    for (int count = 0; count < RECORDS_PER_SECOND * APPEND_INTERVAL.toMillis() / 1000; count++) {
      writer.appendRecord(
          PAYLOAD,
          0,
          PAYLOAD.length,
          (_, failure) ->
              latencyNanos.add(
                  failure == null ? scheduler.getNowNanos() - startNanos : Long.MAX_VALUE));
    }
  }

  /** From now on, the zone's first nodes pause for 20 to 80 ms, after runs of random length. */
  private void starveNodes(int zoneIndex, int nodeCount) {
    cluster.listNodes().stream()
        .filter(node -> node.getHost().zoneIndex() == zoneIndex)
        .limit(nodeCount)
        .forEach(node -> schedulePause(node.getProcess(), scheduler.getRandom().split()));
  }

  private void schedulePause(SimulatedProcess process, RandomSource random) {
    long runNanos = (long) (random.nextExponential() * meanRunTime.toNanos());
    long pauseNanos = random.nextLong(Duration.ofMillis(20).toNanos(), maxPause.toNanos());
    scheduler.schedule(runNanos, process::pause);
    scheduler.schedule(
        runNanos + pauseNanos,
        () -> {
          process.resume();
          schedulePause(process, random);
        });
  }

  /** Runs for {@code millis}, and returns the p99 of the appends that complete meanwhile. */
  private long measureP99Millis(long millis) {
    latencyNanos = LongStream.builder();
    runMillis(millis);
    long[] sortedNanos = latencyNanos.build().sorted().toArray();
    latencyNanos = LongStream.builder();
    assertThat(sortedNanos).isNotEmpty().doesNotContain(Long.MAX_VALUE);
    return Duration.ofNanos(sortedNanos[sortedNanos.length * 99 / 100]).toMillis();
  }

  private long countRolls() {
    return clients.stream().mapToLong(client -> client.getMetrics().rollCount()).sum();
  }
}
