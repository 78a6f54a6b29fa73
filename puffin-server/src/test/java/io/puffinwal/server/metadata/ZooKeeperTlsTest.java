package io.puffinwal.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.CertificateAuthority;
import io.puffinwal.server.fixture.ClusterStates;
import io.puffinwal.server.lifecycle.ClusterBootstrap;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.auth.ProviderRegistry;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ZooKeeperTlsTest {
  private static final String HOST = "127.0.0.1";

  @TempDir private Path directory;
  private Map<String, String> serverProperties;
  private CertificateAuthority authority;
  private ServerCnxnFactory server;

  @BeforeEach
  void startServer() throws Exception {
    authority = CertificateAuthority.openOrCreate(directory.resolve("authority"));
    TlsSettings identity = authority.issueCertificate("zookeeper", List.of(HOST));
    serverProperties =
        Map.of(
            ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY,
            NettyServerCnxnFactory.class.getName(),
            "zookeeper.authProvider.x509",
            X509AuthenticationProvider.class.getName(),
            "zookeeper.ssl.keyStore.location",
            identity.certificateFile().toString(),
            "zookeeper.ssl.keyStore.type",
            "PEM",
            "zookeeper.ssl.trustStore.location",
            identity.trustedCertificatesFile().toString(),
            "zookeeper.ssl.trustStore.type",
            "PEM");
    serverProperties.forEach(System::setProperty);
    ProviderRegistry.reset();
    server = ServerCnxnFactory.createFactory();
    server.configure(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, -1, true);
    server.startup(new ZooKeeperServer(directory.toFile(), directory.toFile(), 250));
  }

  @AfterEach
  void stopServer() {
    server.shutdown();
    serverProperties.keySet().forEach(System::clearProperty);
  }

  @Test
  void acceptsCertificateOfTrustedAuthority() throws Exception {
    try (var bootstrap = openBootstrap(authority, Duration.ofMinutes(1))) {
      UUID clusterId =
          bootstrap.initializeCluster(ClusterStates.listRegistrations(3, 1), 8).clusterId();
      assertThat(bootstrap.readClusterId("a1")).isEqualTo(clusterId);
    }
  }

  @Test
  void refusesCertificateOfAnotherAuthority() throws Exception {
    var foreignAuthority = CertificateAuthority.openOrCreate(directory.resolve("foreign"));
    try (var bootstrap = openBootstrap(foreignAuthority, Duration.ofSeconds(2))) {
      assertThatThrownBy(bootstrap::findClusterState).hasMessageContaining("TLS settings");
    }
  }

  private ClusterBootstrap openBootstrap(CertificateAuthority issuer, Duration timeout)
      throws Exception {
    Path keyStoreFile = issuer.issueNodeCertificate("a1", List.of(HOST)).certificateFile();
    var tls = new ZooKeeperSettings.Tls(keyStoreFile, directory.resolve("authority/ca.crt"));
    return ClusterBootstrap.open(
        new ZooKeeperSettings(HOST + ":" + server.getLocalPort(), tls), timeout);
  }
}
