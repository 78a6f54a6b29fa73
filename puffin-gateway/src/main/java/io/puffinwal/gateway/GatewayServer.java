package io.puffinwal.gateway;

import static io.puffinwal.gateway.CallerConnection.KEEPALIVE_SECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCredentials;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.UnavailableException;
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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A running gateway. Every caller acts with the rights of its client. Thread-safe. */
public final class GatewayServer implements AutoCloseable {
  /** It warns with a stack trace whenever a caller cancels a stream that has unsent data. */
  private static final Logger HANDLER_LOG =
      Logger.getLogger(NettyServerBuilder.class.getPackageName() + ".NettyServerHandler");

  static {
    HANDLER_LOG.setLevel(Level.SEVERE);
  }

  static final int DRAIN_TIMEOUT_SECONDS = 10;

  private static final String ANONYMOUS_TCP_REFUSAL =
      "This gateway has a certificate, whose rights every local user would get, so it refuses TCP callers without one. Start it on a Unix socket with --listen unix:PATH, or with the --listen-* files, or pass --allow-local-callers.";

  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(THREAD_COUNT, NioIoHandler.newFactory());

  private final HealthStatusManager health = new HealthStatusManager();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final PuffinClient client;
  private final Budget connectionBudget;
  private final Budget writerBudget;
  private final MemoryBudget memory;
  private final CallLimiter limiter;
  private final Server server;

  /**
   * Starts to listen. The caller closes {@code client} after the server.
   *
   * @param client has the settings of {@link GatewayLimits#configureClient}, and no callback
   *     executor
   * @param address a resolved {@link InetSocketAddress} or a {@link UnixDomainSocketAddress}
   * @param access null for plaintext
   * @param admitsAnonymousTcp whether a TCP address without {@code access} serves any caller
   * @throws IllegalArgumentException if {@code access} is null and other hosts could connect
   */
  public GatewayServer(
      PuffinClient client,
      SocketAddress address,
      @Nullable CallerAccess access,
      boolean admitsAnonymousTcp,
      GatewayLimits limits)
      throws IOException {
    this.client = client;
    connectionBudget = new Budget("maxConnectionCount", limits.maxConnectionCount());
    writerBudget = new Budget("maxWriterCount", limits.maxWriterCount());
    memory = new MemoryBudget(limits.maxMemoryBytes());
    limiter = new CallLimiter(limits);
    health.setStatus(GatewayGrpc.SERVICE_NAME, ServingStatus.SERVING);
    try {
      NettyServerBuilder builder = createBuilder(address, access);
      if (access == null && !admitsAnonymousTcp && address instanceof InetSocketAddress) {
        Logger.getLogger(GatewayServer.class.getName()).warning(ANONYMOUS_TCP_REFUSAL);
        builder.intercept(
            new CallerRefusal(Status.UNAUTHENTICATED.withDescription(ANONYMOUS_TCP_REFUSAL)));
      }
      Stream.of(
              new GatewayService(client, writerBudget),
              health.getHealthService(),
              ProtoReflectionServiceV1.newInstance())
          .forEach(service -> builder.addService(limiter.limitService(service.bindService())));
      server = builder.build().start();
    } catch (IOException | RuntimeException e) {
      stopEventLoops();
      throw e;
    }
  }

  /** Returns the bound address. */
  public SocketAddress getAddress() {
    return server.getListenSockets().getFirst();
  }

  public GatewayMetrics getMetrics() {
    return new GatewayMetrics(
        connectionBudget.getUsedAmount(),
        limiter.streamBudget.getUsedAmount(),
        limiter.readBudget.getUsedAmount(),
        limiter.consumerBudget.getUsedAmount(),
        writerBudget.getUsedAmount(),
        memory.getUsedBytes(),
        memory.getEvictionCount());
  }

  /**
   * Waits for the end of {@link #close}.
   *
   * @throws PuffinException if the client stops first, after which the gateway can serve nothing
   */
  public void waitForTermination() {
    if (CompletableFuture.anyOf(termination, client.waitForTermination()).join()
        instanceof PuffinException cause) {
      throw cause;
    }
  }

  /**
   * Refuses new calls and appends, and ends the running calls with UNAVAILABLE. It waits up to 10 s
   * for the outcomes of the accepted appends and commits, and for consumers to leave their groups.
   */
  @Override
  public synchronized void close() {
    if (termination.isDone()) {
      return;
    }
    health.enterTerminalState();
    server.shutdown();
    var cause = new UnavailableException("The gateway is stopping");
    List<CompletableFuture<Void>> callEnds = new ArrayList<>();
    for (CallTracker tracker : limiter.listRunningCalls()) {
      tracker.executeTask(() -> tracker.drainCall(cause));
      callEnds.add(tracker.getTermination());
    }
    CompletableFuture.allOf(callEnds.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, DRAIN_TIMEOUT_SECONDS, SECONDS)
        .join();
    server.shutdownNow();
    stopEventLoops();
    termination.complete(null);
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
        access == null ? InsecureServerCredentials.create() : access.createCredentials();
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address, credentials)
            .channelFactory(() -> createListener(address))
            .bossEventLoopGroup(eventLoops)
            .workerEventLoopGroup(eventLoops)
            .directExecutor()
            .addStreamTracerFactory(
                new ServerStreamTracer.Factory() {
                  @Override
                  public CallTracker newServerStreamTracer(String methodName, Metadata headers) {
                    return new CallTracker(memory);
                  }
                })
            // CallTracker limits a request's bytes, which compression would multiply.
            .maxInboundMessageSize(Integer.MAX_VALUE)
            .decompressorRegistry(
                DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, false))
            .flowControlWindow(CallTracker.RECEIVE_WINDOW_BYTES)
            .maxConcurrentCallsPerConnection(4 * CallLimiter.MAX_UNARY_CALL_COUNT)
            .handshakeTimeout(KEEPALIVE_SECONDS, SECONDS)
            .keepAliveTime(KEEPALIVE_SECONDS, SECONDS)
            .keepAliveTimeout(KEEPALIVE_SECONDS, SECONDS)
            .permitKeepAliveTime(5, SECONDS)
            .permitKeepAliveWithoutCalls(true);
    if (address instanceof UnixDomainSocketAddress socketAddress) {
      deleteStaleSocket(socketAddress);
      builder.withChildOption(ChannelOption.SO_KEEPALIVE, null);
    }
    return access == null ? builder : builder.intercept(access);
  }

  private ServerChannel createListener(SocketAddress address) {
    ServerChannel listener =
        address instanceof UnixDomainSocketAddress
            ? new NioServerDomainSocketChannel()
            : new NioServerSocketChannel();
    listener.pipeline().addFirst(new ConnectionAcceptor(connectionBudget));
    return listener;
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
