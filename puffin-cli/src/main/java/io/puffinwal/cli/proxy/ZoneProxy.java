package io.puffinwal.cli.proxy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
public final class ZoneProxy implements AutoCloseable {
  /** The address that proxied servers listen on. */
  public static final String SERVER_HOST = "127.0.0.100";

  /** The host name that proxied servers advertise. */
  public static final String ADVERTISED_HOST = "localhost";

  /** The zone index of every ZooKeeper server: the ensemble is reachable or not as a whole. */
  public static final int ZOOKEEPER_ZONE = -1;

  private static final Logger LOG = LoggerFactory.getLogger(ZoneProxy.class);
  private static final int ACCEPT_BACKLOG = 1024;

  /** A server that listens on {@link #SERVER_HOST} and {@code port}. */
  public record Route(int port, int zoneIndex) {
    /** Returns the route to a ZooKeeper client port. */
    public static Route toZooKeeper(int port) {
      return new Route(port, ZOOKEEPER_ZONE);
    }
  }

  private record ZonePair(int sourceZone, int destinationZone) {}

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<ZonePair, ZoneLink> links = new ConcurrentHashMap<>();
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Set<Socket> openSockets = ConcurrentHashMap.newKeySet();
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
  public void closeConnections() throws IOException {
    for (Socket socket : openSockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    executor.shutdownNow();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    closeConnections();
  }

  private void startListener(Route route, int sourceZone) throws IOException {
    var address = new InetSocketAddress(getZoneAddress(sourceZone), route.port());
    var listener = new ServerSocket();
    listeners.add(listener);
    try {
      listener.bind(address, ACCEPT_BACKLOG);
    } catch (IOException exception) {
      close();
      throw new IOException(
          "The zone proxy cannot listen on %s: %s".formatted(address, exception.getMessage()),
          exception);
    }
    executor.execute(() -> acceptConnections(listener, route, sourceZone));
  }

  private void acceptConnections(ServerSocket listener, Route route, int sourceZone) {
    try {
      while (true) {
        Socket client = listener.accept();
        openSockets.add(client);
        executor.execute(() -> forwardConnection(client, route, sourceZone));
      }
    } catch (IOException | RejectedExecutionException exception) {
      if (!executor.isShutdown()) {
        LOG.error("The zone proxy stopped accepting: listener={}", listener, exception);
      }
    }
  }

  private void forwardConnection(Socket client, Route route, int sourceZone) {
    ZoneLink requestLink = getLink(sourceZone, route.zoneIndex());
    ZoneLink responseLink = getLink(route.zoneIndex(), sourceZone);
    var server = new Socket();
    openSockets.add(server);
    try (client;
        server) {
      // A TCP handshake needs both directions.
      requestLink.waitUntilUnblocked();
      responseLink.waitUntilUnblocked();
      server.connect(new InetSocketAddress(SERVER_HOST, route.port()));
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      executor.invokeAny(
          List.of(
              createTask(new ProxyStream(client, server, requestLink)),
              createTask(new ProxyStream(server, client, responseLink))));
    } catch (IOException | ExecutionException | RejectedExecutionException exception) {
      LOG.debug("Connection failed: route={} sourceZone={}", route, sourceZone, exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    } finally {
      openSockets.remove(client);
      openSockets.remove(server);
    }
  }

  private static Callable<ProxyStream> createTask(ProxyStream stream) {
    return () -> {
      stream.forwardBytes();
      return stream;
    };
  }
}
