package io.puffinwal.runtime.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Contexts for mutual TLS 1.3 that follow changes of their files. They use BoringSSL, or the JDK's
 * implementation where that native library cannot be loaded. Thread-safe.
 */
public final class TlsContexts {
  /** A node offers this ALPN protocol, which no server selects, to skip a queue of handshakes. */
  static final String NODE_PROTOCOL_NAME = "puffin-node";

  private record Snapshot(SslContext client, SslContext server) {}

  private final TlsFiles files;
  private final AtomicBoolean isReleased = new AtomicBoolean();
  private final Map<Channel, PeerCheck> peerChecks = new ConcurrentHashMap<>();

  /** Until then, each handshake has already validated its chain with the current authorities. */
  private volatile boolean haveAuthoritiesChanged;

  @SuppressWarnings("NullAway.Init") // addValidator applies the current material.
  private volatile Snapshot snapshot;

  public TlsContexts(TlsSettings settings) {
    files = new TlsFiles(settings);
    // The first validator runs last, so it receives only material that all others have accepted.
    files.addValidator(material -> snapshot = createSnapshot(material, settings));
  }

  /**
   * Closes {@code channel} at the end of {@code validity}, or after a reload that ends the trust in
   * {@code peerChain}.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Cancelling the timer cannot fail.
  public void closeWhenInvalid(
      Channel channel, List<X509Certificate> peerChain, CertificateValidity validity) {
    peerChecks.put(channel, new PeerCheck(files, peerChain));
    channel.closeFuture().addListener(closed -> peerChecks.remove(channel));
    Duration remaining = Duration.between(Instant.now(), validity.notAfter());
    Future<?> timer =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), remaining.toMillis() + 1, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(closed -> timer.cancel(false));
  }

  /** Reads the files, which may block, and closes the connections that they no longer trust. */
  void reloadFiles() {
    List<X509Certificate> authorities = getMaterial().trustedCertificates();
    files.reloadFiles();
    if (haveAuthoritiesChanged || !authorities.equals(getMaterial().trustedCertificates())) {
      haveAuthoritiesChanged = true;
      peerChecks.forEach(
          (channel, check) -> {
            if (!check.isValid()) {
              var unused = channel.close();
            }
          });
    }
  }

  /** Returns the principal of the other end of a completed handshake. */
  public static String getPeerPrincipal(SSLSession session) throws SSLPeerUnverifiedException {
    return TlsMaterial.getPrincipal((X509Certificate) session.getPeerCertificates()[0]);
  }

  /** Returns the certificates that the other end of a completed handshake has presented. */
  public static List<X509Certificate> getPeerChain(SSLSession session)
      throws SSLPeerUnverifiedException {
    return Arrays.stream(session.getPeerCertificates()).map(X509Certificate.class::cast).toList();
  }

  public TlsSettings getSettings() {
    return files.getSettings();
  }

  public TlsFiles getFiles() {
    return files;
  }

  public TlsMaterial getMaterial() {
    return files.getMaterial();
  }

  /** Returns a context that requires a trusted client certificate. */
  public SslContext getServerContext() {
    return snapshot.server;
  }

  /** Returns a context that verifies the server's certificate and host name. */
  SslContext getClientContext() {
    return snapshot.client;
  }

  /**
   * Frees the native contexts once their connections have closed. Their finalizers cannot do that
   * after the application's class loader has closed, which they would then keep alive.
   */
  void releaseContexts() {
    if (!isReleased.getAndSet(true)) {
      ReferenceCountUtil.release(snapshot.client);
      ReferenceCountUtil.release(snapshot.server);
    }
  }

  private static Snapshot createSnapshot(TlsMaterial material, TlsSettings settings) {
    // BoringSSL loads a P-521 key, but offers no signature algorithm for it in a handshake.
    if (material.privateKey() instanceof ECKey key
        && key.getParams().getOrder().bitLength() > 384) {
      throw new IllegalArgumentException("its EC key must be on the curve P-256 or P-384");
    }
    ApplicationProtocolConfig protocols =
        settings.isNodePrincipal(TlsMaterial.getPrincipal(material.chain().get(0)))
            ? new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                NODE_PROTOCOL_NAME)
            : ApplicationProtocolConfig.DISABLED;
    try {
      return new Snapshot(
          buildContext(
              material,
              SslContextBuilder.forClient()
                  .keyManager(material.privateKey(), material.chain())
                  .applicationProtocolConfig(protocols)
                  .endpointIdentificationAlgorithm("HTTPS")),
          buildContext(
              material,
              SslContextBuilder.forServer(material.privateKey(), material.chain())
                  .clientAuth(ClientAuth.REQUIRE)));
    } catch (SSLException e) {
      throw new IllegalArgumentException(e.toString(), e);
    }
  }

  private static SslContext buildContext(TlsMaterial material, SslContextBuilder builder)
      throws SSLException {
    return builder
        .protocols("TLSv1.3")
        .trustManager(new PeerTrustManager(material::trustedCertificates))
        .option(OpenSslContextOption.USE_TASKS, true)
        .build();
  }
}
