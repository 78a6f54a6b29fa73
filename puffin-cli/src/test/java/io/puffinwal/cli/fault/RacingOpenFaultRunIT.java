package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.history.check.CheckReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class RacingOpenFaultRunIT extends FaultRunFixture {
  /** 72 writers contend for 12 logs, so every kill or pause interrupts opens. */
  @Test
  void agreesOnEveryLogWhenOpenersRaceAndCrash() throws Exception {
    CheckReport report =
        runFaults(2, createSpec(1), 4, 12, List.of(FaultKind.KILL_WRITER, FaultKind.PAUSE_WRITER));

    assertThat(report.passed()).as("%s", report).isTrue();
    assertThat(report.outcomeCounts()).containsKey("failed.open.FencedException");
  }
}
