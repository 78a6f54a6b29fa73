package io.puffinwal.runtime.transport;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;

/**
 * The first handler of an incoming connection. It turns a close into an end of output, and discards
 * input until the client closes too. Closing a socket with unread input would reset it, and the
 * client would see that instead of the Failure or TLS alert that names the cause.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timeout closes the channel in any case.
final class LingeringClose extends ChannelDuplexHandler {
  private static final int TIMEOUT_SECONDS = 2;

  private boolean isClosing;

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    DuplexChannel channel = (DuplexChannel) context.channel();
    channel.closeFuture().addListener(closed -> promise.trySuccess());
    if (!isClosing && channel.isOpen()) {
      isClosing = true;
      channel.shutdownOutput();
      channel.config().setAutoRead(true);
      context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isClosing) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }
}
