package io.puffinwal.client;

import io.puffinwal.client.internal.callback.QueuedClient;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.ForwardingSettings;
import io.puffinwal.client.internal.core.ClientCore;
import io.puffinwal.client.internal.core.ThreadedClient;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.runtime.rpc.ReadWindow;
import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.runtime.transport.ClusterIds;
import io.puffinwal.runtime.transport.TlsSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Configures a {@link PuffinClient}. Not thread-safe. A setter throws {@link
 * IllegalArgumentException} for a value outside its range.
 */
public final class PuffinClientBuilder {
  private final List<String> endpoints;
  private @Nullable UUID clusterId;
  private @Nullable String zone;
  private Duration operationTimeout = Duration.ofSeconds(10);
  private Duration outcomeRetention = Duration.ofDays(1);
  private ForwardingSettings forwarding = ForwardingSettings.DEFAULT;
  private int minReadWindowBytes = ReadWindow.DEFAULT_MIN_BYTES;
  private int maxEntryItemCount = 512;
  private Map<String, Long> firstSequences = Map.of();
  private Map<String, Long> lastSourceEpochs = Map.of();
  private Map<String, Long> sourceTokenOffsets = Map.of();
  private int maxInFlightAppendsPerLog = 64;
  private int maxPendingAppendsPerLog = 4096;
  private long maxPendingBytes = Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 4);
  private int readAheadBytes = 4 << 20;
  private int ioThreadCount =
      Math.min(4, Math.max(1, Runtime.getRuntime().availableProcessors() / 4));
  private int initialIoThreadCount = 1;
  private PlacementPolicy placementPolicy = PlacementPolicy.AFFINITY;
  private @Nullable TlsSettings tls;
  private String nodePrincipalPrefix = TlsSettings.DEFAULT_NODE_PRINCIPAL_PREFIX;
  private @Nullable Executor callbackExecutor;

  PuffinClientBuilder(String endpoints) {
    this.endpoints = Arrays.stream(endpoints.split(",", -1)).map(String::strip).toList();
    this.endpoints.forEach(Addresses::parse);
  }

  /**
   * Sets the id of the only cluster that the client may use, as {@code puffin cluster status}
   * prints it. A node of another cluster counts as unreachable. Default: the environment variable
   * {@code PUFFIN_CLUSTER_ID}.
   *
   * <p>The id is required unless all endpoints resolve to loopback addresses. If two of those
   * answer for different clusters, operations fail with {@link RequestRefusedException}.
   */
  public PuffinClientBuilder setClusterId(UUID clusterId) {
    if (clusterId.equals(Hello.ANY_CLUSTER)) {
      throw new IllegalArgumentException("clusterId must not be the nil UUID: value=" + clusterId);
    }
    this.clusterId = clusterId;
    return this;
  }

  /**
   * Sets the zone of this process, whose replicas readers then prefer. If the cluster has no such
   * zone, every operation fails with a {@link RequestRefusedException} that lists its zones. An
   * empty name selects no zone. Default: the environment variable {@code PUFFIN_ZONE}. Without
   * either, reads cross zones, and the first one logs a warning.
   */
  public PuffinClientBuilder setZone(String zone) {
    this.zone = Objects.requireNonNull(zone, "zone");
    return this;
  }

  /**
   * Sets the timeout of operations. Appends, tails and the methods that wait for a condition have
   * none. It starts again whenever an earlier operation of the same I/O thread succeeds. Default:
   * 10 s.
   */
  public PuffinClientBuilder setOperationTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero() || timeout.toDays() > 365) {
      throw new IllegalArgumentException(
          "operationTimeout must be positive and at most 365 days: value=" + timeout);
    }
    operationTimeout = timeout;
    return this;
  }

  /**
   * Sets how long {@link PuffinClient#resolveAppend} answers for an epoch that this client has
   * taken over, although its records are truncated. A log keeps at most 100,000 such epochs, of a
   * few bytes each. Default: 1 day.
   */
  public PuffinClientBuilder setOutcomeRetention(Duration retention) {
    if (retention.isNegative() || retention.toDays() > EpochHistory.MAX_RETENTION.toDays()) {
      throw new IllegalArgumentException(
          "outcomeRetention must be from 0 to 365 days: value=" + retention);
    }
    outcomeRetention = retention;
    return this;
  }

  /**
   * Sets, by log name, the first sequence of logs that this client creates, as a restore needs. It
   * has no effect on a log that exists or was deleted, except that it continues a restore. Default:
   * 0 for every log.
   *
   * <p>The open that creates a log starts its restore. {@code resolveAppend} then fails with {@link
   * OutcomeExpiredException} for the source's epochs and for this client's, so append new records
   * with another client. If the application has its own fencing tokens, also call {@link
   * #setLastSourceEpochs}.
   */
  public PuffinClientBuilder setFirstSequences(Map<String, Long> sequencesByName) {
    sequencesByName.forEach(
        (name, sequence) -> {
          if (sequence < 0 || sequence > Limits.MAX_RECORD_COUNT) {
            throw new IllegalArgumentException(
                "A first sequence must be from 0 to 2^60: name=%s value=%d"
                    .formatted(name, sequence));
          }
        });
    firstSequences = Map.copyOf(sequencesByName);
    return this;
  }

  /**
   * Sets, by log name, the source's last known epoch of logs in {@link #setFirstSequences}. After
   * this client's open, such a log refuses other clients' fencing tokens up to that epoch. Default:
   * none.
   *
   * <p>That open also starts the restore of a log that exists, or was deleted at its first
   * sequence. All its outcomes then expire, so first verify that it is a prefix of the source.
   */
  public PuffinClientBuilder setLastSourceEpochs(Map<String, Long> epochsByName) {
    epochsByName.forEach((name, epoch) -> checkMinimum("The last epoch of " + name, epoch, 0));
    lastSourceEpochs = Map.copyOf(epochsByName);
    return this;
  }

  /**
   * Sets, by log name, the {@code tokenOffset} of an export: the amount by which the source's
   * epochs exceeded its fencing tokens, because it had been restored itself. The restored log then
   * accepts the same tokens as its source. It needs {@link #setLastSourceEpochs} and feature level
   * 6. Default: 0.
   */
  public PuffinClientBuilder setSourceTokenOffsets(Map<String, Long> offsetsByName) {
    offsetsByName.forEach((name, offset) -> checkMinimum("The token offset of " + name, offset, 0));
    sourceTokenOffsets = Map.copyOf(offsetsByName);
    return this;
  }

  /**
   * Sets how many appends of one log may be sent but uncommitted, which bounds the unknown outcomes
   * after a crash. Further appends wait in the log's queue. Default: 64.
   */
  public PuffinClientBuilder setMaxInFlightAppendsPerLog(int count) {
    checkMinimum("maxInFlightAppendsPerLog", count, 1);
    maxInFlightAppendsPerLog = count;
    return this;
  }

  /**
   * Sets how many accepted appends of one log, sent or queued, may lack an outcome. A further
   * append throws {@link QueueFullException}. Default: 4,096.
   */
  public PuffinClientBuilder setMaxPendingAppendsPerLog(int count) {
    checkMinimum("maxPendingAppendsPerLog", count, 1);
    maxPendingAppendsPerLog = count;
    return this;
  }

  /**
   * Sets the memory that the pending appends of all logs may use. A further append throws {@link
   * QueueFullException}. Default: 256 MiB, or a quarter of the maximum heap if that is less;
   * minimum: 4 MiB. Each I/O thread in use gets an equal share, but at least the minimum. The last
   * quarter goes to the logs with the fewest pending bytes.
   */
  public PuffinClientBuilder setMaxPendingBytes(long byteCount) {
    checkMinimum("maxPendingBytes", byteCount, Limits.MAX_TAIL_BYTES);
    maxPendingBytes = byteCount;
    return this;
  }

  /**
   * Sets how much one replay fetches ahead of its subscriber, up to 8 MiB. A tail that has caught
   * up uses an eighth of it. Each request may exceed its share by one record. All streams of the
   * client together read at most 64 MiB ahead, or a sixteenth of the maximum heap if that is less.
   * Default: 4 MiB.
   */
  public PuffinClientBuilder setReadAheadBytes(int byteCount) {
    checkMinimum("readAheadBytes", byteCount, 1);
    readAheadBytes = Math.min(byteCount, Read.WINDOW_BYTES);
    return this;
  }

  /**
   * Sets the least number of bytes that the replays of one I/O thread keep in flight, up to 8 MiB.
   * While the client appends, that {@linkplain PuffinClient#getReadWindowBytes window} shrinks
   * whenever commits slow down. A greater minimum makes replays faster at the cost of the appends'
   * latency on a saturated link. Default: 256 KiB.
   */
  public PuffinClientBuilder setMinReadWindowBytes(int byteCount) {
    checkMinimum("minReadWindowBytes", byteCount, ReadWindow.DEFAULT_MIN_BYTES);
    minReadWindowBytes = Math.min(byteCount, Read.WINDOW_BYTES);
    return this;
  }

  /**
   * Sets the number of I/O threads for writers; readers have as many of their own. Each has its own
   * connections. Default: one per 1,000 open writers or streams, up to a quarter of the processors
   * and at most 4. Set it if fewer logs need more than about 150,000 appends per second.
   */
  public PuffinClientBuilder setIoThreadCount(int count) {
    checkMinimum("ioThreadCount", count, 1);
    ioThreadCount = count;
    initialIoThreadCount = count;
    return this;
  }

  /** Sets how segments are placed. Default: {@link PlacementPolicy#AFFINITY}. */
  public PuffinClientBuilder setPlacementPolicy(PlacementPolicy policy) {
    placementPolicy = policy;
    return this;
  }

  /**
   * Completes futures, and runs append callbacks and subscribers, on {@code executor}, where they
   * may block. Those of one writer or reader run in order, one at a time. Default: the I/O threads.
   *
   * <p>Waiting there for an incomplete future of a client still throws, because its completion may
   * be queued behind the caller; use {@link LogWriter#appendRecordBlocking} or {@code thenCompose}.
   * A task that {@code executor} rejects runs on the submitting thread, usually an I/O thread.
   * {@link PuffinClient#close} waits up to 10 s for the queued tasks, then runs those that have not
   * started. It does not shut {@code executor} down.
   */
  public PuffinClientBuilder setCallbackExecutor(Executor executor) {
    callbackExecutor = Objects.requireNonNull(executor, "executor");
    return this;
  }

  /**
   * Enables mutual TLS. Default: plaintext.
   *
   * @param certificateFile this client's certificate chain, in PEM format
   * @param privateKeyFile its unencrypted private key, in PEM format
   * @param trustedCertificatesFile the authorities that sign the nodes' certificates, in PEM format
   */
  public PuffinClientBuilder setTlsFiles(
      Path certificateFile, Path privateKeyFile, Path trustedCertificatesFile) {
    tls =
        new TlsSettings(
            certificateFile, privateKeyFile, trustedCertificatesFile, nodePrincipalPrefix);
    return this;
  }

  /**
   * Sets the prefix that the common name of a node's certificate must have, which is the nodes'
   * {@code tls.nodePrincipalPrefix}. Default: {@code puffin-node-}.
   */
  public PuffinClientBuilder setNodePrincipalPrefix(String prefix) {
    if (prefix.isEmpty()) {
      throw new IllegalArgumentException("nodePrincipalPrefix must not be empty");
    }
    nodePrincipalPrefix = prefix;
    return tls == null
        ? this
        : setTlsFiles(tls.certificateFile(), tls.privateKeyFile(), tls.trustedCertificatesFile());
  }

  /**
   * Starts the client's I/O threads. The client connects in the background: to the nodes that its
   * first calls need, or, if it has none yet, to those that a takeover needs. Without a cluster id,
   * this method first resolves the hosts of the endpoints.
   *
   * @throws IllegalArgumentException if the {@linkplain #setClusterId cluster id} is missing or
   *     malformed, or a TLS file is unreadable or invalid
   */
  public PuffinClient build() {
    return buildInEnvironment(System.getenv());
  }

  PuffinClient buildInEnvironment(Map<String, String> environment) {
    UUID configuredId =
        clusterId != null
            ? clusterId
            : ClusterIds.parseClusterId("PUFFIN_CLUSTER_ID", environment.get("PUFFIN_CLUSTER_ID"));
    String configuredZone =
        zone != null ? zone : environment.getOrDefault("PUFFIN_ZONE", "").strip();
    ClientSettings settings =
        createSettings(
            ClusterIds.requireClusterId(configuredId, endpoints),
            configuredZone,
            /* isZoneMissing= */ zone == null && configuredZone.isEmpty());
    return applyCallbackExecutor(
        ThreadedClient.start(ioThreadCount, initialIoThreadCount, tls, settings));
  }

  /**
   * Builds a deterministic client without threads of its own, for simulation. The I/O thread count,
   * the TLS files and environment variables do not apply, the cluster id is optional, and {@link
   * PuffinClient#close} does not wait.
   */
  public PuffinClient build(EventLoop loop, Network network) {
    List<ClientCore.Transport> transports =
        List.of(new ClientCore.Transport(loop, network, () -> {}));
    ClientSettings settings =
        createSettings(
            Objects.requireNonNullElse(clusterId, Hello.ANY_CLUSTER),
            Objects.requireNonNullElse(zone, ""),
            /* isZoneMissing= */ false);
    return applyCallbackExecutor(new ClientCore(transports, transports, 1, settings));
  }

  /**
   * For simulation: sets the number of segments and epoch ranges at which an open moves the older
   * ones from a log's metadata entry to an archive.
   */
  public PuffinClientBuilder setMaxEntryItemCount(int itemCount) {
    checkMinimum("maxEntryItemCount", itemCount, 1);
    maxEntryItemCount = itemCount;
    return this;
  }

  /**
   * For simulation: forwards the calls to each zone with more than {@code maxDirectNodesPerZone}
   * nodes through {@code homeNodeCount} of them, and closes its idle connections.
   */
  public PuffinClientBuilder setForwarding(
      int maxDirectNodesPerZone, int homeNodeCount, Duration idleTimeout) {
    checkMinimum("homeNodeCount", homeNodeCount, 1);
    checkMinimum("idleTimeout in seconds", idleTimeout.toSeconds(), 2);
    forwarding = new ForwardingSettings(maxDirectNodesPerZone, homeNodeCount, idleTimeout);
    return this;
  }

  private PuffinClient applyCallbackExecutor(PuffinClient client) {
    return callbackExecutor == null
        ? client
        : new QueuedClient(client, callbackExecutor, maxPendingAppendsPerLog);
  }

  private ClientSettings createSettings(UUID clusterId, String zone, boolean isZoneMissing) {
    return new ClientSettings(
        endpoints,
        clusterId,
        zone,
        isZoneMissing,
        operationTimeout,
        outcomeRetention,
        maxEntryItemCount,
        firstSequences,
        lastSourceEpochs,
        sourceTokenOffsets,
        maxInFlightAppendsPerLog,
        maxPendingAppendsPerLog,
        maxPendingBytes,
        readAheadBytes,
        (int) Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16),
        minReadWindowBytes,
        placementPolicy,
        forwarding);
  }

  private static void checkMinimum(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          "%s must be at least %d: value=%d".formatted(name, minimum, value));
    }
  }
}
