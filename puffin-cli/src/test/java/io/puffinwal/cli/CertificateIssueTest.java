package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateIssueTest {
  private final StringWriter stderr = new StringWriter();

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--node a1 --host a1.test;--principal ledger;--principal operator;--node a1 --host a1.test",
        "--principal zk-a --host zk.test;--principal puffin-node-a1;--principal operator",
        "--principal storage-a1 --host a1.test;--principal ledger;--principal storage-b1 --host b1.test",
        "--node a1 --host a1.test;--principal storage-a1 --host a1.test;--node b1 --host b1.test",
        "--node a1 --host a1.test;--node b1 --host b1.test --tls-node-prefix storage-"
      })
  void issuesCertificatesOfOnePurpose(String commands) {
    assertThat(Stream.of(commands.split(";")).map(this::issueCertificate)).containsOnly(0);
  }

  @ParameterizedTest
  @CsvSource({
    "--node a1 --host a1.test, --principal zk-a --host zk.test",
    "--node a1 --host a1.test, --principal puffin-node-a1",
    "--principal zk-a --host zk.test, --node a1 --host a1.test",
    "--principal puffin-node-a1, --node a1 --host a1.test",
    "--principal zk-a --host zk.test, --node a1 --host a1.test --tls-node-prefix storage-"
  })
  void refusesToMixNodesAndZooKeeper(String firstFlags, String secondFlags) throws IOException {
    assertThat(issueCertificate(firstFlags)).isZero();
    List<String> contents = readFiles();

    assertThat(issueCertificate(secondFlags)).isEqualTo(2);

    assertThat(stderr.toString()).contains("applications can reach ZooKeeper", "--directory");
    assertThat(readFiles()).isEqualTo(contents);
  }

  @Test
  void ignoresFilesThatAreNotCertificatesOfThisAuthority() throws IOException {
    assertThat(issueCertificate("--principal zk-a --host zk.test")).isZero();
    Files.delete(directory.resolve("ca.crt"));
    Files.delete(directory.resolve("ca.key"));
    Files.writeString(directory.resolve("notes.pem"), "text");

    assertThat(issueCertificate("--node a1 --host a1.test")).isZero();
  }

  private List<String> readFiles() throws IOException {
    List<String> contents = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        contents.add(Files.readString(file));
      }
    }
    return contents;
  }

  private int issueCertificate(String flags) {
    return PuffinCommand.createCommandLine()
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(stderr))
        .execute(("certificate issue --directory " + directory + " " + flags).split(" ", -1));
  }
}
