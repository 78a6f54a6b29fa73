package io.puffinwal.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.InsecureServerCredentials;
import io.grpc.Server;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptors;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.gateway.v1.GatewayGrpc;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.concurrent.ForkJoinPool;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** A running gateway. Every caller acts with the rights of its client. Thread-safe. */
public final class GatewayServer implements AutoCloseable {
  /** gRPC resets a stream beyond this size without a reason, so the calls' own limit is lower. */
  private static final int MAX_MESSAGE_BYTES = 4 * BidirectionalCall.MAX_REQUEST_BYTES;

  /** It warns with a stack trace whenever a caller cancels a stream that has unsent data. */
  private static final Logger HANDLER_LOG =
      Logger.getLogger(NettyServerBuilder.class.getPackageName() + ".NettyServerHandler");

  static {
    HANDLER_LOG.setLevel(Level.SEVERE);
  }

  /** A connection whose peer has vanished is closed after twice this time. */
  private static final int KEEPALIVE_SECONDS = 20;

  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(THREAD_COUNT, NioIoHandler.newFactory());

  // It is never shut down, because the client can report outcomes later. Its idle threads exit.
  private final ForkJoinPool executor =
      new ForkJoinPool(THREAD_COUNT, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);

  private final Server server;

  /**
   * Starts to listen. The caller closes {@code client} after the server.
   *
   * @param client has no callback executor
   * @param address a resolved {@link InetSocketAddress} or a {@link UnixDomainSocketAddress}
   * @param access null for plaintext
   * @throws IllegalArgumentException if {@code access} is null and other hosts could connect
   */
  public GatewayServer(
      PuffinClient client,
      SocketAddress address,
      @Nullable CallerAccess access,
      GatewayLimits limits)
      throws IOException {
    try {
      NettyServerBuilder builder = createBuilder(address, access);
      var health = new HealthStatusManager();
      health.setStatus(GatewayGrpc.SERVICE_NAME, ServingStatus.SERVING);
      server =
          builder
              .addService(
                  ServerInterceptors.intercept(
                      new GatewayService(client, executor, limits),
                      new CallLimiter(limits.maxStreamCount())))
              .addService(health.getHealthService())
              .addService(ProtoReflectionServiceV1.newInstance())
              .build()
              .start();
    } catch (IOException | RuntimeException e) {
      stopEventLoops();
      throw e;
    }
  }

  /** Returns the bound address. */
  public SocketAddress getAddress() {
    return server.getListenSockets().getFirst();
  }

  public void waitForTermination() throws InterruptedException {
    server.awaitTermination();
  }

  /** Ends all calls, which closes their writers and consumers. */
  @Override
  public void close() {
    server.shutdownNow();
    stopEventLoops();
  }

  private void stopEventLoops() {
    var _ = eventLoops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }

  private NettyServerBuilder createBuilder(SocketAddress address, @Nullable CallerAccess access)
      throws IOException {
    if (access == null) {
      checkPlaintextAddress(address);
    }
    ServerCredentials credentials =
        access == null ? InsecureServerCredentials.create() : access.loadCredentials();
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address, credentials)
            .channelType(NioServerSocketChannel.class)
            .bossEventLoopGroup(eventLoops)
            .workerEventLoopGroup(eventLoops)
            .directExecutor()
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .keepAliveTime(KEEPALIVE_SECONDS, SECONDS)
            .keepAliveTimeout(KEEPALIVE_SECONDS, SECONDS)
            .permitKeepAliveTime(5, SECONDS)
            .permitKeepAliveWithoutCalls(true);
    if (address instanceof UnixDomainSocketAddress socketAddress) {
      deleteStaleSocket(socketAddress);
      builder
          .channelType(NioServerDomainSocketChannel.class)
          .withChildOption(ChannelOption.SO_KEEPALIVE, null);
    }
    return access == null ? builder : builder.intercept(access);
  }

  static void checkPlaintextAddress(SocketAddress address) {
    if (address instanceof InetSocketAddress inetAddress
        && !inetAddress.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "Callers get the gateway's rights, so an address other than loopback needs mutual TLS and a list of callers: address="
              + inetAddress.getHostString());
    }
  }

  /** Deletes the socket that a killed gateway has left. Any other file makes the bind fail. */
  private static void deleteStaleSocket(UnixDomainSocketAddress address) throws IOException {
    Path path = address.getPath();
    if (Files.exists(path) && isSocket(path)) {
      try {
        SocketChannel.open(address).close();
      } catch (ConnectException _) {
        Files.delete(path);
      }
    }
  }

  private static boolean isSocket(Path path) throws IOException {
    int mode = (int) Files.getAttribute(path, "unix:mode", LinkOption.NOFOLLOW_LINKS);
    return (mode & 0170000) == 0140000; // S_IFMT and S_IFSOCK
  }
}
