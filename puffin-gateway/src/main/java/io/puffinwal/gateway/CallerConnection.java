package io.puffinwal.gateway;

import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import io.grpc.netty.shaded.io.netty.handler.timeout.IdleStateEvent;
import io.grpc.netty.shaded.io.netty.handler.timeout.IdleStateHandler;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * The first handler of a caller's channel, through which a call reaches the channel that gRPC
 * hides. Only {@link #executeTask} is thread-safe.
 */
final class CallerConnection extends IdleStateHandler {
  /** A running peer answers a ping at this interval. */
  static final int KEEPALIVE_SECONDS = 20;

  private static final ThreadLocal<CallerConnection> READING_CONNECTION = new ThreadLocal<>();

  private final class ReadMarker extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      READING_CONNECTION.set(CallerConnection.this);
      try {
        context.fireChannelRead(message);
      } finally {
        READING_CONNECTION.remove();
      }
    }
  }

  private final Channel channel;

  /** Each read has at most a page and its end in it. The first task is scheduled. */
  private final Queue<Runnable> pacedTasks = new ArrayDeque<>();

  private boolean hasRead;
  private @Nullable CallerPing ping;
  private @Nullable CertificateMonitor certificateMonitor;

  CallerConnection(Channel channel) {
    super(2 * KEEPALIVE_SECONDS + 1, 0, 0);
    this.channel = channel;
  }

  /** Returns the connection whose input this thread handles, as it does when a call starts. */
  static CallerConnection getReadingConnection() {
    return Objects.requireNonNull(READING_CONNECTION.get());
  }

  /** TLS delivers the input that arrives with the handshake's end in a task of its own. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (!hasRead) {
      hasRead = true;
      ChannelHandlerContext tls = context.pipeline().context(SslHandler.class);
      context.pipeline().addAfter((tls == null ? context : tls).name(), null, new ReadMarker());
    }
    super.channelRead(context, message);
  }

  /** After a missed ping, gRPC waits to write its last frame, which a full socket never accepts. */
  @Override
  protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
    closeSocket();
  }

  /** Queues {@code task} on the connection's event loop. */
  void executeTask(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException _) {
      // The gateway has stopped, and its client reports the last outcomes.
    }
  }

  /** Runs such tasks in order, and the event loop's other tasks between any two of them. */
  void executePacedTask(Runnable task) {
    pacedTasks.add(task);
    if (pacedTasks.size() == 1) {
      executeTask(this::runPacedTask);
    }
  }

  /** Runs {@code task} once the caller has answered a later ping, or the connection has closed. */
  void runAfterRoundTrip(Runnable task) {
    if (!isOpen()) {
      task.run();
      return;
    }
    if (ping == null) {
      ping = CallerPing.attachToChannel(channel);
    }
    ping.runAfterAnswer(task);
  }

  /** Starts the monitor at the connection's first call. */
  CertificateMonitor getCertificateMonitor(
      CallerAccess.ChainValidator validator, SSLSession session) throws SSLPeerUnverifiedException {
    if (certificateMonitor == null) {
      certificateMonitor =
          new CertificateMonitor(channel, validator.createTest(session), this::closeSocket);
    }
    return certificateMonitor;
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  boolean isSocketFull() {
    return !channel.isWritable();
  }

  /** Runs {@code action} when the earlier frames are written, or the connection has closed. */
  void runAfterWrites(Runnable action) {
    ChannelHandlerContext context = channel.pipeline().context(this);
    if (context == null) {
      action.run();
    } else {
      var _ = context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> action.run());
    }
  }

  /** Bypasses gRPC's handlers, which would wait until they have written their last frame. */
  void closeSocket() {
    ChannelHandlerContext context = channel.pipeline().context(this);
    if (context != null) {
      var _ = context.close();
    }
  }

  private void runPacedTask() {
    pacedTasks.element().run();
    pacedTasks.remove();
    if (!pacedTasks.isEmpty()) {
      executeTask(this::runPacedTask);
    }
  }
}
