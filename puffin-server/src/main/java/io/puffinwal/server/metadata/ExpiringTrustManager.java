package io.puffinwal.server.metadata;

import io.puffinwal.runtime.transport.PeerCheck;
import io.puffinwal.runtime.transport.PeerTrustManager;
import io.puffinwal.runtime.transport.TlsFiles;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes each connection that it has accepted once its {@link PeerCheck} fails. ZooKeeper exposes
 * its sockets and engines only to the trust manager. Thread-safe.
 */
final class ExpiringTrustManager extends X509ExtendedTrustManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExpiringTrustManager.class);
  private static final long CHECK_INTERVAL_SECONDS = 1;

  /** The keys are sockets and engines, and weak because nothing reports their closure. */
  private static final Map<Object, PeerCheck> CHECK_BY_CONNECTION = new WeakHashMap<>();

  static {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("zookeeper-tls-expiry").daemon().factory())
            .scheduleWithFixedDelay(
                ExpiringTrustManager::closeExpiredConnections,
                CHECK_INTERVAL_SECONDS,
                CHECK_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
  }

  private final PeerTrustManager delegate;
  private final TlsFiles files;

  ExpiringTrustManager(TlsFiles files) {
    this.files = files;
    delegate = new PeerTrustManager(() -> files.getMaterial().trustedCertificates());
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType, socket);
    addConnection(socket, chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType, engine);
    addConnection(engine, chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType, socket);
    addConnection(socket, chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType, engine);
    addConnection(engine, chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }

  private void addConnection(Object connection, X509Certificate[] chain) {
    synchronized (ExpiringTrustManager.class) {
      CHECK_BY_CONNECTION.put(connection, new PeerCheck(files, List.of(chain)));
    }
  }

  private static synchronized void closeExpiredConnections() {
    for (var entries = CHECK_BY_CONNECTION.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Object, PeerCheck> entry = entries.next();
      Object connection = entry.getKey();
      if (!entry.getValue().isValid()) {
        entries.remove();
        // Closing a socket waits for a blocked write.
        Thread.startVirtualThread(() -> closeConnection(connection));
      }
    }
  }

  /** A closed engine passes no data, so ZooKeeper's read timeout then closes its socket. */
  private static void closeConnection(Object connection) {
    try {
      if (connection instanceof SSLEngine engine) {
        engine.closeOutbound();
        engine.closeInbound();
      } else {
        ((Socket) connection).close();
      }
    } catch (IOException e) {
      // An engine always reports that the peer has not sent its close_notify.
      LOGGER.debug("Closed a connection whose peer certificate has expired or is not trusted", e);
    }
  }
}
