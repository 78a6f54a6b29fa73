package io.puffinwal.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Frames;

/**
 * Precedes a server's TLS handler and tells a client without TLS why it is refused. That client's
 * input is discarded until it closes or the handshake times out.
 */
final class PlaintextRefuser extends ChannelInboundHandlerAdapter {
  /** The first byte of a TLS connection. That of a frame is 0. */
  private static final byte TLS_HANDSHAKE_RECORD = 22;

  private static final Failure REFUSAL =
      new Failure(
          Failure.Code.PERMISSION_DENIED,
          "The node requires TLS. Configure a client certificate, its key and the trusted authorities.");

  private boolean hasRefused;

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    if (!hasRefused && in.getByte(in.readerIndex()) == TLS_HANDSHAKE_RECORD) {
      context.fireChannelRead(in);
      context.pipeline().remove(this);
      return;
    }
    in.release();
    if (!hasRefused) {
      hasRefused = true;
      ByteBuf frame = context.alloc().buffer();
      Frames.writeFrame(frame, 0, REFUSAL);
      context.writeAndFlush(frame);
    }
  }
}
