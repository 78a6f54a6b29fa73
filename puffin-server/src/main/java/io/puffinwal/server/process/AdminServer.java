package io.puffinwal.server.process;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.runtime.transport.SocketLimiter;
import io.puffinwal.runtime.transport.TlsContexts;
import io.puffinwal.runtime.transport.TlsMaterial;
import io.puffinwal.server.process.AdminRoutes.Caller;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP listener for {@link AdminRoutes}, on its own thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed channel operation closes the channel.
final class AdminServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdminServer.class);
  private static final int MAX_BODY_BYTES = 1024;
  private static final int IDLE_TIMEOUT_SECONDS = 120;

  private final EventLoopGroup group;

  private AdminServer(EventLoopGroup group) {
    this.group = group;
  }

  /** Listens on {@code address}; with {@code tls}, a client has a trusted certificate or none. */
  static AdminServer start(String address, @Nullable TlsContexts tls, AdminRoutes routes)
      throws IOException {
    InetSocketAddress socketAddress = Addresses.resolve(address);
    AdminServer server =
        new AdminServer(
            new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("puffin-admin", true), NioIoHandler.newFactory()));
    SocketLimiter limiter = new SocketLimiter(ProcessBudget.MAX_ADMIN_SOCKET_COUNT);
    ChannelFuture bind =
        new ServerBootstrap()
            .group(server.group)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(channel, tls, routes);
                    limiter.addSocket(channel, () -> true);
                  }
                })
            .bind(socketAddress)
            .awaitUninterruptibly();
    if (!bind.isSuccess()) {
      server.close();
      throw new IOException(
          "Cannot listen on admin.address %s: %s".formatted(address, bind.cause().getMessage()),
          bind.cause());
    }
    return server;
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static Caller identifyCaller(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    if (handler == null) {
      return new Caller.Plaintext();
    }
    try {
      return new Caller.Authenticated(TlsContexts.getPeerPrincipal(handler.engine().getSession()));
    } catch (SSLPeerUnverifiedException _) {
      return new Caller.Anonymous();
    }
  }

  private static void addHandlers(Channel channel, @Nullable TlsContexts tls, AdminRoutes routes) {
    if (tls != null) {
      TlsMaterial material = tls.getMaterial();
      SslHandler handler = tls.getServerContext().newHandler(channel.alloc());
      handler.engine().setWantClientAuth(true);
      handler
          .handshakeFuture()
          .addListener(
              result -> {
                if (result.isSuccess() && identifyCaller(channel) instanceof Caller.Authenticated) {
                  SSLSession session = handler.engine().getSession();
                  tls.closeWhenInvalid(
                      channel,
                      TlsContexts.getPeerChain(session),
                      material.getPeerValidity(session));
                }
              });
      channel.pipeline().addLast(handler);
    }
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
            new HttpServerCodec(),
            new HttpServerKeepAliveHandler(),
            new HttpObjectAggregator(MAX_BODY_BYTES),
            new SimpleChannelInboundHandler<FullHttpRequest>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request)
                  throws IOException {
                // A client that reads no responses must not make them accumulate.
                if (request.decoderResult().isFailure() || !channel.isWritable()) {
                  context.close();
                } else {
                  context.writeAndFlush(routes.handleRequest(request, identifyCaller(channel)));
                }
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                LOGGER.debug("Closing admin connection {}: {}", channel, cause.getClass());
                context.close();
              }
            });
  }
}
