package io.puffinwal.runtime.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link EventLoop} and {@link Network}: one daemon thread runs the state machine
 * and its sockets. Name resolution runs on helper threads, and TLS handshakes on a {@link
 * HandshakeThread}. A runtime that listens has a {@link SocketThread} for the sockets of its bulk
 * connections.
 *
 * <p>{@link #execute}, {@link #listen} and {@link #close} are thread-safe. Tasks submitted after
 * the runtime has stopped are discarded.
 */
public final class NettyRuntime extends IoLoop implements Network, AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

  /** With two, a plan of the controller does not delay the decoding of a state. */
  private static final int CONTROL_THREAD_COUNT = 2;

  /** Nodes run on Linux; applications that embed the client may be developed elsewhere. */
  private static final boolean HAS_EPOLL = Epoll.isAvailable();

  private final FlushScheduler flushScheduler;
  private final TransportStatistics statistics = new TransportStatistics();
  private final @Nullable TlsContexts tls;
  private final @Nullable HandshakeThread handshakeThread;
  private final @Nullable TlsConnector tlsConnector;
  private final boolean isBulkThread;
  private final ExecutorService helperExecutor;
  private final ExecutorService controlExecutor;

  private final HostResolver resolver;
  private final SocketSupplier sockets;
  private final ChannelGroup serverChannels;
  private final String threadName;

  private volatile @Nullable SocketThread bulkThread;
  private volatile BiConsumer<String, String> refusalListener = (host, cause) -> {};

  private NettyRuntime(
      String threadName,
      @Nullable TlsContexts tls,
      @Nullable NettyRuntime parent,
      FlushScheduler flushScheduler,
      Consumer<Throwable> onFatalError) {
    super(threadName, createIoHandlerFactory(), flushScheduler, onFatalError);
    isBulkThread = parent != null;
    if (tls == null || parent != null) {
      handshakeThread = parent == null ? null : parent.handshakeThread;
    } else {
      handshakeThread =
          new HandshakeThread(
              threadName + "-tls",
              createIoHandlerFactory(),
              cause -> execute(() -> reportFatalError(cause)));
      // A fatal error closes the listening sockets too.
      var unused = getTermination().thenRun(handshakeThread.getLoop()::requestStop);
    }
    tlsConnector =
        tls == null || handshakeThread == null
            ? null
            : new TlsConnector(tls, handshakeThread, this, statistics);
    this.flushScheduler = flushScheduler;
    this.threadName = threadName;
    this.tls = tls;
    helperExecutor =
        Executors.newCachedThreadPool(new DefaultThreadFactory(threadName + "-helper", true));
    controlExecutor =
        Executors.newFixedThreadPool(
            CONTROL_THREAD_COUNT, new DefaultThreadFactory(threadName + "-control", true));

    resolver = new HostResolver(this, helperExecutor, InetAddress::getAllByName);
    sockets =
        new SocketSupplier(
            this, helperExecutor, HAS_EPOLL ? EpollSocketChannel::new : NioSocketChannel::new);
    serverChannels = new DefaultChannelGroup(getNettyLoop(), true);
  }

  private static IoHandlerFactory createIoHandlerFactory() {
    return HAS_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /**
   * Starts the thread.
   *
   * @param tlsSettings null for plaintext
   * @param onFatalError called at most once, on the loop, with an exception that escaped a task,
   *     timer or listener. Nothing else runs afterwards, and all connections close
   * @throws IllegalArgumentException if a TLS file is unreadable or invalid
   */
  public static NettyRuntime start(
      String threadName, @Nullable TlsSettings tlsSettings, Consumer<Throwable> onFatalError) {
    TlsContexts tls = tlsSettings == null ? null : new TlsContexts(tlsSettings);
    NettyRuntime runtime =
        new NettyRuntime(threadName, tls, /* parent= */ null, new FlushScheduler(), onFatalError);
    runtime.start();
    if (runtime.tls != null) {
      runtime.scheduleTlsReload(runtime.tls);
    }
    return runtime;
  }

  @Override
  public <T> void offloadTask(Supplier<T> task, Consumer<T> onResult) {
    SocketThread bulk = startBulkThread();
    bulk.submitTask(
        () -> {
          T result = task.get();
          bulk.submitToOwner(0, () -> onResult.accept(result));
        });
  }

  @Override
  public <T> void offloadControlTask(Supplier<T> task, Consumer<T> onResult) {
    controlExecutor.execute(
        () -> {
          try {
            T result = task.get();
            execute(() -> runGuarded(onResult.getClass(), () -> onResult.accept(result)));
          } catch (Throwable cause) {
            execute(() -> reportFatalError(cause));
          }
        });
  }

  /** Returns the kernel's boot id, which containers on one machine share. */
  @Override
  public String getMachineId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns live counters, which may be read only on the loop. */
  public TransportStatistics getStatistics() {
    return statistics;
  }

  /** Returns the current TLS contexts, or null for plaintext. */
  public @Nullable TlsContexts getTlsContexts() {
    return tls;
  }

  @Override
  public ByteBuf allocateBuffer(int capacityBytes) {
    return ALLOCATOR.directBuffer(capacityBytes, capacityBytes);
  }

  @Override
  public Connection connect(
      String address, TrafficClass trafficClass, ConnectionListener listener) {
    SocketThread bulk = bulkThread;
    if (trafficClass == TrafficClass.BULK && bulk != null) {
      OffloadedConnection offloaded =
          new OffloadedConnection(bulk, ALLOCATOR, listener, trafficClass, null);
      offloaded.connect(address);
      return offloaded;
    }
    NettyConnection connection = createConnection(false);
    connection.setListener(listener);
    connection.setTrafficClass(trafficClass);
    resolveAndConnect(connection, address);
    return connection;
  }

  void resolveAndConnect(NettyConnection connection, String address) {
    try {
      InetSocketAddress name = Addresses.parse(address);
      resolver.resolveHost(
          name.getHostString(),
          addresses -> sockets.prepareSocket(() -> connectChannel(connection, name, addresses)));
    } catch (IllegalArgumentException e) {
      connection.closeWithCause(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Binds {@code address} and returns the bound address; port 0 selects a free port. Blocks, so it
   * must not be called on the loop.
   *
   * @param acceptor called on the loop for each connection, after its TLS handshake
   */
  public InetSocketAddress listen(String address, Function<Connection, ConnectionListener> acceptor)
      throws IOException {
    return listen(address, Integer.MAX_VALUE, acceptor);
  }

  /** Passes the host and the cause of each failed incoming TLS handshake to {@code listener}. */
  public void setHandshakeRefusalListener(BiConsumer<String, String> listener) {
    refusalListener = listener;
  }

  /**
   * Like {@link #listen(String, Function)}. Above {@code maxSocketCount} accepted sockets, it
   * closes the oldest one that is in its TLS handshake or already closing.
   */
  public InetSocketAddress listen(
      String address, int maxSocketCount, Function<Connection, ConnectionListener> acceptor)
      throws IOException {
    startBulkThread();
    SocketLimiter limiter = new SocketLimiter(maxSocketCount);
    ChannelFuture bind =
        new ServerBootstrap()
            .group((handshakeThread == null ? this : handshakeThread.getLoop()).getNettyLoop())
            .channel(HAS_EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, createAcceptSizer())
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(createInitializer(channel -> acceptChannel(channel, limiter, acceptor)))
            .bind(Addresses.resolve(address))
            .awaitUninterruptibly();
    if (!bind.isSuccess()) {
      throw new IOException(
          "Cannot listen on %s: %s".formatted(address, bind.cause().getMessage()), bind.cause());
    }
    execute(() -> serverChannels.add(bind.channel()));
    return (InetSocketAddress) bind.channel().localAddress();
  }

  /** Closes the listening sockets and all incoming connections. Must be called on the loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // Their output ends during this call.
  public void stopListening() {
    serverChannels.close();
  }

  /**
   * Runs the queued tasks, flushes, and closes all sockets without calling their listeners. Waits
   * for that unless it is called on the loop.
   */
  @Override
  public void close() {
    requestStop();
    var helperShutdown = getTermination().thenRun(this::stopHelperThreads);
    if (!isLoopThread()) {
      helperShutdown.join();
    }
  }

  private synchronized SocketThread startBulkThread() {
    SocketThread bulk = bulkThread;
    if (bulk == null) {
      NettyRuntime runtime =
          new NettyRuntime(
              threadName + "-bulk",
              tls,
              this,
              new FlushScheduler(),
              cause -> execute(() -> reportFatalError(cause)));
      runtime.start();
      statistics.socketThreadStatistics.add(runtime.statistics);
      bulk = new SocketThread(this, runtime);
      bulkThread = bulk;
    }
    return bulk;
  }

  private void stopHelperThreads() {
    HandshakeThread ownHandshakeThread = isBulkThread ? null : handshakeThread;
    if (ownHandshakeThread != null) {
      ownHandshakeThread.stop();
    }
    SocketThread bulk = bulkThread;
    if (bulk != null) {
      bulk.close();
    }
    if (ownHandshakeThread != null) {
      ownHandshakeThread.closeMovingChannels();
    }

    helperExecutor.shutdown();
    controlExecutor.shutdownNow();
    try {
      controlExecutor.awaitTermination(CONNECT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      // Only a name lookup takes longer, and it cannot be interrupted.
      helperExecutor.awaitTermination(CONNECT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (tls != null) {
      tls.releaseContexts();
    }
  }

  /** Continues an established {@code channel} of another runtime, after {@code partialFrame}. */
  @SuppressWarnings("FutureReturnValueIgnored") // The listener receives the result.
  void registerChannel(
      Channel channel,
      NettyConnection connection,
      @Nullable String principal,
      ByteBuf partialFrame) {
    getNettyLoop()
        .register(channel)
        .addListener(
            result -> {
              if (!result.isSuccess() || connection.isClosed()) {
                partialFrame.release();
                connection.closeWithCause("connection closed during its handshake");
                channel.close();
                return;
              }
              configureChannel(channel, connection);
              connection.establish(principal, null);
              connection.channelRead(channel.pipeline().context(connection), partialFrame);
            });
  }

  NettyConnection createConnection(boolean isIncoming) {
    return new NettyConnection(this, flushScheduler, statistics, ALLOCATOR, isIncoming);
  }

  private void connectChannel(
      NettyConnection connection, InetSocketAddress name, List<InetAddress> addresses) {
    if (addresses.isEmpty()) {
      connection.closeWithCause("cannot resolve host '" + name.getHostString() + "'");
    }
    if (connection.isClosed()) {
      return;
    }
    Bootstrap bootstrap =
        new Bootstrap()
            .group(getNettyLoop())
            .channelFactory(sockets)
            // The addresses are resolved. Netty's resolver would start a global thread at the
            // close.
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .handler(createInitializer(channel -> {}));
    HedgedConnect.start(
        this,
        addresses,
        address -> bootstrap.connect(address, name.getPort()),
        attempt -> runGuarded(() -> handleConnectResult(connection, name, attempt)));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing was sent on the closed channel.
  private void handleConnectResult(
      NettyConnection connection, InetSocketAddress address, ChannelFuture attempt) {
    Channel channel = attempt.channel();
    if (!attempt.isSuccess()) {
      connection.closeWithCause(ConnectionErrors.describeError(attempt.cause()));
    } else if (connection.isClosed()) {
      channel.close();
    } else if (tlsConnector == null) {
      configureChannel(channel, connection);
      connection.establish(null, null);
    } else {
      prepareHandshake(channel);
      tlsConnector.startOutgoing(
          channel, address, connection, () -> configureChannel(channel, connection));
    }
  }

  /** Runs on the handshake thread if there is one. */
  private void acceptChannel(
      Channel channel, SocketLimiter limiter, Function<Connection, ConnectionListener> acceptor) {
    channel.pipeline().addLast(new LingeringClose());
    if (tlsConnector == null) {
      NettyConnection connection = establishIncoming(channel, null, acceptor);
      limiter.addSocket(channel, () -> !connection.isUsable());
      return;
    }
    prepareHandshake(channel);
    AtomicReference<BooleanSupplier> isClosing = new AtomicReference<>(() -> false);
    BooleanSupplier isUnauthenticated =
        tlsConnector.startIncoming(
            channel,
            principal -> {
              NettyConnection connection = establishIncoming(channel, principal, acceptor);
              isClosing.set(() -> !connection.isUsable());
            },
            refusalListener);
    // A connection never becomes usable again, so an outdated view of it only spares its socket.
    limiter.addSocket(
        channel,
        () ->
            isUnauthenticated.getAsBoolean()
                || Objects.requireNonNull(isClosing.get()).getAsBoolean());
  }

  private NettyConnection establishIncoming(
      Channel channel,
      @Nullable String principal,
      Function<Connection, ConnectionListener> acceptor) {
    NettyConnection connection = createConnection(true);
    connection.setSocketThread(bulkThread);
    configureChannel(channel, connection);
    serverChannels.add(channel);
    connection.establish(principal, acceptor);
    return connection;
  }

  private void prepareHandshake(Channel channel) {
    channel.config().setAllocator(ALLOCATOR);
    ReadSizer.attachToChannel(channel, null, flushScheduler);
  }

  /** A node's socket reaches its queue of handshakes only after all earlier ones are accepted. */
  private RecvByteBufAllocator createAcceptSizer() {
    return new ServerChannelRecvByteBufAllocator()
        .maxMessagesPerRead(handshakeThread == null ? 16 : 256);
  }

  /** Sets no socket option, because the TLS handshake's first write may have closed the socket. */
  private void configureChannel(Channel channel, NettyConnection connection) {
    channel.config().setAllocator(ALLOCATOR);
    ReadSizer.attachToChannel(channel, connection, flushScheduler);
    channel.pipeline().addLast(connection);
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }

  private void scheduleTlsReload(TlsContexts contexts) {
    Runnable reload =
        () -> {
          contexts.reloadFiles();
          scheduleTlsReload(contexts);
        };
    execute(
        () -> schedule(TlsFiles.RELOAD_INTERVAL.toNanos(), () -> helperExecutor.execute(reload)));
  }
}
