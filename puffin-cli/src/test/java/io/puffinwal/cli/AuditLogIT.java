package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.server.access.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuditLogIT extends CommandClusterFixture {
  private static final String LOG_NAME = "ledger/\",\"result\":\"x\\\u2028";

  @Test
  void recordsWhoChangedWhat() throws Exception {
    Instant startTime = Instant.now().minusMillis(1);
    runner.startCluster("--tls");
    try (PuffinClient client = createClient()) {
      client.openWriter(LOG_NAME).join();
      LogWriter writer = client.openWriter(LOG_NAME).join();
      for (int sequence = 0; sequence < 5; sequence++) {
        writer.appendRecord(new byte[1]).join();
        writer.truncateLog(sequence + 1).join();
      }
      writer.deleteLog().join();
      client.openConsumer("warehouse", "other/").join().close();
    }
    runner.runSuccessfully("consumer drop warehouse --yes");
    runner.runSuccessfully("cluster rebalance");
    runner.runCommand("node undrain z9").assertExitCode(1);
    runner.stopCluster();

    List<JsonNode> entries = readEntries("changes");
    assertThat(entries)
        .allSatisfy(entry -> assertThat(Instant.parse(getText(entry, "time"))).isAfter(startTime));
    List<JsonNode> logEntries = entries.stream().filter(entry -> entry.has("log")).toList();
    assertThat(countEntries(logEntries, "event", "epoch", "result", "principal", "address", "log"))
        .containsOnlyKeys(
            List.of("open 1", "open 2", "truncate 2", "delete 2").stream()
                .map(event -> event + " ok operator 127.0.0.1 " + LOG_NAME)
                .toList())
        .allSatisfy((_, nodeCount) -> assertThat(nodeCount).isBetween(2L, 3L));
    assertThat(countEntries(entries, "event", "result", "principal", "operation", "consumer"))
        .containsKeys(
            "change_consumer ok operator open warehouse",
            "change_consumer ok operator start_drop warehouse",
            "change_consumer ok operator finish_drop warehouse",
            "start_rebalance ok operator");
    assertThat(countEntries(entries, "event", "user"))
        .containsEntry("init_cluster " + System.getProperty("user.name"), 3L)
        .containsEntry("node_start", 3L)
        .containsEntry("node_stop", 3L);
  }

  @Test
  void recordsDenials() throws Exception {
    runner.startCluster("--tls");
    runner.stopCluster();
    for (LocalNode node : openCluster().getNodes()) {
      String access = "access:\n  - {principal: reader, right: read, logPrefix: \"\"}\n";
      Files.writeString(
          node.configFile(), Files.readString(node.configFile()).replace("access:\n", access));
    }
    runner.startCluster("");
    Path tlsDirectory = openCluster().getLayout().getTlsDirectory();

    useCertificate(tlsDirectory, "reader");
    runner.runCommand("log recover ledger/1 --yes").assertExitCode(1);
    runner.runCommand("node undrain a1").assertExitCode(1);
    useCertificate(tlsDirectory, "stranger");
    runner.runCommand("log list").assertExitCode(1);
    useCertificate(directory.resolve("other-authority"), "operator");
    runner.runCommand("log list").assertExitCode(1);
    runner.stopCluster();

    assertThat(
            countEntries(readEntries("denials"), "event", "result", "principal", "address", "log"))
        .containsKeys(
            "open permission_denied reader 127.0.0.1 ledger/1",
            "change_node permission_denied reader 127.0.0.1",
            "connect permission_denied stranger 127.0.0.1",
            "connect handshake_failed null 127.0.0.1");
  }

  @Test
  void recordsEveryTakeoverOfMany() throws Exception {
    int logCount = 2000;
    runner.startCluster("");
    for (int round = 0; round < 2; round++) {
      try (PuffinClient client = createClient()) {
        IntStream.range(0, logCount)
            .mapToObj(index -> client.openWriter("ledger/" + index))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
    runner.stopCluster();

    List<JsonNode> takeovers =
        readEntries("changes").stream()
            .filter(
                entry -> entry.path("epoch").asInt() > 1 && getText(entry, "result").equals("ok"))
            .toList();
    assertThat(countEntries(takeovers, "log"))
        .hasSize(logCount)
        .allSatisfy((_, nodeCount) -> assertThat(nodeCount).isGreaterThanOrEqualTo(2));
  }

  private PuffinClient createClient() throws IOException {
    return openCluster().createClientBuilder().setOperationTimeout(Duration.ofMinutes(2)).build();
  }

  private void useCertificate(Path authorityDirectory, String principal) throws IOException {
    var files =
        CertificateAuthority.openOrCreate(authorityDirectory)
            .issueCertificate(principal, List.of());
    runner.setVariable("PUFFIN_TLS_CERTIFICATE", files.certificateFile().toString());
    runner.setVariable("PUFFIN_TLS_KEY", files.privateKeyFile().toString());
  }

  private List<JsonNode> readEntries(String kind) throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    List<JsonNode> entries = new ArrayList<>();
    for (LocalNode node : openCluster().getNodes()) {
      Path auditDirectory = node.dataDirectory().resolve("audit");
      try (var files = Files.newDirectoryStream(auditDirectory, "*-" + kind + ".*.jsonl")) {
        for (Path file : files) {
          for (String line : Files.readAllLines(file)) {
            entries.add(mapper.readTree(line));
          }
        }
      }
    }
    return entries;
  }

  /** Groups {@code entries} by the values of those {@code fields} that they have. */
  private static Map<String, Long> countEntries(List<JsonNode> entries, String... fields) {
    return entries.stream()
        .map(
            entry ->
                List.of(fields).stream()
                    .filter(entry::has)
                    .map(field -> getText(entry, field))
                    .collect(Collectors.joining(" ")))
        .collect(Collectors.groupingBy(key -> key, Collectors.counting()));
  }

  private static String getText(JsonNode entry, String field) {
    return entry.get(field).asText();
  }
}
