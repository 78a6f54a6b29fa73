package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.CertificateAuthority;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A running client whose certificate expires names the cause, and resumes after a renewal. */
class ExpiredCertificateIT extends CommandClusterFixture {
  @Test
  void operationsNameTheExpiryAndTheWriterResumesAfterARenewal() throws Exception {
    JsonNode manifest = runner.startCluster("--tls --partitions 8");
    Path authorityFile = Path.of(manifest.get("environment").get("PUFFIN_TLS_CA").asText());
    var authority = CertificateAuthority.openOrCreate(authorityFile.getParent());
    Instant notAfter = Instant.now().plusSeconds(15);
    TlsSettings tls = authority.issueCertificate("operator", List.of(), notAfter);

    try (PuffinClient client =
        PuffinClient.createBuilder(manifest.get("endpoints").asText())
            .setOperationTimeout(Duration.ofSeconds(10))
            .setTlsFiles(tls.certificateFile(), tls.privateKeyFile(), tls.trustedCertificatesFile())
            .build()) {
      LogWriter writer = client.openWriter("ledger").get();
      writer.appendRecord(new byte[1]).get();
      Thread.sleep(Duration.between(Instant.now(), notAfter.plusSeconds(3)));

      CompletableFuture<Long> append = writer.appendRecord(new byte[1]);
      for (CompletableFuture<?> operation :
          List.of(
              client.openWriter("other"),
              client.openReader("ledger").getRange(),
              client.openReader("ledger").readRecords(0, 1, 1024),
              client.listLogs(""),
              client.openConsumer("warehouse", "ledger"),
              writer.truncateLog(1))) {
        assertThatThrownBy(operation::get)
            .cause()
            .isInstanceOf(UnavailableException.class)
            .hasMessageContaining("this process's certificate has expired");
      }
      assertThat(append).isNotDone();

      authority.issueCertificate("operator", List.of());
      assertThat(append.get()).isEqualTo(1);
    }
  }
}
