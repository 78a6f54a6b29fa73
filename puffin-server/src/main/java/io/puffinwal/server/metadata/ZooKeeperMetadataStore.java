package io.puffinwal.server.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.puffinwal.runtime.transport.TlsFiles;
import io.puffinwal.runtime.transport.TlsMaterial;
import io.puffinwal.server.audit.AuditEntry;
import io.puffinwal.server.audit.AuditFormat;
import io.puffinwal.server.audit.AuditLog;
import io.puffinwal.server.metadata.EnsembleMonitor.ServerStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each key in a persistent znode under {@code /puffin}. Thread-safe; no method but {@link
 * #close} blocks.
 *
 * <p>No value is ephemeral, so the expiry of a session loses nothing. No request is retried after a
 * connection loss, because the retry of an applied write would report a conflict.
 */
public final class ZooKeeperMetadataStore implements MetadataStore, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ZooKeeperMetadataStore.class);
  static final String ROOT_PATH = "/puffin";
  static final byte[] EMPTY_VALUE = new byte[0];

  static final int OPERATION_TIMEOUT_MILLIS = 3000;
  private static final int DEFERRED_ACL_INTERVAL_SECONDS = 5;
  private static final Set<String> OWN_TOP_LEVEL_ZNODES = Set.of("puffin", "zookeeper");

  private final String connectString;
  private final ZooKeeperSession session;
  private final Executor callbackExecutor;
  private final ZnodeAccess access;
  private final @Nullable Path secretFile;
  private final @Nullable TlsFiles tlsFiles;

  private final ScheduledExecutorService reloadExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("zookeeper-tls-reload").daemon().factory());

  private volatile @Nullable EnsembleMonitor monitor;

  private volatile @Nullable Stat lastClusterStat;
  private volatile Supplier<Map<String, byte[]>> commandEntry = Map::of;
  private volatile @Nullable String secretFileError;
  private volatile boolean isAclPending;
  private volatile boolean isAccessDenied;
  private volatile boolean isUnprotected;
  private volatile boolean isClosed;

  private ZooKeeperMetadataStore(ZooKeeperSettings settings, Executor callbackExecutor) {
    this.callbackExecutor = callbackExecutor;
    secretFile = settings.secretFile();
    access = ZnodeAccess.load(secretFile);
    tlsFiles = settings.tls() == null ? null : settings.tls().loadFiles();
    SSLContext sslContext = tlsFiles == null ? null : new ReloadingSslContext(tlsFiles);
    connectString = settings.connectString();
    session =
        new ZooKeeperSession(
            (sessionTimeoutMillis, watcher) -> {
              var zooKeeper =
                  new ZooKeeper(
                      settings.connectString(),
                      sessionTimeoutMillis,
                      watcher,
                      /* canBeReadOnly= */ false,
                      new FastRetryHostProvider(settings.connectString()),
                      new ZooKeeperClientConfig(sslContext));
              access.addCredentials(zooKeeper);
              return zooKeeper;
            },
            // A restored backup brings its own ACLs back.
            this::protectZnodes);
  }

  /**
   * Starts to connect. Callbacks run on {@code callbackExecutor}, a node's event loop.
   *
   * @throws IllegalArgumentException if a TLS file or the secret file is unusable
   */
  public static ZooKeeperMetadataStore open(ZooKeeperSettings settings, Executor callbackExecutor) {
    var store = new ZooKeeperMetadataStore(settings, callbackExecutor);
    if (store.tlsFiles != null) {
      store.tlsFiles.scheduleReloads(store.reloadExecutor);
    }
    return store;
  }

  /**
   * Audits an operator's command that bypasses the nodes: each later write also stores its entry,
   * in the same transaction, and the nodes copy that to their audit logs.
   */
  public void auditWritesAs(String event, Map<String, ?> details) {
    String principal =
        tlsFiles == null ? null : TlsMaterial.getPrincipal(tlsFiles.getMaterial().getCertificate());
    Map<String, Object> allDetails = new HashMap<>(details);
    allDetails.put("user", System.getProperty("user.name"));
    var entry = new AuditEntry(event, principal, readHostName(), "ok", allDetails);
    commandEntry =
        () ->
            Map.of(
                AuditLog.COMMAND_KEY, AuditFormat.formatLine(entry, Instant.now()).getBytes(UTF_8));
  }

  /**
   * Yields true if the connect string's chroot path exists, and false if it is missing or the store
   * is unreachable. {@link #read} cannot distinguish a missing chroot path from an absent key.
   */
  public CompletableFuture<Boolean> checkChrootExists() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    submitRequest(
        result,
        false,
        _ -> {},
        zooKeeper ->
            zooKeeper.exists(
                "/",
                false,
                // ZooKeeper checks the ACL only of a znode that exists.
                (code, _, _, stat) ->
                    result.complete(stat != null || Code.get(code) == Code.NOAUTH),
                null));
    return result;
  }

  /** Starts to poll for {@link #listServerStatuses} and {@link #getSecretFileError}. Call once. */
  public void startMonitor() {
    Path file = secretFile;
    if (file != null) {
      var _ =
          reloadExecutor.scheduleWithFixedDelay(
              () -> secretFileError = access.findFileError(file), 1, 1, TimeUnit.SECONDS);
      var _ =
          reloadExecutor.scheduleWithFixedDelay(
              this::protectIfDeferred,
              DEFERRED_ACL_INTERVAL_SECONDS,
              DEFERRED_ACL_INTERVAL_SECONDS,
              TimeUnit.SECONDS);
    }
    monitor = new EnsembleMonitor(connectString, tlsFiles);
  }

  /**
   * A server without a quorum closes its connections, and a silent one is abandoned after 2 s. A
   * session that lacks access to the znodes does not count.
   */
  @Override
  public boolean isConnected() {
    return session.isConnected() && !isAccessDenied;
  }

  @Override
  public void setFrequentPolling(boolean isFrequent) {
    EnsembleMonitor currentMonitor = monitor;
    if (currentMonitor != null) {
      currentMonitor.setFrequentPolling(isFrequent);
    }
  }

  @Override
  public List<String> listUnavailableServers() {
    EnsembleMonitor currentMonitor = monitor;
    return currentMonitor == null ? List.of() : currentMonitor.listUnavailableServers();
  }

  @Override
  public void findUnavailableServers(Consumer<List<String>> callback) {
    EnsembleMonitor currentMonitor = monitor;
    if (currentMonitor == null) {
      callback.accept(List.of());
    } else {
      var _ =
          currentMonitor
              .findUnavailableServers()
              .thenAccept(servers -> executeCallback(() -> callback.accept(servers)));
    }
  }

  /** Returns the latest status of each server, or none before {@link #startMonitor}. */
  public List<ServerStatus> listServerStatuses() {
    EnsembleMonitor currentMonitor = monitor;
    return currentMonitor == null ? List.of() : currentMonitor.listStatuses();
  }

  /** Returns why a restart could not use the secret file, or null. */
  public @Nullable String getSecretFileError() {
    return secretFileError;
  }

  /** Returns this client's TLS files, or null for plaintext. */
  public @Nullable TlsFiles getTlsFiles() {
    return tlsFiles;
  }

  /**
   * Returns true if the ACL is deferred or could not be set, or if there is no secret although the
   * ensemble holds other applications' znodes.
   */
  public boolean isUnprotected() {
    return isUnprotected;
  }

  /**
   * A ZooKeeper server answers reads from its own copy, and {@code sync} is not a quorum operation.
   * The read therefore follows a write in the same session, whose requests execute in order. A
   * write that fails with NONODE has been ordered by a quorum too.
   */
  @Override
  public void read(String key, Consumer<@Nullable VersionedValue> callback) {
    CompletableFuture<Code> barrier = new CompletableFuture<>();
    CompletableFuture<Optional<VersionedValue>> result = new CompletableFuture<>();
    submitRequest(
        result,
        Optional.empty(),
        value -> callback.accept(value.orElse(null)),
        zooKeeper -> {
          zooKeeper.setData(
              ROOT_PATH,
              EMPTY_VALUE,
              ZnodeAccess.ANY_VERSION,
              (code, path, context, stat) -> barrier.complete(Code.get(code)),
              null);
          zooKeeper.getData(
              getPath(key),
              false,
              (code, path, context, data, stat) -> {
                if (!isAnswered(barrier.getNow(Code.CONNECTIONLOSS), ROOT_PATH)
                    || !isAnswered(Code.get(code), path)) {
                  result.complete(Optional.empty());
                } else if (Code.get(code) == Code.NONODE) {
                  result.complete(Optional.of(VersionedValue.ABSENT));
                } else {
                  if (key.equals(StoredClusterState.KEY)) {
                    protectIfReplaced(zooKeeper, stat);
                  }
                  result.complete(Optional.of(new VersionedValue(data, stat.getVersion())));
                }
              },
              null);
        });
  }

  @Override
  public void compareAndSet(
      String key,
      VersionedValue expected,
      byte[] value,
      Map<String, byte[]> otherValueByKey,
      Consumer<WriteResult> callback) {
    CompletableFuture<WriteResult> result = new CompletableFuture<>();
    Map<String, byte[]> valueByKey = new HashMap<>(commandEntry.get());
    valueByKey.putAll(otherValueByKey);
    Consumer<Code> onComplete = code -> result.complete(toWriteResult(code, getPath(key)));
    submitRequest(
        result,
        WriteResult.UNKNOWN,
        callback,
        zooKeeper ->
            new ZnodeCompareAndSet(
                    zooKeeper, access.getAcl(), key, expected, value, valueByKey, onComplete)
                .start());
  }

  @Override
  public void watch(String key, Consumer<VersionedValue> listener) {
    session.addWatch(getPath(key), value -> executeCallback(() -> listener.accept(value)));
  }

  /** Ends the session. Outstanding callbacks are discarded. */
  @Override
  public void close() {
    isClosed = true;
    reloadExecutor.shutdown();
    if (monitor != null) {
      monitor.close();
    }
    session.close();
  }

  /** A backup tool can replace the znodes while this session stays connected. */
  private void protectIfReplaced(ZooKeeper zooKeeper, Stat clusterStat) {
    Stat previous = lastClusterStat;
    lastClusterStat = clusterStat;
    if (isAclPending || (previous != null && previous.getCzxid() != clusterStat.getCzxid())) {
      protectZnodes(zooKeeper);
    }
  }

  /** A serving node rarely reads the cluster state, so no read would notice the upgrade's end. */
  private void protectIfDeferred() {
    if (access.isDeferred()) {
      session.submitRequest(this::protectZnodes);
    }
  }

  /** Protects znodes that were created without the current secret. A later read retries it. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callbacks record the results.
  private void protectZnodes(ZooKeeper zooKeeper) {
    if (!access.hasSecret()) {
      ZnodeAccess.listChildren(zooKeeper, "/")
          .thenAccept(children -> isUnprotected = !OWN_TOP_LEVEL_ZNODES.containsAll(children));
      return;
    }
    isAclPending = false;
    access
        .protectZnodes(zooKeeper)
        .whenComplete(
            (isApplied, error) -> {
              isAclPending = error != null || !isApplied;
              isUnprotected = error != null || access.isDeferred();
              if (error != null && !isClosed) {
                LOGGER.warn("Cannot set the ACL of the znodes: {}", error.getMessage());
              }
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback is the only consumer.
  private <T> void submitRequest(
      CompletableFuture<T> result,
      T failureValue,
      Consumer<T> callback,
      Consumer<ZooKeeper> request) {
    if (isClosed) {
      return;
    }
    result
        .completeOnTimeout(failureValue, OPERATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .thenAccept(value -> executeCallback(() -> callback.accept(value)));
    session.submitRequest(request);
  }

  private void executeCallback(Runnable callback) {
    if (!isClosed) {
      callbackExecutor.execute(callback);
    }
  }

  private WriteResult toWriteResult(Code code, String path) {
    recordResult(code, path);
    return switch (code) {
      case OK -> WriteResult.SUCCESS;
      case BADVERSION, NODEEXISTS, NONODE, NOTEMPTY -> WriteResult.CONFLICT;
      default -> WriteResult.UNKNOWN;
    };
  }

  private boolean isAnswered(Code code, String path) {
    recordResult(code, path);
    return code == Code.OK || code == Code.NONODE;
  }

  private void recordResult(Code code, String path) {
    switch (code) {
      case OK -> isAccessDenied = false;
      case NOAUTH -> {
        if (!isAccessDenied) {
          LOGGER.error(
              "ZooKeeper denies access to path={}. Set zookeeper.secretFile or --zookeeper-secret-file to the cluster's secret",
              path);
        }
        isAccessDenied = true;
      }
      // The session logs its expiry.
      case BADVERSION, NODEEXISTS, NONODE, NOTEMPTY, CONNECTIONLOSS, SESSIONEXPIRED -> {}
      default -> LOGGER.warn("ZooKeeper request failed: path={} code={}", path, code);
    }
  }

  /** Unlike {@code InetAddress.getLocalHost}, this needs no DNS entry. */
  private static String readHostName() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String getPath(String key) {
    return ROOT_PATH + "/" + key;
  }
}
