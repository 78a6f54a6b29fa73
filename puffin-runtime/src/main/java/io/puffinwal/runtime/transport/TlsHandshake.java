package io.puffinwal.runtime.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Establishes a connection once TLS has authenticated its other end. No frame is sent earlier. */
final class TlsHandshake {
  private static final Logger LOG = LoggerFactory.getLogger(TlsHandshake.class);

  private TlsHandshake() {}

  static void startOutgoing(
      Channel channel,
      SslHandler handler,
      TlsFiles files,
      NettyConnection connection,
      TransportStatistics statistics) {
    Consumer<String> onFailure =
        cause -> {
          statistics.handshakeFailureCount++;
          connection.closeWithCause(cause);
        };
    TlsSettings settings = files.getSettings();
    TlsMaterial material = files.getMaterial();
    CertificateValidity ownValidity = material.getChainValidity();
    Consumer<List<X509Certificate>> onAuthenticated =
        peerChain -> {
          String principal = TlsMaterial.getPrincipal(peerChain.get(0));
          if (Instant.now().isAfter(ownValidity.notAfter())) {
            // A server refuses a resumed session without an alert that would name the cause.
            onFailure.accept(
                ConnectionErrors.REFUSAL_PREFIX
                    + "this process's certificate has expired: "
                    + ownValidity);
          } else if (settings.isNodePrincipal(principal)) {
            connection.setExpiryMillis(findNextExpiryMillis(material.chain(), peerChain));
            connection.establish(principal, null);
          } else {
            onFailure.accept(
                ConnectionErrors.UNVERIFIED_PEER_PREFIX
                    + "the server is not a node: principal='%s' expectedPrefix='%s'"
                        .formatted(principal, settings.nodePrincipalPrefix()));
          }
        };
    addHandler(channel, handler, material, statistics, onAuthenticated, onFailure);
  }

  /** Counts every presented certificate, because the other end's validated path is unknown. */
  private static long findNextExpiryMillis(
      List<X509Certificate> ownChain, List<X509Certificate> peerChain) {
    long nowMillis = System.currentTimeMillis();
    return Stream.concat(ownChain.stream(), peerChain.stream())
        .mapToLong(certificate -> certificate.getNotAfter().toInstant().toEpochMilli())
        .filter(expiryMillis -> expiryMillis > nowMillis)
        .min()
        .orElse(nowMillis);
  }

  static void startIncoming(
      Channel channel,
      SslHandler handler,
      TlsMaterial material,
      Function<Connection, ConnectionListener> acceptor,
      NettyConnection connection,
      TransportStatistics statistics,
      BiConsumer<String, String> refusalListener) {
    String host =
        channel.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "";
    Consumer<String> onFailure =
        cause -> {
          // Refused clients retry several times a second; logging backs off exponentially.
          long count = ++statistics.handshakeFailureCount;
          if (count <= 16 || Long.bitCount(count) == 1) {
            LOG.warn("Refused a connection from {}: {} (count={})", host, cause, count);
          }
          refusalListener.accept(host, cause);
          connection.closeWithCause(cause);
        };
    channel.pipeline().addLast(new PlaintextRefuser());
    addHandler(
        channel,
        handler,
        material,
        statistics,
        peerChain -> connection.establish(TlsMaterial.getPrincipal(peerChain.get(0)), acceptor),
        onFailure);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The listener receives the result.
  private static void addHandler(
      Channel channel,
      SslHandler handler,
      TlsMaterial material,
      TransportStatistics statistics,
      Consumer<List<X509Certificate>> onAuthenticated,
      Consumer<String> onFailure) {
    // Frames are already packed into large buffers, which the handler need not coalesce.
    handler.setWrapDataSize(0);
    handler
        .handshakeFuture()
        .addListener(
            result -> {
              if (result.isSuccess()) {
                SSLSession session = handler.engine().getSession();
                CertificateValidity validity = material.getPeerValidity(session);
                statistics.recordPeerCertificate(validity, Instant.now());
                TlsContexts.closeAtExpiry(channel, validity);
                onAuthenticated.accept(TlsContexts.getPeerChain(session));
              } else {
                onFailure.accept(ConnectionErrors.describeError(result.cause()));
              }
            });
    channel.pipeline().addLast(handler);
  }
}
