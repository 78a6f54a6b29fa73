package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.history.check.CheckReport;
import io.puffinwal.cli.local.LocalClusterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultRunIT extends ClusterFixture {
  private static final int RECORDS_PER_SECOND = 9_000;

  /** A blocked append or tailing read records a timeout every 20 s, so this contains one whole. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(45);

  private static final List<FaultKind> STORED_STATE_FAULTS =
      List.copyOf(EnumSet.range(FaultKind.ROLL_BACK_ZONE, FaultKind.WIPE_ZOOKEEPER));

  @Test
  void keepsGuaranteesUnderRandomFaults() throws Exception {
    List<FaultKind> kinds =
        Stream.of(FaultKind.values())
            .filter(
                kind ->
                    kind.category != FaultKind.Category.CLIENT
                        && !STORED_STATE_FAULTS.contains(kind))
            .toList();

    CheckReport report = runFaults(1, createSpec(2), 5, 64, kinds);

    assertThat(report.passed()).as("%s", report).isTrue();
  }

  @Test
  void keepsGuaranteesWithTlsWhenStoredStateIsOldOrUnreadable() throws Exception {
    CheckReport report = runFaults(3, createSpec(1).withTls(true), 4, 64, STORED_STATE_FAULTS);

    assertThat(report.passed()).as("%s", report).isTrue();
    assertThat(report.outcomeCounts()).containsKeys("callbackThrew", "consumer.read");
  }

  /** 72 writers contend for 12 logs, so every kill or pause interrupts opens. */
  @Test
  void agreesOnEveryLogWhenOpenersRaceAndCrash() throws Exception {
    CheckReport report =
        runFaults(2, createSpec(1), 4, 12, List.of(FaultKind.KILL_WRITER, FaultKind.PAUSE_WRITER));

    assertThat(report.passed()).as("%s", report).isTrue();
    assertThat(report.outcomeCounts()).containsKey("failed.open.FencedException");
  }

  private CheckReport runFaults(
      long seed, LocalClusterSpec spec, int roundCount, int logCount, List<FaultKind> kinds)
      throws Exception {
    return FaultRun.runFaults(
        new FaultRun.Settings(
            directory,
            spec,
            ZONE_ROUND_TRIP,
            seed,
            Duration.ofMinutes(10),
            roundCount,
            STABLE_DURATION,
            logCount,
            RECORDS_PER_SECOND,
            kinds),
        message -> System.out.println(Instant.now() + " " + message));
  }
}
