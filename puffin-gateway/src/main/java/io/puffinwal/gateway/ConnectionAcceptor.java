package io.puffinwal.gateway;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Objects;

/**
 * The first handler of the listening channel. It limits the connections, which gRPC does not, and
 * tells a new call its channel, which gRPC hides.
 */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
  private static final ThreadLocal<ChannelHandlerContext> READING_CONTEXT = new ThreadLocal<>();

  private final Budget connectionBudget;

  ConnectionAcceptor(Budget connectionBudget) {
    this.connectionBudget = connectionBudget;
  }

  /** Returns the context before gRPC's handlers, of the channel whose input this thread handles. */
  static ChannelHandlerContext getReadingContext() {
    return Objects.requireNonNull(READING_CONTEXT.get());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    try {
      connectionBudget.acquireAmount(1);
    } catch (Failures.LimitException _) {
      channel.unsafe().closeForcibly(); // It has no event loop yet.
      return;
    }
    var _ = channel.closeFuture().addListener(_ -> connectionBudget.releaseAmount(1));
    channel.pipeline().addFirst(new ReadMarker());
    context.fireChannelRead(channel);
  }

  private static final class ReadMarker extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      READING_CONTEXT.set(context);
      try {
        context.fireChannelRead(message);
      } finally {
        READING_CONTEXT.remove();
      }
    }
  }
}
