package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Principals share disks that one of them saturates, without any quota. */
@Tag("slow")
class FairShareScenarioTest extends Scenario {
  private static final int DISK_BYTES_PER_SECOND = 125_000_000;
  private static final int PAYLOAD_BYTES = 64 << 10;

  /** The largest frame takes 1.05 ms on the disk, and a write starts within 0.7 ms. */
  private static final long MAX_ADDED_NANOS = 1_750_000;

  private int logCount;

  @BeforeEach
  void startLimitedCluster() {
    expectsProgress = false;
    startCluster(createLargeSettings(1));
    for (var node : cluster.listNodes()) {
      node.setDiskLatency(Duration.ofNanos(700_000));
      node.getDisk().setBytesPerSecond(DISK_BYTES_PER_SECOND);
    }
  }

  @RepeatedTest(1)
  void bulkLogsOfTheSamePrincipalDelayAppendsByOneFrame() {
    assertIsolation(startFlood("ledger", 1, 4, 32));
  }

  @RepeatedTest(1)
  void manySmallWindowsOfAnotherPrincipalDelayAppendsByOneFrame() {
    assertIsolation(startFlood("analytics", 4, 16, 2));
  }

  @RepeatedTest(3)
  void saturatingPrincipalsGetEqualSharesWhateverTheirConnections() {
    Flood few = startFlood("analytics", 1, 6, 32);
    Flood many = startFlood("archive", 6, 1, 32);
    List.of(few, many).forEach(Flood::refillWindows);
    runMillis(1200);
    long fewStartBytes = few.sumCommittedBytes();
    long manyStartBytes = many.sumCommittedBytes();

    runMillis(1000);

    assertThat(
            List.of(
                few.sumCommittedBytes() - fewStartBytes, many.sumCommittedBytes() - manyStartBytes))
        .allMatch(byteCount -> byteCount > 0.4 * DISK_BYTES_PER_SECOND);
    assertThat(getVoter(ZONE_A).getGauges().appendedBytesByPrincipal())
        .containsOnlyKeys("analytics", "archive", "(other)");
  }

  private void assertIsolation(Flood flood) {
    SimulatedWriter ledger = waitForValue(startClientAs("ledger").openWriter(log, 0));
    long normalNanos = measureP99Nanos(ledger);
    flood.refillWindows();
    long startNanos = scheduler.getNowNanos();

    long floodedNanos = measureP99Nanos(ledger);

    double seconds = (scheduler.getNowNanos() - startNanos) / 1e9;
    assertThat(floodedNanos).isLessThan(normalNanos + MAX_ADDED_NANOS);
    assertThat(flood.sumCommittedBytes() / seconds).isGreaterThan(0.5 * DISK_BYTES_PER_SECOND);
  }

  private long measureP99Nanos(SimulatedWriter writer) {
    List<Long> latencies = new ArrayList<>();
    for (int count = 0; count < 200; count++) {
      scheduler.runFor(Duration.ofNanos(scheduler.getRandom().nextLong(2_000_000)));
      latencies.add(measureDuration(() -> commitRecords(writer, 1)).toNanos());
    }
    return latencies.stream().sorted().toList().get(197);
  }

  private SimulatedClient startClientAs(String principal) {
    Host host = new Host(principal + "@client" + cluster.listClients().size(), ZONE_A, false);
    return cluster.startClientOnHost(host, _ -> {});
  }

  private Flood startFlood(String principal, int clientCount, int logsPerClient, int windowCount) {
    List<SimulatedWriter> writers = new ArrayList<>();
    for (int count = 0; count < clientCount; count++) {
      writers.addAll(
          openAll(
              startClientAs(principal),
              IntStream.range(0, logsPerClient)
                  .mapToObj(_ -> cluster.getOracle().getLog("flood" + logCount++))
                  .toList()));
    }
    return new Flood(scheduler, writers, windowCount, PAYLOAD_BYTES);
  }
}
