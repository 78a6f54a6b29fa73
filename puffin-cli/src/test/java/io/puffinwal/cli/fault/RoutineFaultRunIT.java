package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.history.check.CheckReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoutineFaultRunIT extends FaultRunFixture {
  /** The first seed from 4 on whose two rounds contain all three kinds. */
  private static final long SEED = 5;

  @Test
  void keepsGuaranteesUnderStarvationBlockedWriterAndCertificateRenewal() throws Exception {
    List<FaultKind> kinds =
        List.of(
            FaultKind.STARVE_NODE, FaultKind.BLOCK_WRITER_TO_ZONE, FaultKind.RENEW_CERTIFICATES);

    CheckReport report = runFaults(SEED, createSpec(1).withTls(true), 2, 64, kinds);

    assertThat(report.passed()).as("%s", report).isTrue();
    for (FaultKind kind : kinds) {
      assertThat(progressMessages).anyMatch(message -> message.startsWith("inject " + kind));
    }
  }
}
