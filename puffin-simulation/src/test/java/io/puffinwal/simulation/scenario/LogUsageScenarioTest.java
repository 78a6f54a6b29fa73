package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.server.admin.LogUsage;
import io.puffinwal.server.admin.UsageReport;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** The sizes and rates that {@code puffin log top} shows. */
class LogUsageScenarioTest extends Scenario {
  private static final int RECORD_BYTES = 100 + RecordBatch.RECORD_HEADER_BYTES + Long.BYTES;

  @RepeatedTest(SEED_COUNT)
  void sumsSegmentsOnceAndNamesTheLastWriterWhileAZoneIsDown() {
    startCluster(createSettings(2).withPartitionCount(4));
    commitRecords(openWriter(), 30);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 20);
    waitForValue(writer.truncateLog(10));
    commitRecords(
        waitForValue(startClient().openWriter(cluster.getOracle().getLog("other"), 0)), 1);
    runMillis(1000);
    writer.getClient().close();
    isolateZone(ZONE_C);

    UsageReport report = measureUsage("led", () -> {});

    String expectedHost = writer.getClient().getProcess().getHost().toString();
    assertThat(report.logs())
        .containsExactly(
            new LogUsage("ledger", 40 * RECORD_BYTES, 40, 0, 0, 0, false, "", expectedHost));
    assertThat(report.unavailablePartitionCount()).isZero();
  }

  @RepeatedTest(2)
  void namesAWriterThatOneVoterHasNeverSeen() {
    startCluster(1);
    for (int zoneIndex : new int[] {ZONE_A, ZONE_B, ZONE_C}) {
      SimulatedClient client = startClient();
      disconnect(client, zoneIndex);
      LogHistory shard = cluster.getOracle().getLog("shard" + zoneIndex);
      commitRecords(waitForValue(client.openWriter(shard, 0)), 1);
    }
    runMillis(10_000);

    assertThat(measureUsage("", () -> {}).logs())
        .hasSize(3)
        .noneMatch(usage -> usage.writerHost().isEmpty());
  }

  @RepeatedTest(SEED_COUNT)
  void measuresTheRateOfALogThatRetainsAlmostNothing() {
    startCluster(1);
    SimulatedWriter writer = openWriter();

    UsageReport report =
        measureUsage(
            "",
            () -> {
              writer.truncateLog(writer.getCommittedEndSequence());
              sendRecords(writer, 2);
            });

    LogUsage usage = report.logs().getFirst();
    assertThat(usage.recordsPerSecond()).isCloseTo(200, withinPercentage(5));
    assertThat(usage.bytesPerSecond()).isCloseTo(200 * RECORD_BYTES, withinPercentage(5));
    assertThat(usage.retainedRecordCount()).isLessThan(50);
  }

  @RepeatedTest(1)
  void listsAPartitionOfSeveralPages() {
    startCluster(1);
    List<LogHistory> logs =
        IntStream.range(0, 300)
            .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
            .toList();
    openAll(startClient(), logs).forEach(writer -> sendRecords(writer, 1));
    runMillis(1000);

    assertThat(measureUsage("", () -> {}).logs())
        .hasSize(300)
        .allMatch(usage -> usage.retainedBytes() == RECORD_BYTES);
  }

  /** Runs {@code step} every 10 ms during the measurement. */
  private UsageReport measureUsage(String prefix, Runnable step) {
    AdminClient admin = cluster.getOperator().createAdminClient();
    List<Object> results = new ArrayList<>();
    admin.measureUsage(prefix, Duration.ofSeconds(1), results::add, results::add);
    for (int round = 0; round < 2000 && results.isEmpty(); round++) {
      step.run();
      runMillis(10);
    }
    admin.close();
    assertThat(results).singleElement().isInstanceOf(UsageReport.class);
    return (UsageReport) results.getFirst();
  }
}
