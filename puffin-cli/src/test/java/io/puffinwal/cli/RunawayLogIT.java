package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.CertificateAuthority;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.Test;

/** An operator finds a runaway log, limits it and revokes rights, without restarting a node. */
class RunawayLogIT extends CommandClusterFixture {
  private static final String OPERATOR_RULE =
      "access:\n  - {principal: operator, right: admin, logPrefix: \"\"}\n";
  private static final String BROAD_RULE =
      "  - {principal: ledger, right: write, logPrefix: ledger/}\n";
  private static final String NARROW_RULE = BROAD_RULE.replace("ledger/", "ledger/quiet");
  private static final String LIMIT = "limits:\n  - {logPrefix: ledger/, maxRetainedBytes: 1MiB}\n";
  private static final byte[] PAYLOAD = new byte[(64 << 10) - 8];

  private final Map<Path, String> baseConfigByFile = new HashMap<>();
  private JsonNode manifest;
  private TlsSettings ledgerTls;

  @Test
  void findsLimitsAndRevokesARunawayWriter() throws Exception {
    startCluster();
    runner.runCommand("log append payroll", "secret\n").assertExitCode(0);
    writeRules(BROAD_RULE);
    waitForNodeOutput("accessRuleCount=2 limitCount=0");

    try (PuffinClient client = createClient(ledgerTls);
        PuffinClient operator = createClient(issueCertificate("operator"))) {
      operator.openConsumer("warehouse", "ledger/").get().close();
      LogWriter runaway = client.openWriter("ledger/runaway").get();
      LogWriter quiet = client.openWriter("ledger/quiet").get();
      quiet.appendRecord(new byte[1]).get();
      for (int count = 0; count < 32; count++) {
        runaway.appendRecord(PAYLOAD).get();
      }
      runaway.truncateLog(32).get();

      checkTop();
      checkLimit(runaway, quiet, operator);
      checkInvalidFile(quiet);
      checkRevocation(client, runaway, quiet, operator);
    }
  }

  @Test
  void capExpiresAStoppedConsumerUntilItIsDropped() throws Exception {
    startCluster();
    writeRules("consumers:\n  maxHeldShare: 1%\n");
    waitForNodeOutput("Reloaded");

    try (PuffinClient client = createClient(issueCertificate("operator"))) {
      client.openConsumer("warehouse", "ledger/").get().close();
      LogWriter writer = client.openWriter("ledger/runaway").get();
      writer.truncateLog(writer.appendRecord(PAYLOAD).get() + 1).get();
      waitForMetric("puffin_consumer_lag_records{consumer=\"warehouse\"} 1");
      while (client.listLogCursors("ledger/runaway").get().size() == 1) {
        writer.truncateLog(writer.appendRecord(PAYLOAD).get() + 1).get();
      }

      waitForMetric("puffin_consumer_expired{consumer=\"warehouse\"} 1");
      assertThatThrownBy(() -> client.openConsumer("warehouse", "ledger/").get())
          .hasCauseInstanceOf(ConsumerExpiredException.class);
      var listing = runner.runCommand("consumer list").assertExitCode(1);
      assertThat(listing.stdout()).containsPattern("warehouse +ledger/ +\\? +\\? +\\?");
      assertThat(listing.stderr()).contains("expired");
      assertThat(runner.runCommand("consumer drop warehouse").assertExitCode(2).stderr())
          .contains("releases 0 truncated records");
      runner.runSuccessfully("consumer drop warehouse --yes");
      client.openConsumer("warehouse", "ledger/").get().close();
    }
  }

  @Test
  void healthNamesTheNodeThatLacksARule() throws Exception {
    startCluster();
    writeRules(BROAD_RULE);
    waitForNodeOutput("accessRuleCount=2");
    Path file = directory.resolve("cluster/b1.yaml");

    Files.writeString(file, baseConfigByFile.get(file) + OPERATOR_RULE);
    runner
        .waitForOutput("cluster health", "ACCESS_RULES_DIFFER.*\\[a1, c1] and \\[b1]")
        .assertExitCode(1);

    Files.writeString(file, baseConfigByFile.get(file) + OPERATOR_RULE + NARROW_RULE + BROAD_RULE);
    runner.runSuccessfully("cluster health --wait 2m");
  }

  @Test
  void healthGivesNoVerdictToACallerWithoutRights() throws Exception {
    startCluster();

    var result =
        runner.runCommand(
            "cluster health --tls-certificate %1$s --tls-key %1$s"
                .formatted(ledgerTls.certificateFile()));

    assertThat(result.assertExitCode(1).stdout()).isEmpty();
    assertThat(result.stderr()).contains("principal=ledger has no rights");
  }

  private void checkTop() throws Exception {
    runner.waitForOutput(
        "log top -n 1",
        "HELD BY\nledger/runaway +2MiB +- +0B/s +0 +ledger +127\\S+ +warehouse \\(32 records\\)\n$");
    JsonNode visibleLogs =
        runner
            .waitForOutput(
                "log top --sort rate -o json --tls-certificate %1$s --tls-key %1$s"
                    .formatted(ledgerTls.certificateFile()),
                "ledger/runaway.*ledger/quiet")
            .parseJson();
    assertThat(visibleLogs.findValuesAsText("name"))
        .containsExactly("ledger/runaway", "ledger/quiet");
    assertThat(runner.waitForOutput("log top --prefix pay", "payroll .* operator").stdout())
        .doesNotContain("ledger");
    runner.runCommand("log top -n 0").assertExitCode(2);
  }

  private void checkLimit(LogWriter runaway, LogWriter quiet, PuffinClient operator)
      throws Exception {
    writeRules(BROAD_RULE + LIMIT);
    waitForMetric("puffin_logs_at_limit 1");
    CompletableFuture<Long> refusedAppend = runaway.appendRecord(PAYLOAD);
    waitUntil(runaway::isStorageFull);
    assertThatThrownBy(() -> runaway.appendRecord(PAYLOAD).get())
        .isInstanceOf(StorageFullException.class)
        .hasMessageContaining("log=ledger/runaway maxRetainedBytes=1MiB");
    quiet.appendRecord(new byte[1]).get();
    runner.waitForOutput("log top", "ledger/runaway +2MiB +1MiB \\(refused\\)");
    runner.runSuccessfully("cluster health --wait 2m");

    operator.dropConsumer("warehouse").get();
    assertThat(refusedAppend.get()).isEqualTo(32);
    waitForMetric("puffin_logs_at_limit 0");
  }

  private void checkInvalidFile(LogWriter writer) throws Exception {
    writeRules("  - {principal: ledger, right: wr");
    waitForMetric("puffin_config_reload_failing 1");
    waitForNodeOutput("Keeping the previous access rules and limits");
    runner
        .waitForOutput("cluster health", "CONFIG_FILE_UNUSABLE.*not valid YAML")
        .assertExitCode(1);
    writer.appendRecord(new byte[1]).get();
  }

  private void checkRevocation(
      PuffinClient client, LogWriter runaway, LogWriter quiet, PuffinClient operator)
      throws Exception {
    TailObserver tail = new TailObserver();
    client.openReader("ledger/runaway").tailRecords(32).subscribe(tail);
    tail.firstPage.get();

    writeRules(NARROW_RULE + "limits: []\n");
    waitForNodeOutput("revoked a right of principal=ledger");

    assertThat(tail.failure.get()).isInstanceOf(RequestRefusedException.class);
    CompletableFuture<Long> deniedAppend = runaway.appendRecord(PAYLOAD);
    assertThat(runaway.waitForTermination().get()).hasMessageContaining("lacks the right");
    assertThat(deniedAppend.handle((_, failure) -> failure).get()).isNotNull();
    assertThat(operator.openReader("ledger/runaway").getRange().get().endSequenceExclusive())
        .isEqualTo(33);
    quiet.appendRecord(new byte[1]).get();
    waitForMetric("puffin_config_reload_failing 0");
  }

  private void startCluster() throws Exception {
    manifest = runner.startCluster("--tls --partitions 8");
    for (JsonNode node : manifest.get("nodes")) {
      Path file = directory.resolve("cluster/" + node.get("id").asText() + ".yaml");
      baseConfigByFile.put(file, Files.readString(file).replace(OPERATOR_RULE, ""));
    }
    ledgerTls = issueCertificate("ledger");
  }

  private TlsSettings issueCertificate(String principal) throws IOException {
    Path authorityFile = Path.of(manifest.get("environment").get("PUFFIN_TLS_CA").asText());
    return CertificateAuthority.openOrCreate(authorityFile.getParent())
        .issueCertificate(principal, List.of());
  }

  private PuffinClient createClient(TlsSettings tls) {
    return PuffinClient.createBuilder(manifest.get("endpoints").asText())
        .setOperationTimeout(Duration.ofMinutes(1))
        .setTlsFiles(tls.certificateFile(), tls.privateKeyFile(), tls.trustedCertificatesFile())
        .build();
  }

  private void writeRules(String rules) throws IOException {
    for (Map.Entry<Path, String> base : baseConfigByFile.entrySet()) {
      Files.writeString(
          base.getKey(),
          "\uFEFF" + (base.getValue() + OPERATOR_RULE + rules).replace("\n", "\r\n"));
    }
  }

  private void waitForNodeOutput(String expectedText) throws Exception {
    for (JsonNode node : manifest.get("nodes")) {
      Path logFile = directory.resolve("cluster/logs/" + node.get("id").asText() + ".log");
      waitUntil(() -> Files.readString(logFile).contains(expectedText));
    }
  }

  private void waitForMetric(String expectedSample) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (JsonNode node : manifest.get("nodes")) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(node.get("adminUrl").asText() + "/metrics")).build();
        waitUntil(
            () ->
                http.send(request, HttpResponse.BodyHandlers.ofString())
                    .body()
                    .contains("\n" + expectedSample));
      }
    }
  }

  /** The test's timeout bounds the wait. */
  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(100);
    }
  }

  private static final class TailObserver implements Flow.Subscriber<List<LogRecord>> {
    final CompletableFuture<List<LogRecord>> firstPage = new CompletableFuture<>();
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(List<LogRecord> records) {
      firstPage.complete(records);
    }

    @Override
    public void onError(Throwable cause) {
      firstPage.completeExceptionally(cause);
      failure.complete(cause);
    }

    @Override
    public void onComplete() {
      onError(new AssertionError("A tail must not complete"));
    }
  }
}
