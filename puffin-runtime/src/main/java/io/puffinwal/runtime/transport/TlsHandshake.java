package io.puffinwal.runtime.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Runs one socket's TLS handshake on the {@link HandshakeThread}, and then moves the socket to the
 * loop that owns its connection. It holds what arrives meanwhile.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The listeners receive the results.
final class TlsHandshake extends ChannelInboundHandlerAdapter {
  /** The certificates that the other end has presented. */
  record Peer(List<X509Certificate> chain, CertificateValidity validity) {
    String getPrincipal() {
      return TlsMaterial.getPrincipal(chain.get(0));
    }
  }

  private final TlsContexts contexts;
  private final HandshakeThread thread;
  private final IoLoop owner;
  private final Channel channel;
  private final Consumer<Peer> onAuthenticated;
  private final Consumer<String> onFailure;

  /** At most one socket read, because reading is disabled from the handshake's end on. */
  private final Queue<Object> heldInput = new ArrayDeque<>(1);

  private @Nullable Throwable firstError;

  // Confined to the handshake thread.
  private boolean isRunning;
  private boolean hasSucceeded;

  /**
   * Exactly one of the callbacks runs, on {@code owner}. {@code onAuthenticated} adds the handler
   * that then receives the held input.
   */
  TlsHandshake(
      TlsContexts contexts,
      HandshakeThread thread,
      IoLoop owner,
      Channel channel,
      Consumer<Peer> onAuthenticated,
      Consumer<String> onFailure) {
    this.contexts = contexts;
    this.thread = thread;
    this.owner = owner;
    this.channel = channel;
    this.onAuthenticated = onAuthenticated;
    this.onFailure = onFailure;
  }

  /** Call it on the handshake thread, with which the channel is registered. */
  void start(SslHandler handler, TlsMaterial material) {
    isRunning = true;
    // Frames are already packed into large buffers, which the handler need not coalesce.
    handler.setWrapDataSize(0);
    handler
        .handshakeFuture()
        .addListener(
            result -> {
              isRunning = false;
              hasSucceeded = result.isSuccess();
              if (result.isSuccess()) {
                SSLSession session = handler.engine().getSession();
                Peer peer =
                    new Peer(TlsContexts.getPeerChain(session), material.getPeerValidity(session));
                thread.moveChannel(channel, owner, () -> finishHandshake(peer));
              } else {
                String cause = ConnectionErrors.describeError(result.cause());
                owner.execute(() -> onFailure.accept(cause));
                // The handler sends its alert after it has called this listener.
                thread.getLoop().execute(channel::close);
              }
            });
    channel.pipeline().addLast(handler, this);
    channel.config().setAutoRead(true);
  }

  /** Returns true once the channel has started to move. Call it on the handshake thread. */
  boolean hasSucceeded() {
    return hasSucceeded;
  }

  /** Closes the socket if the handshake is running. Thread-safe. */
  void cancel() {
    thread
        .getLoop()
        .execute(
            () -> {
              if (isRunning) {
                channel.close();
              }
            });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    heldInput.add(message);
  }

  /** With TLS 1.3, a server refuses a certificate after the client's handshake has succeeded. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    firstError = firstError == null ? cause : firstError;
    context.close();
  }

  private void finishHandshake(Peer peer) {
    if (firstError == null && channel.isActive()) {
      channel.pipeline().remove(this);
      contexts.closeWhenInvalid(channel, peer.chain, peer.validity);
      onAuthenticated.accept(peer);
      ChannelHandlerContext context = channel.pipeline().context(SslHandler.class);
      while (context != null && !heldInput.isEmpty()) {
        context.fireChannelRead(heldInput.remove());
      }
    } else {
      onFailure.accept(
          firstError == null
              ? "connection closed by the other end"
              : ConnectionErrors.describeError(firstError));
      if (channel.isRegistered()) {
        channel.close();
      }
    }
    heldInput.forEach(ReferenceCountUtil::release);
    heldInput.clear();
  }
}
