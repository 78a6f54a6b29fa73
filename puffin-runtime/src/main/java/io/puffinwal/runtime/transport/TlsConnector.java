package io.puffinwal.runtime.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authenticates the sockets of one loop on the {@link HandshakeThread}. No frame is sent or
 * delivered before TLS has authenticated the other end.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel does not fail.
final class TlsConnector {
  private static final Logger LOG = LoggerFactory.getLogger(TlsConnector.class);

  private final TlsContexts contexts;
  private final HandshakeThread thread;
  private final IoLoop owner;
  private final TransportStatistics statistics;

  TlsConnector(
      TlsContexts contexts, HandshakeThread thread, IoLoop owner, TransportStatistics statistics) {
    this.contexts = contexts;
    this.thread = thread;
    this.owner = owner;
    this.statistics = statistics;
  }

  /**
   * Establishes or closes {@code connection}. {@code attachChannel} gives it the channel. Call it
   * on the owner, with which the channel is registered.
   */
  void startOutgoing(
      Channel channel,
      InetSocketAddress address,
      NettyConnection connection,
      Runnable attachChannel) {
    TlsMaterial material = contexts.getMaterial();
    Consumer<String> onFailure =
        cause -> {
          statistics.handshakeFailureCount++;
          // Whether the server's alert arrives before the handshake completes is a race.
          connection.closeWithCause(
              cause.startsWith(ConnectionErrors.REFUSAL_PREFIX)
                  ? findOwnExpiry(material).orElse(cause)
                  : cause);
        };
    Consumer<TlsHandshake.Peer> onAuthenticated =
        peer -> {
          statistics.recordPeerCertificate(peer.validity(), Instant.now());
          if (connection.isClosed()) {
            channel.close();
          } else {
            attachChannel.run();
            verifyServer(peer, material, connection, onFailure);
          }
        };
    var handshake = new TlsHandshake(contexts, thread, owner, channel, onAuthenticated, onFailure);
    connection.setPendingHandshake(channel, handshake::cancel);
    thread.moveChannel(
        channel,
        thread.getLoop(),
        () -> {
          if (channel.isActive()) {
            SslHandler handler =
                contexts
                    .getClientContext()
                    .newHandler(channel.alloc(), address.getHostString(), address.getPort());
            handshake.start(handler, material);
          } else {
            owner.execute(() -> onFailure.accept("connection closed by the other end"));
          }
        });
  }

  private static Optional<String> findOwnExpiry(TlsMaterial material) {
    CertificateValidity validity = material.getChainValidity();
    return Instant.now().isAfter(validity.notAfter())
        ? Optional.of(
            ConnectionErrors.REFUSAL_PREFIX + "this process's certificate has expired: " + validity)
        : Optional.empty();
  }

  private void verifyServer(
      TlsHandshake.Peer server,
      TlsMaterial material,
      NettyConnection connection,
      Consumer<String> onFailure) {
    TlsSettings settings = contexts.getSettings();
    Optional<String> ownExpiry = findOwnExpiry(material);
    if (ownExpiry.isPresent()) {
      // A server refuses a resumed session without an alert that would name the cause.
      onFailure.accept(ownExpiry.get());
    } else if (settings.isNodePrincipal(server.getPrincipal())) {
      connection.setExpiryMillis(findNextExpiryMillis(material.chain(), server.chain()));
      connection.establish(server.getPrincipal(), null);
    } else {
      onFailure.accept(
          ConnectionErrors.UNVERIFIED_PEER_PREFIX
              + "the server is not a node: principal='%s' expectedPrefix='%s'"
                  .formatted(server.getPrincipal(), settings.nodePrincipalPrefix()));
    }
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

  /**
   * Call it on the handshake thread, with which the channel is registered. The callbacks run on the
   * owner.
   *
   * @param onPrincipal receives the client's principal, and adds the connection to the channel
   * @param refusalListener receives the host and the cause of a failure
   * @return a supplier, for the handshake thread, of whether the socket is not authenticated
   */
  BooleanSupplier startIncoming(
      Channel channel, Consumer<String> onPrincipal, BiConsumer<String, String> refusalListener) {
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
        };
    Consumer<TlsHandshake.Peer> onAuthenticated =
        peer -> {
          statistics.recordPeerCertificate(peer.validity(), Instant.now());
          onPrincipal.accept(peer.getPrincipal());
        };
    var handshake = new TlsHandshake(contexts, thread, owner, channel, onAuthenticated, onFailure);
    Runnable start =
        () ->
            handshake.start(
                contexts.getServerContext().newHandler(channel.alloc()), contexts.getMaterial());
    channel
        .pipeline()
        .addLast(
            new PlaintextRefuser(),
            new HandshakeGate(
                thread, start, cause -> owner.execute(() -> onFailure.accept(cause))));
    return () -> !handshake.hasSucceeded();
  }
}
