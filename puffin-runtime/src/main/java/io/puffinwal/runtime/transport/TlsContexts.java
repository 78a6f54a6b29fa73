package io.puffinwal.runtime.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** BoringSSL contexts for mutual TLS 1.3 that follow changes of their files. Thread-safe. */
public final class TlsContexts {
  private static final Logger LOG = LoggerFactory.getLogger(TlsContexts.class);

  private record Snapshot(TlsMaterial material, SslContext client, SslContext server) {}

  private final TlsSettings settings;
  private volatile Snapshot snapshot;
  private volatile @Nullable String reloadError;

  TlsContexts(TlsSettings settings) {
    this.settings = settings;
    snapshot = createSnapshot(TlsMaterial.load(settings));
  }

  /** Returns the principal of the other end of a completed handshake. */
  public static String getPeerPrincipal(SSLSession session) throws SSLPeerUnverifiedException {
    return TlsMaterial.getPrincipal((X509Certificate) session.getPeerCertificates()[0]);
  }

  public TlsSettings getSettings() {
    return settings;
  }

  public TlsMaterial getMaterial() {
    return snapshot.material;
  }

  /** Returns a context that requires a trusted client certificate. */
  public SslContext getServerContext() {
    return snapshot.server;
  }

  /** Returns a context that verifies the server's certificate and host name. */
  SslContext getClientContext() {
    return snapshot.client;
  }

  /** Returns true while the files are invalid, and their last valid contents remain in use. */
  public boolean hasReloadError() {
    return reloadError != null;
  }

  /** Reads the files, which may block, and applies them if they are valid and have changed. */
  synchronized void reloadFiles() {
    try {
      TlsMaterial material = TlsMaterial.load(settings);
      if (!material.equals(snapshot.material)) {
        snapshot = createSnapshot(material);
        LOG.info("Reloaded TLS files: {}", material);
      }
      reloadError = null;
    } catch (IllegalArgumentException e) {
      String error = String.valueOf(e.getMessage());
      if (!error.equals(reloadError)) {
        LOG.warn("Keeping the previous TLS certificate. {}", error);
      }
      reloadError = error;
    }
  }

  private Snapshot createSnapshot(TlsMaterial material) {
    try {
      return new Snapshot(
          material,
          buildContext(
              material,
              SslContextBuilder.forClient()
                  .keyManager(material.privateKey(), material.chain())
                  .endpointIdentificationAlgorithm("HTTPS")),
          buildContext(
              material,
              SslContextBuilder.forServer(material.privateKey(), material.chain())
                  .clientAuth(ClientAuth.REQUIRE)));
    } catch (SSLException e) {
      throw new IllegalArgumentException(
          "Cannot use TLS certificate %s: %s".formatted(settings.certificateFile(), e), e);
    }
  }

  private static SslContext buildContext(TlsMaterial material, SslContextBuilder builder)
      throws SSLException {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .trustManager(material.trustedCertificates())
        .option(OpenSslContextOption.USE_TASKS, true)
        .build();
  }
}
