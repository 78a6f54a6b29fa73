package io.puffinwal.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.Delete;
import io.puffinwal.protocol.message.EncodedRequest;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Forward;
import io.puffinwal.protocol.message.ForwardFailure;
import io.puffinwal.protocol.message.ForwardedRequest;
import io.puffinwal.protocol.message.GetReleaseLimits;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.ListMetadataLogs;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.Trim;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** With TLS and access rules, a request that a1 forwards to a2 has only its caller's rights. */
@Timeout(180)
@Tag("slow")
class ForwardedRightsTest {
  private static final QuorumLogId LEDGER_LOG = createLogId("ledger/7");

  private static TlsTestCluster cluster;
  private static Path auditDirectory;

  @BeforeAll
  @Timeout(180)
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TlsTestCluster(directory, List.of("a1", "a2", "b1", "c1"));
    // Only the forwarder has a rule for this principal.
    Path forwarderConfig = directory.resolve("a1.yaml");
    Files.writeString(
        forwarderConfig,
        Files.readString(forwarderConfig)
            + "  - {principal: intern, right: write, logPrefix: ledger/}\n");
    cluster.startAllNodes();
    auditDirectory = cluster.loadConfig("a2").dataDirectory().resolve("audit");
  }

  @AfterAll
  static void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void auditsAnOpenUnderTheCallersPrincipal() throws Exception {
    // The node votes for some of the logs.
    StatusResponse response;
    int logNumber = 0;
    do {
      Seal seal = new Seal(createLogId("ledger/open-" + ++logNumber), 1, 7, 0);
      response = (StatusResponse) forwardRequest("ledger", seal);
    } while (response.result() != Result.OK);

    assertThat(response.principal()).isEqualTo("ledger");
    assertThat(waitForAuditLines("ledger/open-" + logNumber + "\""))
        .singleElement()
        .asString()
        .contains("\"event\":\"open\"", "\"principal\":\"ledger\"", "\"result\":\"ok\"");
  }

  @Test
  void auditsADenialUnderTheCallersPrincipal() throws Exception {
    assertDenied("auditor", new Seal(createLogId("ledger/denied"), 1, 7, 0), "right WRITE");

    assertThat(waitForAuditLines("ledger/denied"))
        .singleElement()
        .asString()
        .contains("\"principal\":\"auditor\"", "\"result\":\"permission_denied\"");
  }

  @ParameterizedTest
  @MethodSource("listWriteRequests")
  void refusesWriteByReader(Message request) throws Exception {
    assertDenied("auditor", request, "lacks the right WRITE for log=ledger/7");
  }

  static List<Message> listWriteRequests() {
    return List.of(
        new Seal(LEDGER_LOG, 9, 7, 0),
        new Trim(LEDGER_LOG, new Position(1, 1, 1)),
        new Delete(LEDGER_LOG));
  }

  @Test
  void refusesWriterOutsideItsRights() throws Exception {
    assertDenied("ledger", new GetStatus(createLogId("payroll/7"), 0), "lacks the right READ");
    assertDenied("ledger", new ListMetadataLogs(0, "payroll/", "", true), "lacks the right READ");
    assertDenied("ledger", new GetReleaseLimits(1, 1, List.of()), "lacks the right PEER");
  }

  @Test
  void appliesTheRulesOfTheTarget() throws Exception {
    assertDenied("intern", new GetStatus(LEDGER_LOG, 0), "principal=intern has no rights");
  }

  @Test
  void acceptsACallersIdentityOnlyFromANode() throws Exception {
    EncodedRequest seal = EncodedRequest.encodeRequest(new Seal(LEDGER_LOG, 9, 7, 0));
    var envelope = new ForwardedRequest(true, "ledger", "127.0.0.1", false, seal);

    assertThat(sendRequest("auditor", envelope)).asString().contains("lacks the right PEER");
    assertThat(forwardRequest("auditor", envelope)).asString().contains("cannot be forwarded");
  }

  private static QuorumLogId createLogId(String name) {
    return QuorumLogId.ofMetadataLog(LogName.of(name), 8);
  }

  private static void assertDenied(String principal, Message request, String expectedDescription)
      throws Exception {
    Failure failure = (Failure) forwardRequest(principal, request);
    assertThat(failure.code()).isEqualTo(Failure.Code.PERMISSION_DENIED);
    assertThat(failure.description()).contains(expectedDescription);
  }

  /** Repeats the request while the forwarder finds the target unresponsive. */
  private static Message forwardRequest(String principal, Message request) throws Exception {
    Message response;
    do {
      response = sendRequest(principal, new Forward("a2", EncodedRequest.encodeRequest(request)));
    } while (response instanceof ForwardFailure);
    return response;
  }

  private static Message sendRequest(String principal, Message request) throws Exception {
    return cluster.sendRequest("a1", principal, TrafficClass.CONTROL, request);
  }

  private static List<String> waitForAuditLines(String text) throws Exception {
    List<String> lines = new ArrayList<>();
    while (lines.isEmpty()) {
      Thread.sleep(50);
      try (Stream<Path> files = Files.list(auditDirectory)) {
        for (Path file : files.toList()) {
          Files.readAllLines(file).stream().filter(line -> line.contains(text)).forEach(lines::add);
        }
      }
    }
    return lines;
  }
}
