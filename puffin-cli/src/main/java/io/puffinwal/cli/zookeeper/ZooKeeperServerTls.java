package io.puffinwal.cli.zookeeper;

import io.puffinwal.runtime.transport.PeerTrustManager;
import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.server.metadata.EnsembleMonitor;
import io.puffinwal.server.metadata.ReloadingSslContext;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.metrics.impl.DefaultMetricsProvider;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Makes the ZooKeeper server of this process take its certificates from {@link TlsFiles}.
 * ZooKeeper's own loader validates nothing, and its file watcher misses symbolic links. ZooKeeper
 * instantiates the nested classes by name, which is why the files are static.
 */
public final class ZooKeeperServerTls {
  private static volatile @Nullable TlsFiles files;

  /** Supplies the context of client and quorum connections. */
  public static final class ContextSupplier implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      return new ReloadingSslContext(getFiles());
    }
  }

  /** Repeats the check of a client's certificate after the handshake, as ZooKeeper requires. */
  public static final class AuthenticationProvider extends X509AuthenticationProvider {
    public AuthenticationProvider() {
      super(new PeerTrustManager(() -> getFiles().getMaterial().trustedCertificates()), null);
    }
  }

  /** Adds the gauge that {@link EnsembleMonitor} reads. */
  public static final class MetricsProvider extends DefaultMetricsProvider {
    @Override
    public void start() {
      getRootContext()
          .registerGauge(
              EnsembleMonitor.RELOAD_FAILING_GAUGE,
              () -> getFiles().getReloadError() == null ? 0 : 1);
    }
  }

  private ZooKeeperServerTls() {}

  /**
   * Requires certificates from clients and peers, and starts to reload the files.
   *
   * @throws IllegalArgumentException if the files are unusable for a server at {@code host}
   */
  static void enableTls(Properties properties, ZooKeeperSettings.Tls tls, String host) {
    TlsFiles serverFiles = tls.loadFiles();
    serverFiles.addValidator(material -> material.validateForServer(host));
    serverFiles.scheduleReloads(
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tls-reload").daemon().factory()));
    files = serverFiles;

    properties.setProperty("serverCnxnFactory", NettyServerCnxnFactory.class.getName());
    properties.setProperty("sslQuorum", "true");
    properties.setProperty("authProvider.x509", AuthenticationProvider.class.getName());
    properties.setProperty("metricsProvider.className", MetricsProvider.class.getName());
    // A peer connects from any of its addresses. Its certificate already grants all access.
    properties.setProperty("ssl.quorum.clientHostnameVerification", "false");
    for (String prefix : List.of("ssl.", "ssl.quorum.")) {
      properties.setProperty(prefix + "context.supplier.class", ContextSupplier.class.getName());
      properties.setProperty(prefix + "clientAuth", "need");
      properties.setProperty(prefix + "enabledProtocols", "TLSv1.3");
    }
  }

  private static TlsFiles getFiles() {
    return Objects.requireNonNull(files);
  }
}
