package io.puffinwal.server.process;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.runtime.transport.TlsMaterial;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.CertificateAuthority;
import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.config.NodeConfigLoader;
import io.puffinwal.server.lifecycle.ClusterBootstrap;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.metadata.ZooKeeperServers;
import io.puffinwal.server.warmup.WarmUpWorkload;
import io.puffinwal.storage.engine.DataDirectory;
import io.puffinwal.testing.LoopbackSubnets;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.curator.test.TestingServer;

/** ZooKeeper and the formatted directories of nodes with mutual TLS, in this process. */
final class TlsTestCluster implements AutoCloseable {
  static final List<String> NODE_IDS = List.of("a1", "b1", "c1");

  private final Path directory;
  private final List<String> nodeIds;
  private final String subnet = LoopbackSubnets.choosePrefix();
  private final TestingServer zooKeeper;
  private final CertificateAuthority authority;
  private final TlsSettings monitoringTls;
  private final List<NodeServer> servers = new ArrayList<>();

  TlsTestCluster(Path directory) throws Exception {
    this(directory, NODE_IDS);
  }

  TlsTestCluster(Path directory, List<String> nodeIds) throws Exception {
    this.nodeIds = nodeIds;
    this.directory = directory;
    zooKeeper = ZooKeeperServers.startServer();
    authority = CertificateAuthority.openOrCreate(directory.resolve("tls"));
    monitoringTls = issueCertificate("prometheus");
    Files.writeString(directory.resolve("secret"), "0123456789abcdef".repeat(4));
    List<NodeRegistration> registrations = new ArrayList<>();
    for (String nodeId : nodeIds) {
      authority.issueNodeCertificate(nodeId, List.of(getHost(nodeId)));
      Files.writeString(directory.resolve(nodeId + ".yaml"), formatConfig(nodeId));
      registrations.add(
          new NodeRegistration(nodeId, nodeId.substring(0, 1), loadConfig(nodeId).listenAddress()));
    }
    try (var bootstrap =
        ClusterBootstrap.open(loadConfig("a1").zooKeeper(), Duration.ofMinutes(1))) {
      UUID clusterId = bootstrap.initializeCluster(registrations, 8).clusterId();
      for (String nodeId : nodeIds) {
        NodeConfig config = loadConfig(nodeId);
        DataDirectory.format(config.dataDirectory(), clusterId, nodeId, config.store());
      }
    }
  }

  NodeConfig loadConfig(String nodeId) {
    return loadConfig(nodeId, Map.of());
  }

  NodeConfig loadConfig(String nodeId, Map<String, String> environment) {
    return NodeConfigLoader.loadConfig(directory.resolve(nodeId + ".yaml"), environment);
  }

  void stopZooKeeper() throws IOException {
    zooKeeper.stop();
  }

  TlsSettings issueCertificate(String principal) throws IOException {
    return authority.issueCertificate(principal, List.of());
  }

  NodeServer startNode(NodeConfig config) throws IOException {
    return startNode(config, (duration, cancellation) -> 0);
  }

  NodeServer startNode(NodeConfig config, WarmUpWorkload workload) throws IOException {
    servers.add(NodeServer.start(config, workload));
    return servers.getLast();
  }

  void startAllNodes() throws Exception {
    for (String nodeId : nodeIds) {
      startNode(loadConfig(nodeId));
    }
    for (String nodeId : nodeIds) {
      waitUntilReady(nodeId);
    }
  }

  void waitUntilReady(String nodeId) throws Exception {
    while (sendAdminRequest(nodeId, "/health/ready", true).statusCode() != 200) {
      Thread.sleep(100);
    }
  }

  /** Sends one request on a new connection with a certificate of {@code principal}. */
  Message sendRequest(String nodeId, String principal, TrafficClass trafficClass, Message request)
      throws Exception {
    CompletableFuture<Message> response = new CompletableFuture<>();
    String address = loadConfig(nodeId).listenAddress();
    try (NettyRuntime runtime =
        NettyRuntime.start("test", issueCertificate(principal), response::completeExceptionally)) {
      NodeChannel channel =
          new NodeChannel(
              runtime,
              runtime,
              address,
              Hello.ANY_CLUSTER,
              nodeId,
              trafficClass,
              new ChannelListener() {});
      runtime.execute(() -> channel.request(request, Duration.ofMinutes(1), response::complete));
      return response.get();
    }
  }

  HttpResponse<String> sendAdminRequest(String nodeId, String path, boolean hasCertificate)
      throws Exception {
    return sendAdminRequest(nodeId, path, hasCertificate, monitoringTls);
  }

  HttpResponse<String> sendAdminRequest(
      String nodeId, String path, boolean hasCertificate, TlsSettings tls) throws Exception {
    TlsMaterial material = TlsMaterial.load(tls);
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(material.trustedCertificates());
    if (hasCertificate) {
      builder.keyManager(material.privateKey(), material.chain());
    }
    URI uri = URI.create("https://" + loadConfig(nodeId).adminAddress() + path);
    try (HttpClient client =
        HttpClient.newBuilder().sslContext(((JdkSslContext) builder.build()).context()).build()) {
      return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  @Override
  public void close() throws IOException {
    servers.forEach(NodeServer::close);
    zooKeeper.close();
  }

  private String getHost(String nodeId) {
    return subnet + (1 + nodeIds.indexOf(nodeId));
  }

  private String formatConfig(String nodeId) {
    return """
      nodeId: %1$s
      listenAddress: %2$s:19400
      warmUpDuration: 0
      admin.address: %2$s:19401
      storage: {directory: %1$s, capacity: 64MiB}
      zookeeper.connectString: %3$s
      zookeeper.secretFile: secret
      tls:
        certificateFile: tls/puffin-node-%1$s.pem
        privateKeyFile: tls/puffin-node-%1$s.pem
        trustedCertificatesFile: tls/ca.crt
      quotas: [{logPrefix: team/, maxSpaceShare: 50%%}]
      access:
        - {principal: prometheus, right: read, logPrefix: no-logs/}
        - {principal: ledger, right: write, logPrefix: ledger/}
        - {principal: auditor, right: read, logPrefix: ledger/}
        - {principal: warehouse, right: consume, logPrefix: ledger/}
        - {principal: mirror, right: consume, logPrefix: ledger/}
      """
        .formatted(nodeId, getHost(nodeId), zooKeeper.getConnectString());
  }
}
