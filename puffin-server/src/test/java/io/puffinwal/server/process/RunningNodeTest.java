package io.puffinwal.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.ChangeConsumer;
import io.puffinwal.protocol.message.Delete;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Relay;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StartRebalance;
import io.puffinwal.protocol.message.StateNotice;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.StoreCursors;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.Trim;
import io.puffinwal.runtime.transport.TlsMaterial;
import io.puffinwal.runtime.transport.TlsSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Access control and the admin endpoint of a running TLS cluster. */
@Timeout(180)
class RunningNodeTest {
  private static final Path HOME = Path.of(System.getProperty("puffin.home"));
  private static final Pattern METRIC_NAME = Pattern.compile("\\b((?:puffin|process)_[a-z_]+)");
  private static final QuorumLogId LEDGER_LOG =
      QuorumLogId.ofMetadataLog(LogName.of("ledger/7"), 8);
  private static final Append APPEND =
      new Append(
          LEDGER_LOG,
          1,
          new Position(0, 0),
          0,
          RecordBatch.create(LEDGER_LOG, 0, List.of(new byte[1])));

  private static TlsTestCluster cluster;

  @BeforeAll
  @Timeout(180)
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TlsTestCluster(directory);
    cluster.startAllNodes();
    // Some series exist only for a registered consumer.
    assertThat(sendRequest("warehouse", createConsumerChange(ChangeConsumer.Operation.OPEN)))
        .isInstanceOf(StateNotice.class);
  }

  @AfterAll
  static void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void admitsRequestsWithinRights() throws Exception {
    assertThat(sendRequest("auditor", new GetStatus(LEDGER_LOG, 0)))
        .isInstanceOf(StatusResponse.class);
    assertThat(sendRequest("ledger", new Seal(LEDGER_LOG, 1, 7, 0)))
        .isInstanceOf(StatusResponse.class);
  }

  @Test
  void admitsOnlyRegisteredNodesAsNodes() throws Exception {
    GetStatus request = new GetStatus(LEDGER_LOG, 0);

    assertDenied("puffin-node-a2", request, "principal=puffin-node-a2 names no registered node");
    assertThat(
            cluster
                .sendAdminRequest(
                    "a1", "/metrics", true, cluster.issueCertificate("puffin-node-a2"))
                .statusCode())
        .isEqualTo(403);
  }

  @ParameterizedTest
  @MethodSource("listWriteRequests")
  void refusesWriteByReader(Message request) throws Exception {
    assertDenied("auditor", request, "lacks the right WRITE for log=ledger/7");
  }

  static List<Message> listWriteRequests() {
    return List.of(
        new Seal(LEDGER_LOG, 9, 7, 0),
        APPEND,
        new Trim(LEDGER_LOG, new Position(1, 1, 1)),
        new Delete(LEDGER_LOG));
  }

  @Test
  void refusesWriterOutsideItsRights() throws Exception {
    QuorumLogId otherLog = QuorumLogId.ofMetadataLog(LogName.of("payroll/7"), 8);

    assertDenied("ledger", new GetStatus(otherLog, 0), "lacks the right READ for log=payroll/7");
    assertDenied("ledger", new Relay("a1", 0, APPEND), "lacks the right PEER");
    assertDenied("ledger", new StartRebalance(), "lacks the right ADMIN");
  }

  @Test
  void refusesAConsumersRequestsFromOtherPrincipals() throws Exception {
    assertDenied(
        "auditor", createConsumerChange(ChangeConsumer.Operation.OPEN), "lacks the right CONSUME");
    assertDenied(
        "ledger",
        createConsumerChange(ChangeConsumer.Operation.START_DROP),
        "lacks the right CONSUME");
    assertDenied(
        "mirror", createConsumerChange(ChangeConsumer.Operation.START_DROP), "owner=warehouse");
    assertDenied(
        "mirror",
        new StoreCursors(
            LEDGER_LOG.partition(), 1, List.of(new StoreCursors.Cursor(LEDGER_LOG.name(), 5))),
        "owner=warehouse");
  }

  private static ChangeConsumer createConsumerChange(ChangeConsumer.Operation operation) {
    return new ChangeConsumer(operation, 0, 1, 0, "feed", "ledger/", 0);
  }

  @Test
  void checksRightsAfterAConnectionHasMovedToTheBulkThread() throws Exception {
    assertThat(sendRequest("auditor", TrafficClass.BULK, new GetStatus(LEDGER_LOG, 0)))
        .isInstanceOf(StatusResponse.class);
    assertThat(sendRequest("auditor", TrafficClass.BULK, APPEND))
        .asString()
        .contains("lacks the right WRITE");
  }

  @Test
  void refusesPrincipalWithoutRule() throws Exception {
    assertDenied("intern", new GetStatus(LEDGER_LOG, 0), "principal=intern has no rights");
  }

  @Test
  void servesOnlyHealthToPrincipalWithoutRule() throws Exception {
    TlsSettings tls = cluster.issueCertificate("intern");

    assertThat(cluster.sendAdminRequest("a1", "/metrics", true, tls).statusCode()).isEqualTo(403);
    assertThat(cluster.sendAdminRequest("a1", "/health/live", true, tls).statusCode())
        .isEqualTo(200);
  }

  @Test
  void servesOnlyHealthWithoutCertificate() throws Exception {
    var metrics = cluster.sendAdminRequest("a1", "/metrics", false);

    assertThat(metrics.statusCode()).isEqualTo(403);
    assertThat(metrics.body()).isEqualTo("/metrics needs a client certificate\n");
    assertThat(cluster.sendAdminRequest("a1", "/health/live", false).statusCode()).isEqualTo(200);
    assertThat(cluster.sendAdminRequest("a1", "/health/ready", false).body()).isEqualTo("ready\n");
  }

  /**
   * A client omits a certificate whose issuer the server has not requested, so this one has the
   * name of the trusted issuer. Only its signature is invalid.
   */
  @ParameterizedTest
  @ValueSource(strings = {"/metrics", "/health/live"})
  void refusesUntrustedCertificateOnTheAdminPort(String path, @TempDir Path directory)
      throws Exception {
    TlsSettings trustedTls = cluster.issueCertificate("auditor");
    TlsSettings untrustedTls = signWithUntrustedKey(trustedTls, directory);

    assertThatIOException()
        .isThrownBy(() -> cluster.sendAdminRequest("a1", path, true, untrustedTls));
    assertThat(cluster.sendAdminRequest("a1", path, true, trustedTls).statusCode()).isEqualTo(200);
  }

  /** Returns {@code tls} with a copy of its certificate that is signed by its own key. */
  private static TlsSettings signWithUntrustedKey(TlsSettings tls, Path directory)
      throws Exception {
    TlsMaterial material = TlsMaterial.load(tls);
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(material.privateKey());
    Path certificateFile = directory.resolve("untrusted.crt");
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(certificateFile))) {
      writer.writeObject(new JcaX509v3CertificateBuilder(material.getCertificate()).build(signer));
    }
    return new TlsSettings(certificateFile, tls.privateKeyFile(), tls.trustedCertificatesFile());
  }

  @ParameterizedTest
  @ValueSource(strings = {"alerts.yaml", "dashboard.json"})
  void exportsEverySeriesThatMonitoringQueries(String fileName) throws Exception {
    String queries = Files.readString(HOME.resolve("deploy/monitoring").resolve(fileName));
    String samples = scrapeMetrics().replaceAll("(?m)^#.*$", "");

    assertThat(findMatches(METRIC_NAME, queries))
        .hasSizeGreaterThan(10)
        .isSubsetOf(findMatches(METRIC_NAME, samples));
    Pattern selector = Pattern.compile("(puffin_\\w+\\{\\w+=\"\\w+\"})");
    assertThat(findMatches(selector, queries.replace("\\", "").replace("!=", "=")))
        .isNotEmpty()
        .isSubsetOf(findMatches(selector, samples));
  }

  @Test
  void documentsExactlyTheExportedMetrics() throws Exception {
    String manual = Files.readString(HOME.resolve("docs/operate/monitoring.md"));

    assertThat(findMatches(Pattern.compile("`(puffin_\\w+)`"), manual))
        .isEqualTo(findMatches(Pattern.compile("# TYPE (puffin_\\w+)"), scrapeMetrics()));
  }

  @Test
  void countsRefusalsWithoutNamingLogOrPrincipal() throws Exception {
    sendRequest("auditor", APPEND);

    assertThat(scrapeMetrics())
        .containsPattern("puffin_request_failures_total\\{code=\"permission_denied\"} [1-9]")
        .doesNotContain("ledger", "auditor");
  }

  @Test
  void countsARefusalThatAHandlerSends() throws Exception {
    double previousCount = readDenialCount();

    sendRequest("mirror", createConsumerChange(ChangeConsumer.Operation.START_DROP));

    assertThat(readDenialCount()).isGreaterThan(previousCount);
  }

  private static double readDenialCount() throws Exception {
    Pattern sample = Pattern.compile("failures_total\\{code=\"permission_denied\"} (\\S+)");
    return Double.parseDouble(findMatches(sample, scrapeMetrics()).iterator().next());
  }

  private static String scrapeMetrics() throws Exception {
    return cluster.sendAdminRequest("a1", "/metrics", true).body();
  }

  private static Set<String> findMatches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).collect(Collectors.toSet());
  }

  private static void assertDenied(String principal, Message request, String expectedDescription)
      throws Exception {
    Failure failure = (Failure) sendRequest(principal, request);
    assertThat(failure.code()).isEqualTo(Failure.Code.PERMISSION_DENIED);
    assertThat(failure.description()).contains(expectedDescription);
  }

  private static Message sendRequest(String principal, Message request) throws Exception {
    return sendRequest(principal, TrafficClass.CONTROL, request);
  }

  private static Message sendRequest(String principal, TrafficClass trafficClass, Message request)
      throws Exception {
    return cluster.sendRequest("a1", principal, trafficClass, request);
  }
}
