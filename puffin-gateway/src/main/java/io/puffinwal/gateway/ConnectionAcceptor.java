package io.puffinwal.gateway;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;

/** The first handler of the listening channel. It limits the connections, which gRPC does not. */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
  private final Budget connectionBudget;

  ConnectionAcceptor(Budget connectionBudget) {
    this.connectionBudget = connectionBudget;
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
    channel.pipeline().addFirst(new CallerConnection(channel));
    context.fireChannelRead(channel);
  }
}
