package io.puffinwal.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetNodeMetadata;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.storage.engine.DataDirectory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class NodeServerLifecycleTest {
  private static final String DIRECTORY_VARIABLE = "PUFFIN_CONFIG_STORAGE_DIRECTORY";

  @TempDir Path directory;
  private TlsTestCluster cluster;

  @BeforeEach
  void createCluster() throws Exception {
    cluster = new TlsTestCluster(directory);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  /** The end of the loop releases the TLS contexts that the admin endpoint also uses. */
  @Test
  void closesTheAdminEndpointBeforeTheLoopEnds() throws Exception {
    NodeConfig config = cluster.loadConfig("a1");
    InetSocketAddress adminAddress = Addresses.resolve(config.adminAddress());
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
    NodeServer server = cluster.startNode(config);
    List<Thread> loopThreads =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> !earlierThreads.contains(thread))
            .filter(thread -> thread.getName().startsWith("puffin-node"))
            .toList();
    assertThat(loopThreads).isNotEmpty();

    try (Socket socket = new Socket()) {
      Thread.startVirtualThread(server::close);
      for (Thread thread : loopThreads) {
        thread.join();
      }

      assertThatThrownBy(() -> socket.connect(adminAddress)).isInstanceOf(ConnectException.class);
    }
  }

  @Test
  void refusesUnformattedDirectoryWithoutCreatingIt() {
    NodeConfig config = cluster.loadConfig("a1", Map.of(DIRECTORY_VARIABLE, "unmounted"));

    assertThatThrownBy(() -> cluster.startNode(config))
        .hasMessageContaining("unmounted is not formatted");
    assertThat(config.dataDirectory()).doesNotExist();
  }

  @Test
  void refusesVolatileFileSystemUnlessItIsAllowed() {
    String path = "/dev/shm/" + UUID.randomUUID();
    NodeConfig config = cluster.loadConfig("a1", Map.of(DIRECTORY_VARIABLE, path));
    NodeConfig allowingConfig =
        cluster.loadConfig(
            "a1", Map.of(DIRECTORY_VARIABLE, path, "PUFFIN_CONFIG_STORAGE_ALLOW_VOLATILE", "true"));

    assertThatThrownBy(() -> cluster.startNode(config))
        .hasMessageContaining("volatile file system");
    assertThatThrownBy(() -> cluster.startNode(allowingConfig))
        .hasMessageContaining("is not formatted");
  }

  @Test
  void refusesFileThatHasLostItsLimitsSinceTheLastStart() throws IOException {
    Path file = directory.resolve("a1.yaml");
    String textWithoutLimits = Files.readString(file);
    Files.writeString(
        file, textWithoutLimits + "limits: [{logPrefix: a, maxRetainedBytes: 1GiB}]\n");
    cluster.startNode(cluster.loadConfig("a1")).close();
    Files.writeString(file, textWithoutLimits);

    assertThatThrownBy(() -> cluster.startNode(cluster.loadConfig("a1")))
        .hasMessageContainingAll("write 'limits: []'", "end the file with the line '...'");
  }

  @Test
  @Timeout(60)
  void revokesRightsWhileItWaitsForZooKeeper() throws Exception {
    cluster.stopZooKeeper();
    cluster.startNode(cluster.loadConfig("a1"));
    waitForMetadataResponse(NodeMetadata.class::isInstance);

    Path file = directory.resolve("a1.yaml");
    Files.writeString(file, Files.readString(file).replace("auditor", "successor"));

    waitForMetadataResponse(
        response ->
            response instanceof Failure failure
                && failure.code() == Failure.Code.PERMISSION_DENIED);
  }

  @Test
  void countsRefusalsWhileItWaitsForZooKeeper() throws Exception {
    Path file = directory.resolve("a1.yaml");
    Files.writeString(file, Files.readString(file).replace("auditor", "successor"));
    cluster.stopZooKeeper();
    cluster.startNode(cluster.loadConfig("a1"));

    waitForMetadataResponse(
        response ->
            response instanceof Failure failure
                && failure.code() == Failure.Code.PERMISSION_DENIED);

    assertThat(cluster.sendAdminRequest("a1", "/metrics", true).body())
        .containsPattern("failures_total\\{code=\"permission_denied\"} [1-9]");
  }

  private void waitForMetadataResponse(Predicate<Message> condition) throws Exception {
    String address = cluster.loadConfig("a1").listenAddress();
    CompletableFuture<Void> result = new CompletableFuture<>();
    try (NettyRuntime runtime =
        NettyRuntime.start(
            "test", cluster.issueCertificate("auditor"), result::completeExceptionally)) {
      ConnectionListener listener =
          new ConnectionListener() {
            @Override
            public void handleMessage(long requestId, Message response) {
              if (condition.test(response)) {
                result.complete(null);
              }
            }

            @Override
            public void handleClose(String cause) {}
          };
      while (!result.isDone()) {
        runtime.execute(
            () ->
                runtime
                    .connect(address, TrafficClass.CONTROL, listener)
                    .send(1, new GetNodeMetadata()));
        Thread.sleep(200);
      }
      result.get();
    }
  }

  @Test
  void checkRefusesAnotherZoneThanTheStoredOne() throws Exception {
    NodeConfig config = cluster.loadConfig("a1", Map.of("PUFFIN_CONFIG_ZONE", "a"));
    try (var _ = cluster.startNode(config)) {
      while (StoredClusterState.decodeCopy(DataDirectory.readNodeMetadata(config.dataDirectory()))
          == null) {
        Thread.sleep(50);
      }
    }

    StartChecks.checkNode(config);
    assertThatThrownBy(
            () ->
                StartChecks.checkNode(cluster.loadConfig("a1", Map.of("PUFFIN_CONFIG_ZONE", "b"))))
        .hasMessageContaining("registered in zone a, but its configuration states zone b");
  }

  @Test
  void refusesDirectoryOfAnotherNode() {
    NodeConfig config = cluster.loadConfig("a1", Map.of(DIRECTORY_VARIABLE, "b1"));

    assertThatThrownBy(() -> cluster.startNode(config))
        .hasMessageContaining("belongs to node b1, but nodeId is a1");
  }

  @Test
  void terminatesOnDirectoryOfAnotherCluster() throws IOException {
    NodeConfig config = cluster.loadConfig("a1", Map.of(DIRECTORY_VARIABLE, "other"));
    UUID otherClusterId = UUID.randomUUID();
    DataDirectory.format(config.dataDirectory(), otherClusterId, "a1", config.store());

    assertThat(cluster.startNode(config).awaitTermination().orElseThrow())
        .hasMessageContaining("belongs to cluster " + otherClusterId);
  }

  @Test
  void refusesClientCertificateAsItsOwn() throws IOException {
    String file = cluster.issueCertificate("ledger").certificateFile().toString();
    NodeConfig config =
        cluster.loadConfig(
            "a1",
            Map.of(
                "PUFFIN_CONFIG_TLS_CERTIFICATE_FILE", file,
                "PUFFIN_CONFIG_TLS_PRIVATE_KEY_FILE", file));

    assertThatThrownBy(() -> cluster.startNode(config))
        .hasMessageContaining(
            "its common name is 'ledger', but tls.nodePrincipalPrefix and nodeId");
  }

  /** The shutdown hook is installed only after {@link NodeServer#start} has returned. */
  @Test
  void stopsCleanlyDuringItsWarmUp() throws IOException {
    NodeConfig config = cluster.loadConfig("a1", Map.of("PUFFIN_CONFIG_WARM_UP_DURATION", "30s"));
    CompletableFuture<Boolean> warmUpEnd = new CompletableFuture<>();

    NodeServer server =
        cluster.startNode(
            config,
            (duration, cancellation) -> {
              cancellation.join();
              warmUpEnd.complete(true);
              return 0;
            });
    server.close();

    assertThat(server.awaitTermination()).isEmpty();
    assertThat(warmUpEnd).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void becomesReadyWithItsPeersAndAgainAfterRestart() throws Exception {
    NodeServer server = cluster.startNode(cluster.loadConfig("a1"));
    assertThat(cluster.sendAdminRequest("a1", "/health/live", true).statusCode()).isEqualTo(200);
    assertThat(cluster.sendAdminRequest("a1", "/health/ready", true).statusCode()).isEqualTo(503);
    var anonymousProbe = cluster.sendAdminRequest("a1", "/health/ready", false);
    assertThat(anonymousProbe.statusCode()).isEqualTo(503);
    assertThat(anonymousProbe.body()).isEqualTo("not ready\n");
    cluster.startNode(cluster.loadConfig("b1"));
    cluster.startNode(cluster.loadConfig("c1"));
    cluster.waitUntilReady("a1");

    server.close();
    assertThat(server.awaitTermination()).isEmpty();

    cluster.startNode(cluster.loadConfig("a1"));
    cluster.waitUntilReady("a1");
  }
}
