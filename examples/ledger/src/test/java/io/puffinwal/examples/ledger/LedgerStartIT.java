package io.puffinwal.examples.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.local.PortReservation;
import io.puffinwal.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LedgerStartIT {
  /** Exceeds the start of a JVM, the member's warm-up and the client's timeout of 10 s together. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(18);

  @Test
  void serverAndFeedThatStartDuringAnOutageWaitForItsEnd(@TempDir Path directory) throws Exception {
    Path warehouseFile = directory.resolve("payments.tsv");
    try (TestCluster cluster = TestCluster.start();
        PortReservation ports = PortReservation.reserveRange(0, 1)) {
      String address = "127.0.0.1:" + ports.getBasePort();
      cluster.loseMajority();
      try (var server = new LedgerProcess(cluster.getEndpoints(), "a", "serve", address);
          var feed =
              new LedgerProcess(cluster.getEndpoints(), "a", "feed", warehouseFile.toString())) {
        Thread.sleep(OUTAGE_DURATION);
        assertThat(List.of(server.isAlive(), feed.isAlive())).containsOnly(true);

        cluster.restoreMajority();

        try (var gateway = new PaymentGateway(List.of(address))) {
          gateway.waitForAnswers(1);
          while (!Files.exists(warehouseFile) || Files.size(warehouseFile) == 0) {
            Thread.sleep(10);
          }
        }
      }
    }
  }
}
