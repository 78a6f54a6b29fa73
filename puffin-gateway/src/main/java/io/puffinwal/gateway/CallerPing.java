package io.puffinwal.gateway;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Round trips of HTTP/2 pings on one connection, one at a time. A caller answers a ping behind
 * everything that it has sent before, so after the answer the gateway has seen each earlier
 * cancellation. Runs on the connection's event loop.
 */
final class CallerPing extends Http2FrameListenerDecorator {
  /** It differs from the payloads of gRPC's own pings. */
  private static final long PAYLOAD = 0x70756666696EL;

  private final Http2ConnectionHandler handler;
  private final Channel channel;

  /** Each is a pending operation of a call, which the call's limits count. */
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();

  /** How many of the waiting tasks precede the unanswered ping, or 0 without one. */
  private int coveredTaskCount;

  private CallerPing(Http2ConnectionHandler handler, Channel channel) {
    super(handler.decoder().frameListener());
    this.handler = handler;
    this.channel = channel;
  }

  /** {@code channel} must be open, and have had a call. */
  static CallerPing attachToChannel(Channel channel) {
    Http2ConnectionHandler handler = channel.pipeline().get(Http2ConnectionHandler.class);
    var ping = new CallerPing(handler, channel);
    handler.decoder().frameListener(ping);
    var _ = channel.closeFuture().addListener(_ -> ping.runTasks(ping.waitingTasks.size()));
    return ping;
  }

  /** Runs such tasks in order, once a later ping is answered or the connection has closed. */
  void runAfterAnswer(Runnable task) {
    waitingTasks.add(task);
    if (coveredTaskCount == 0) {
      sendPing();
    }
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext context, long payload) throws Http2Exception {
    if (payload == PAYLOAD) {
      runTasks(coveredTaskCount);
      sendPing();
    } else {
      super.onPingAckRead(context, payload);
    }
  }

  private void sendPing() {
    coveredTaskCount = waitingTasks.size();
    if (coveredTaskCount > 0) {
      ChannelHandlerContext context = channel.pipeline().context(handler);
      var _ = handler.encoder().writePing(context, false, PAYLOAD, context.newPromise());
      context.flush();
    }
  }

  private void runTasks(int taskCount) {
    coveredTaskCount = 0;
    for (int index = 0; index < taskCount; index++) {
      waitingTasks.remove().run();
    }
  }
}
