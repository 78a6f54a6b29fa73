package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.WriterMetrics;
import io.puffinwal.server.access.CertificateAuthority;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowLogsIT extends CommandClusterFixture {
  @Test
  void findsTheOneLogWhoseAppendsWait() throws Exception {
    runner.startCluster("--tls");
    runner.stopCluster();
    for (LocalNode node : openCluster().getNodes()) {
      String rules =
          """
          limits: [{logPrefix: limited, maxRetainedBytes: 1MiB}]
          access:
            - {principal: reader, right: read, logPrefix: ledger/}
          """;
      Files.writeString(
          node.configFile(), Files.readString(node.configFile()).replace("access:\n", rules));
    }
    runner.startCluster("");
    try (PuffinClient client =
        openCluster().createClientBuilder().setOperationTimeout(Duration.ofMinutes(2)).build()) {
      // More logs than one page of the client's scan.
      List<CompletableFuture<LogWriter>> others =
          IntStream.range(0, 600).mapToObj(index -> client.openWriter("ledger/" + index)).toList();
      others.forEach(CompletableFuture::join);
      LogWriter limited = client.openWriter("limited").join();
      assertThat(limited.getMetrics()).isEqualTo(new WriterMetrics(Duration.ZERO, 0, 0));
      Duration earlierLatency;
      JsonNode rows;
      // Each node notices the limit by itself, so the first refused append may still commit.
      do {
        appendUntilRefused(limited);
        earlierLatency = limited.getMetrics().latency();
        others.stream()
            .map(open -> open.join().appendRecord(new byte[1]))
            .toList()
            .forEach(CompletableFuture::join);
        rows = runner.waitForOutput("log slow -o json", "\"name\"").parseJson();
      } while (limited.getMetrics().pendingAppendCount() == 0);

      assertThat(rows.get(0).get("name").asText()).isEqualTo("limited");
      assertThat(rows.get(0).get("pendingAppendCount").asInt()).isEqualTo(1);
      assertThat(rows.get(0).get("writerPrincipal").asText()).isEqualTo("operator");
      assertThat(rows.findValuesAsText("name")).doesNotHaveDuplicates();
      assertThat(limited.getMetrics().latency()).isGreaterThan(earlierLatency);
      assertThat(limited.getMetrics().pendingBytes()).isGreaterThanOrEqualTo(64 << 10);

      var files =
          CertificateAuthority.openOrCreate(openCluster().getLayout().getTlsDirectory())
              .issueCertificate("reader", List.of());
      runner.setVariable("PUFFIN_TLS_CERTIFICATE", files.certificateFile().toString());
      runner.setVariable("PUFFIN_TLS_KEY", files.privateKeyFile().toString());
      assertThat(runner.waitForOutput("log slow", "LATENCY").stdout()).doesNotContain("limited");
    }
  }

  private static void appendUntilRefused(LogWriter writer) throws InterruptedException {
    while (!writer.isStorageFull()) {
      if (writer.getMetrics().pendingAppendCount() == 0) {
        var _ = writer.appendRecord(new byte[64 << 10]);
      }
      Thread.sleep(5);
    }
  }
}
