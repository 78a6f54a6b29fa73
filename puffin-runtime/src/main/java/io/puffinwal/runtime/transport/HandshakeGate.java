package io.puffinwal.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.puffinwal.runtime.EventLoop;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds an accepted socket's first bytes until its handshake may start. A socket that is silent or
 * closes earlier costs no TLS state. Used only on the {@link HandshakeThread}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel does not fail.
final class HandshakeGate extends ChannelInboundHandlerAdapter {
  /** The same as Netty's timeout of the handshake that follows. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Nothing authenticates it, so it affects only the order of handshakes. */
  private static final ByteBuf NODE_HINT =
      Unpooled.wrappedBuffer(TlsContexts.NODE_PROTOCOL_NAME.getBytes(StandardCharsets.US_ASCII));

  private final HandshakeThread thread;
  private final Runnable startHandshake;
  private final Consumer<String> onFailure;
  private final Queue<ByteBuf> heldInput = new ArrayDeque<>(1);
  private EventLoop.@Nullable Timer timer;
  private boolean hasRefused;
  private String closeCause = "connection closed by the other end";

  /** {@code startHandshake} adds the handlers that then receive the held bytes. */
  HandshakeGate(HandshakeThread thread, Runnable startHandshake, Consumer<String> onFailure) {
    this.thread = thread;
    this.startHandshake = startHandshake;
    this.onFailure = onFailure;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timer =
        thread
            .getLoop()
            .schedule(
                TIMEOUT.toNanos(),
                () ->
                    closeSocket(
                        context, "no TLS handshake started in " + TIMEOUT.toSeconds() + " s"));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    boolean isFirst = heldInput.isEmpty();
    // The receive buffer is many times larger than a first message.
    heldInput.add(Unpooled.copiedBuffer(input));
    boolean isFromNode = ByteBufUtil.indexOf(NODE_HINT, input) >= 0;
    input.release();
    context.channel().config().setAutoRead(false);
    if (isFirst && !thread.tryQueueHandshake(isFromNode, () -> openGate(context))) {
      closeSocket(
          context,
          "too many TLS handshakes are waiting: limit=" + HandshakeThread.MAX_QUEUED_COUNT);
    }
  }

  private void openGate(ChannelHandlerContext context) {
    if (context.isRemoved() || !context.channel().isActive() || hasRefused) {
      return;
    }
    startHandshake.run();
    context.channel().config().setAutoRead(true);
    while (!heldInput.isEmpty()) {
      context.fireChannelRead(heldInput.remove());
    }
    context.fireChannelReadComplete();
    if (!context.isRemoved()) {
      context.pipeline().remove(this);
    }
  }

  private void closeSocket(ChannelHandlerContext context, String cause) {
    closeCause = cause;
    hasRefused = true;
    context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    onFailure.accept(closeCause);
    context.fireChannelInactive();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeSocket(context, ConnectionErrors.describeError(cause));
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    heldInput.clear();
    if (timer != null) {
      timer.cancel();
    }
  }
}
