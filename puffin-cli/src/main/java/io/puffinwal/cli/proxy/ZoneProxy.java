package io.puffinwal.cli.proxy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * A TCP proxy that injects latency and partitions between the zones of a loopback cluster.
 * Thread-safe. It needs Linux, where all of 127.0.0.0/8 is local.
 *
 * <p>The proxy never parses the traffic. It derives a connection's source zone from the address
 * that the process connected to:
 *
 * <pre>
 * process in zone i -> "localhost":P = 127.0.0.(1+i):P -> proxy -> 127.0.0.100:P, the server
 * </pre>
 *
 * {@link #createHostsOption} makes a JVM resolve "localhost" in that way. Any other process is in
 * zone 0.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed connection ends with closed channels.
public final class ZoneProxy implements AutoCloseable {
  /** The address that proxied servers listen on. */
  public static final String SERVER_HOST = "127.0.0.100";

  /** The host name that proxied servers advertise. */
  public static final String ADVERTISED_HOST = "localhost";

  /** The zone index of every ZooKeeper server: the ensemble is reachable or not as a whole. */
  public static final int ZOOKEEPER_ZONE = -1;

  private static final int ACCEPT_BACKLOG = 1024;

  /** A server that listens on {@link #SERVER_HOST} and {@code port}. */
  public record Route(int port, int zoneIndex) {
    /** Returns the route to a ZooKeeper client port. */
    public static Route toZooKeeper(int port) {
      return new Route(port, ZOOKEEPER_ZONE);
    }
  }

  private record ZonePair(int sourceZone, int destinationZone) {}

  // Epoll's timers have a resolution of nanoseconds, and those of Java's selector one of 1 ms.
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8),
          new DefaultThreadFactory("zone-proxy", true),
          EpollIoHandler.newFactory());
  private final Map<ZonePair, ZoneLink> links = new ConcurrentHashMap<>();
  private final ChannelGroup openChannels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final Duration zoneRoundTrip;

  private ZoneProxy(Duration zoneRoundTrip) {
    this.zoneRoundTrip = zoneRoundTrip;
  }

  /**
   * Listens for every route in every zone. The proxy's threads do not keep the JVM alive.
   *
   * @param zoneRoundTrip the latency added to a round trip between different zones
   */
  public static ZoneProxy start(List<Route> routes, int zoneCount, Duration zoneRoundTrip)
      throws IOException {
    var proxy = new ZoneProxy(zoneRoundTrip);
    for (Route route : routes) {
      for (int sourceZone = 0; sourceZone < zoneCount; sourceZone++) {
        proxy.startListener(route, sourceZone);
      }
    }
    return proxy;
  }

  /** Writes a hosts file into {@code directory}, and returns the JVM option that selects it. */
  public static String createHostsOption(Path directory, int zoneIndex) {
    Path hostsFile = directory.resolve("zone-" + zoneIndex + ".hosts").toAbsolutePath();
    try {
      // Running processes read this file, so it is never rewritten.
      if (!Files.exists(hostsFile)) {
        Files.writeString(hostsFile, getZoneAddress(zoneIndex) + " " + ADVERTISED_HOST + "\n");
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return "-Djdk.net.hosts.file=" + hostsFile;
  }

  /** Returns the address through which a process in zone {@code zoneIndex} reaches every server. */
  public static String getZoneAddress(int zoneIndex) {
    return "127.0.0." + (1 + zoneIndex);
  }

  /** Returns the link that carries bytes from {@code sourceZone} to {@code destinationZone}. */
  public ZoneLink getLink(int sourceZone, int destinationZone) {
    return links.computeIfAbsent(
        new ZonePair(sourceZone, destinationZone),
        _ ->
            new ZoneLink(
                sourceZone == destinationZone ? Duration.ZERO : zoneRoundTrip.dividedBy(2)));
  }

  /** Closes every current connection. Bytes that have not been forwarded yet are lost. */
  public void closeConnections() {
    openChannels.close().awaitUninterruptibly();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void startListener(Route route, int sourceZone) throws IOException {
    var address = new InetSocketAddress(getZoneAddress(sourceZone), route.port());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel client) {
                    forwardConnection(client, route, sourceZone);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "The zone proxy cannot listen on %s: %s".formatted(address, binding.cause().getMessage()),
          binding.cause());
    }
  }

  private void forwardConnection(Channel client, Route route, int sourceZone) {
    ZoneLink requestLink = getLink(sourceZone, route.zoneIndex());
    ZoneLink responseLink = getLink(route.zoneIndex(), sourceZone);
    var server = new EpollSocketChannel();
    ProxyStream requests = addStream(client, server, requestLink);
    ProxyStream responses = addStream(server, client, responseLink);
    client.eventLoop().register(server);
    // A TCP handshake needs both directions.
    requestLink
        .awaitUnblocked()
        .thenCompose(_ -> responseLink.awaitUnblocked())
        .thenRunAsync(
            () ->
                server
                    .connect(new InetSocketAddress(SERVER_HOST, route.port()))
                    .addListener(
                        connection -> {
                          if (!connection.isSuccess()) {
                            server.close();
                            client.close();
                          }
                          requests.forwardChunks();
                          responses.forwardChunks();
                        }),
            client.eventLoop());
  }

  private ProxyStream addStream(Channel source, Channel destination, ZoneLink link) {
    var stream = new ProxyStream(source, destination, link);
    // A failed write must not discard the bytes that the channel has received.
    source.config().setAutoClose(false);
    source.pipeline().addLast(stream);
    openChannels.add(source);
    return stream;
  }
}
