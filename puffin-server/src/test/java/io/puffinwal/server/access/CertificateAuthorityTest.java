package io.puffinwal.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
  @TempDir Path directory;

  @Test
  void keepsItsKeyIfItsCertificateIsMissing() throws IOException {
    CertificateAuthority.openOrCreate(directory);
    String key = Files.readString(directory.resolve("ca.key"));
    Files.delete(directory.resolve("ca.crt"));

    assertThatThrownBy(() -> CertificateAuthority.openOrCreate(directory))
        .hasMessageContainingAll("ca.key exists without", "ca.crt");
    assertThat(directory.resolve("ca.key")).hasContent(key);
  }

  @Test
  void replacesOnlyAKeyThatItHasIssued() throws IOException {
    Path foreignFile = issueCertificate(directory.resolve("other"));
    Path file = issueCertificate(directory);
    String firstText = Files.readString(file);
    assertThat(Files.readString(issueCertificate(directory))).isNotEqualTo(firstText);
    Files.writeString(file, Files.readString(foreignFile));

    assertThatThrownBy(() -> issueCertificate(directory)).hasMessageContaining("did not issue");
    assertThat(file).hasSameTextualContentAs(foreignFile);
  }

  private static Path issueCertificate(Path authorityDirectory) throws IOException {
    return CertificateAuthority.openOrCreate(authorityDirectory)
        .issueCertificate("ledger", List.of())
        .certificateFile();
  }
}
