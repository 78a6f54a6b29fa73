package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.history.check.CheckReport;
import org.junit.jupiter.api.Test;

class StoredStateFaultRunIT extends FaultRunFixture {
  @Test
  void keepsGuaranteesWithTlsWhenStoredStateIsOldOrUnreadable() throws Exception {
    CheckReport report = runFaults(3, createSpec(1).withTls(true), 4, 64, STORED_STATE_FAULTS);

    assertThat(report.passed()).as("%s", report).isTrue();
    assertThat(report.outcomeCounts()).containsKeys("callbackThrew", "consumer.read");
  }
}
