package io.puffinwal.server.metadata;

import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.runtime.transport.CertificateValidity;
import io.puffinwal.runtime.transport.TlsFiles;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.client.ConnectStringParser;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls every server of a connect string with ZooKeeper's four-letter commands. A session shows the
 * state of only one of them. A few nodes poll often, so that a failure is seen at once. Another
 * node only verifies its own paths, and polls often just while it reports a problem, so that it
 * reports none that has ended. A health check makes a frequent poller poll at once. Thread-safe; no
 * method blocks.
 */
public final class EnsembleMonitor implements AutoCloseable {
  /** The gauge that {@code puffin zookeeper start} adds to the response to {@code mntr}. */
  public static final String RELOAD_FAILING_GAUGE = "tls_reload_failing";

  /**
   * Likewise added: the milliseconds since the start of the server's last completed disk write.
   * Each response starts another write.
   */
  public static final String DISK_PROBE_AGE_GAUGE = "disk_probe_age_ms";

  private static final Logger LOGGER = LoggerFactory.getLogger(EnsembleMonitor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final int INTERVALS_PER_VERIFICATION = 30;

  /** Shorter than the 2 s for which a health check waits for this node. */
  private static final Duration CHECK_TIMEOUT = Duration.ofMillis(1500);

  /** Earlier releases lack persistent watches. */
  private static final Pattern UNSUPPORTED_VERSION =
      Pattern.compile("(?:zk_version|Zookeeper version:)\\s(3\\.[0-5]\\.\\d+)");

  /** A random balancer misses the leader in one of 160,000 polls at most. */
  private static final int LEADER_ATTEMPTS_PER_SERVER = 12;

  private static final int MAX_RESPONSE_BYTES = 1 << 20;
  private static final Pattern SERVING_STATE =
      Pattern.compile("(?:zk_server_state|Mode:)\\s(?:leader|follower|observer|standalone)");

  /**
   * The result of polling one IP address of a server.
   *
   * @param server its {@code host:port} in the connect string
   * @param error why it does not serve clients as a member of a quorum, or null if it does
   * @param certificate null without TLS, or if it did not respond
   */
  public record ServerStatus(
      String server,
      @Nullable String error,
      @Nullable CertificateValidity certificate,
      boolean isReloadFailing) {
    static ServerStatus ofError(String server, String error) {
      return new ServerStatus(server, error, null, false);
    }

    public boolean isUnavailable() {
      return error != null;
    }
  }

  private record Response(ServerStatus status, String text) {
    /** Returns 0 if the server does not report the gauge. */
    long getGauge(String name) {
      Matcher matcher = Pattern.compile("zk_" + name + "\t(\\d{1,18})").matcher(text);
      return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }

    boolean isFromLeader() {
      return text.contains("zk_server_state\tleader");
    }
  }

  /** Lets callers start a server's next poll early, and wait for its result. */
  private static final class PollTrigger {
    final Semaphore requests = new Semaphore(0);
    final AtomicReference<CompletableFuture<Boolean>> nextAvailability =
        new AtomicReference<>(new CompletableFuture<>());
  }

  private final @Nullable TlsFiles tlsFiles;
  private final Map<String, PollTrigger> triggerByServer = new TreeMap<>();
  private final Map<String, List<ServerStatus>> statusesByServer = new ConcurrentSkipListMap<>();
  private final List<Thread> threads;
  private volatile boolean isFrequent;

  /** Starts to poll. Each server has its own thread, so a timeout delays no other's status. */
  EnsembleMonitor(String connectString, @Nullable TlsFiles tlsFiles) {
    this.tlsFiles = tlsFiles;
    for (InetSocketAddress address : new ConnectStringParser(connectString).getServerAddresses()) {
      String server = Addresses.format(address.getHostString(), address.getPort());
      statusesByServer.put(server, List.of());
      triggerByServer.put(server, new PollTrigger());
    }
    Thread.Builder builder = Thread.ofPlatform().name("zookeeper-monitor-", 0).daemon();
    threads =
        triggerByServer.entrySet().stream()
            .map(
                entry ->
                    builder.start(() -> pollUntilInterrupted(entry.getKey(), entry.getValue())))
            .toList();
  }

  void setFrequentPolling(boolean isFrequent) {
    this.isFrequent = isFrequent;
  }

  /**
   * Returns the latest status of every address of every server. Only a frequent poller reports a
   * server that it has yet to poll.
   */
  public List<ServerStatus> listStatuses() {
    List<ServerStatus> result = new ArrayList<>();
    statusesByServer.forEach(
        (server, statuses) ->
            result.addAll(
                statuses.isEmpty() && isFrequent
                    ? List.of(ServerStatus.ofError(server, "not polled yet"))
                    : statuses));
    return result;
  }

  /** Returns the servers with an unavailable address in {@link #listStatuses}. */
  List<String> listUnavailableServers() {
    return listStatuses().stream()
        .filter(ServerStatus::isUnavailable)
        .map(ServerStatus::server)
        .distinct()
        .toList();
  }

  /**
   * Like {@link #listUnavailableServers}, but a frequent poller returns an empty list only if every
   * server passes a poll that starts after this call.
   */
  CompletableFuture<List<String>> findUnavailableServers() {
    List<String> knownServers = listUnavailableServers();
    if (!isFrequent || !knownServers.isEmpty()) {
      return CompletableFuture.completedFuture(knownServers);
    }
    Map<String, CompletableFuture<Boolean>> availabilityByServer = new TreeMap<>();
    triggerByServer.forEach(
        (server, trigger) -> {
          availabilityByServer.put(server, trigger.nextAvailability.get());
          trigger.requests.release();
        });
    return CompletableFuture.allOf(
            availabilityByServer.values().toArray(CompletableFuture<?>[]::new))
        .orTimeout(CHECK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle(
            (_, _) ->
                availabilityByServer.entrySet().stream()
                    .filter(entry -> !entry.getValue().getNow(false))
                    .map(Map.Entry::getKey)
                    .toList());
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void pollUntilInterrupted(String server, PollTrigger trigger) {
    boolean wasAvailable = true;
    try {
      while (true) {
        trigger.requests.drainPermits();
        CompletableFuture<Boolean> availability =
            trigger.nextAvailability.getAndSet(new CompletableFuture<>());
        List<ServerStatus> statuses = pollServer(server);
        statusesByServer.put(server, statuses);
        var unavailable = statuses.stream().filter(ServerStatus::isUnavailable).findFirst();
        if (wasAvailable && unavailable.isPresent()) {
          LOGGER.warn("ZooKeeper server {} is unavailable: {}", server, unavailable.get().error());
        }
        wasAvailable = unavailable.isEmpty();
        availability.complete(wasAvailable);
        boolean hasProblem =
            !wasAvailable || statuses.stream().anyMatch(ServerStatus::isReloadFailing);
        int intervalCount = 0;
        boolean isRequested;
        do {
          isRequested = trigger.requests.tryAcquire(INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        } while (!isRequested
            && !hasProblem
            && !isFrequent
            && ++intervalCount < INTERVALS_PER_VERIFICATION);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * One name may stand for several servers. A dual-stack server may listen on only one IP version,
   * so the version with fewer unavailable addresses counts.
   */
  private List<ServerStatus> pollServer(String server) {
    InetSocketAddress name = Addresses.parse(server);
    try {
      InetAddress[] addresses = InetAddress.getAllByName(name.getHostString());
      int listedCount =
          statusesByServer.entrySet().stream()
              .mapToInt(
                  entry ->
                      entry.getKey().equals(server)
                          ? addresses.length
                          : Math.max(1, entry.getValue().size()))
              .sum();
      return Arrays.stream(addresses)
          .collect(
              Collectors.groupingBy(
                  Inet4Address.class::isInstance,
                  Collectors.mapping(
                      address -> pollAddress(server, address, listedCount), Collectors.toList())))
          .values()
          .stream()
          .min(
              Comparator.comparingLong(
                  statuses -> statuses.stream().filter(ServerStatus::isUnavailable).count()))
          .orElseThrow();
    } catch (UnknownHostException e) {
      return List.of(ServerStatus.ofError(server, e.toString()));
    }
  }

  /**
   * A leader with a stalled disk keeps its role, because its followers' acknowledgements suffice. A
   * server therefore counts only once it has completed a write that started during this poll.
   */
  private ServerStatus pollAddress(String server, InetAddress address, int listedCount) {
    long startNanos = System.nanoTime();
    for (long delayMillis = 10; ; delayMillis = Math.min(2 * delayMillis, 200)) {
      Response response = sendCommand(server, address, "mntr");
      String error = response.status.error;
      // Every ZooKeeper server allows srvr, which lacks the gauges.
      if (error != null && error.startsWith("mntr is not executed")) {
        return sendCommand(server, address, "srvr").status;
      }
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      if (error != null) {
        return response.status;
      }
      if (response.getGauge(DISK_PROBE_AGE_GAUGE) <= elapsedMillis) {
        return checkUnlistedServers(response, address, listedCount);
      }
      if (elapsedMillis >= ZooKeeperMetadataStore.OPERATION_TIMEOUT_MILLIS) {
        return ServerStatus.ofError(
            server, "its disk has completed no write for %d ms".formatted(elapsedMillis));
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis));
      if (Thread.currentThread().isInterrupted()) {
        return response.status;
      }
    }
  }

  /**
   * If the connect string has fewer addresses than the ensemble has servers, only the leader knows
   * the state of the others. A single address is probably a balancer, so it is polled until the
   * leader answers.
   */
  private ServerStatus checkUnlistedServers(Response first, InetAddress address, int listedCount) {
    String server = first.status.server();
    long serverCount = first.getGauge("quorum_size");
    if (listedCount >= serverCount || (listedCount > 1 && !first.isFromLeader())) {
      return first.status;
    }
    Response response = first;
    for (int count = 1; !response.isFromLeader(); count++) {
      if (count >= LEADER_ATTEMPTS_PER_SERVER * serverCount) {
        return ServerStatus.ofError(
            server,
            "it does not lead to the leader, so the state of serverCount=%d servers is unknown. List them all in zookeeper.connectString"
                .formatted(serverCount));
      }
      response = sendCommand(server, address, "mntr");
      if (response.status.isUnavailable()) {
        return response.status;
      }
    }
    long servingCount = 1 + response.getGauge("synced_followers");
    return servingCount >= serverCount
        ? response.status
        : ServerStatus.ofError(
            server,
            "the leader reports only servingCount=%d of serverCount=%d servers"
                .formatted(servingCount, serverCount));
  }

  private Response sendCommand(String server, InetAddress address, String command) {
    InetSocketAddress name = Addresses.parse(server);
    try (Socket tcpSocket = new Socket(Proxy.NO_PROXY)) {
      tcpSocket.connect(
          new InetSocketAddress(address, name.getPort()),
          ZooKeeperMetadataStore.OPERATION_TIMEOUT_MILLIS);
      tcpSocket.setSoTimeout(ZooKeeperMetadataStore.OPERATION_TIMEOUT_MILLIS);
      Socket socket = tcpSocket;
      CertificateValidity certificate = null;
      if (tlsFiles != null) {
        SSLSocket sslSocket = performHandshake(new ReloadingSslContext(tlsFiles), tcpSocket, name);
        certificate = tlsFiles.getMaterial().getPeerValidity(sslSocket.getSession());
        socket = sslSocket;
      }
      socket.getOutputStream().write(command.getBytes(StandardCharsets.US_ASCII));
      String text =
          new String(
              socket.getInputStream().readNBytes(MAX_RESPONSE_BYTES), StandardCharsets.US_ASCII);
      return new Response(parseResponse(server, certificate, text), text);
    } catch (IOException | RuntimeException e) {
      // No exception may end the thread, which would freeze the status.
      return new Response(ServerStatus.ofError(server, address.getHostAddress() + ": " + e), "");
    }
  }

  private static SSLSocket performHandshake(
      SSLContext context, Socket tcpSocket, InetSocketAddress name) throws IOException {
    var socket =
        (SSLSocket)
            context
                .getSocketFactory()
                .createSocket(tcpSocket, name.getHostString(), name.getPort(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    return socket;
  }

  private static ServerStatus parseResponse(
      String server, @Nullable CertificateValidity certificate, String response) {
    Matcher version = UNSUPPORTED_VERSION.matcher(response);
    if (version.find()) {
      return ServerStatus.ofError(
          server,
          "its version=%s is not supported. Upgrade it to ZooKeeper 3.6 or later"
              .formatted(version.group(1)));
    }
    return new ServerStatus(
        server,
        SERVING_STATE.matcher(response).find()
            ? null
            : response.lines().findFirst().orElse("empty response"),
        certificate,
        response.contains("zk_" + RELOAD_FAILING_GAUGE + "\t1"));
  }
}
