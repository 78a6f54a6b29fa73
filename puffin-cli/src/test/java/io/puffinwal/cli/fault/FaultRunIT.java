package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.history.check.CheckReport;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultRunIT extends FaultRunFixture {
  @Test
  void keepsGuaranteesUnderRandomFaults() throws Exception {
    List<FaultKind> kinds =
        EnumSet.range(FaultKind.FILL_DISKS, FaultKind.PAUSE_WRITER).stream()
            .filter(
                kind ->
                    kind.category != FaultKind.Category.CLIENT
                        && !STORED_STATE_FAULTS.contains(kind))
            .toList();

    CheckReport report = runFaults(1, createSpec(2), 5, 64, kinds);

    assertThat(report.passed()).as("%s", report).isTrue();
  }
}
