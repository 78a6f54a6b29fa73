package io.puffinwal.runtime.transport;

import java.security.cert.X509Certificate;
import java.util.stream.Stream;
import java.util.List;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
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
    List<X509Certificate> ownChain = files.getMaterial().chain();
    CertificateValidity ownValidity = files.getMaterial().getChainValidity();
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
            connection.setExpiryMillis(findNextExpiryMillis(ownChain, peerChain));
            connection.establish(principal, null);
          } else {
            onFailure.accept(
                ConnectionErrors.UNVERIFIED_PEER_PREFIX
                    + "the server is not a node: principal='%s' expectedPrefix='%s'"
                        .formatted(principal, settings.nodePrincipalPrefix()));
          }
        };
    addHandler(channel, handler, statistics, onAuthenticated, onFailure);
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
        statistics,
        peerChain -> connection.establish(TlsMaterial.getPrincipal(peerChain.get(0)), acceptor),
        onFailure);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The listener receives the result.
  private static void addHandler(
      Channel channel,
      SslHandler handler,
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
                statistics.recordPeerCertificate(
                    CertificateValidity.ofPeer(session), Instant.now());
                TlsContexts.closeAtPeerExpiry(channel, session);
                onAuthenticated.accept(TlsContexts.getPeerChain(session));
              } else {
                onFailure.accept(ConnectionErrors.describeError(result.cause()));
              }
            });
    channel.pipeline().addLast(handler);
  }
}
