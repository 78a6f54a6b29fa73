package io.puffinwal.server.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.curator.framework.recipes.cache.CuratorCacheListener;
import org.apache.curator.retry.RetryForever;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each key in a persistent znode under {@code /puffin}. Thread-safe; no method but {@link
 * #close} blocks.
 *
 * <p>Curator replaces expired sessions and restores watches. Nothing is ephemeral, so an expiry
 * loses nothing. Reads and writes use the ZooKeeper handle directly, because Curator's operations
 * retry after a connection loss, and the retry of an applied write would report a conflict.
 */
public final class ZooKeeperMetadataStore implements MetadataStore, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ZooKeeperMetadataStore.class);
  private static final String ROOT_PATH = "/puffin";
  private static final byte[] EMPTY_VALUE = new byte[0];
  private static final int ANY_VERSION = -1;

  /** The client abandons a silent server after two thirds of this. */
  private static final int SESSION_TIMEOUT_MILLIS = 3000;

  private static final int OPERATION_TIMEOUT_MILLIS = 3000;
  private static final int WATCH_RETRY_MILLIS = 200;
  private static final int CLOSE_TIMEOUT_MILLIS = 1000;

  private final CuratorFramework curator;
  private final Executor callbackExecutor;
  private final List<CuratorCache> caches = new ArrayList<>();

  /** Obtains the handle, which takes a lock that Curator holds while it replaces a session. */
  private final ExecutorService requestExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("zookeeper-requests").daemon().factory());

  private volatile boolean isClosed;

  private ZooKeeperMetadataStore(CuratorFramework curator, Executor callbackExecutor) {
    this.curator = curator;
    this.callbackExecutor = callbackExecutor;
  }

  /** Starts to connect. Callbacks run on {@code callbackExecutor}, a node's event loop. */
  public static ZooKeeperMetadataStore open(ZooKeeperSettings settings, Executor callbackExecutor) {
    CuratorFramework curator =
        CuratorFrameworkFactory.builder()
            .connectString(settings.connectString())
            .ensembleTracker(false)
            .zookeeperFactory(
                (connectString, sessionTimeoutMillis, watcher, canBeReadOnly) ->
                    new ZooKeeper(
                        connectString,
                        sessionTimeoutMillis,
                        watcher,
                        canBeReadOnly,
                        new FastRetryHostProvider(connectString),
                        createClientConfig(settings.tls())))
            .sessionTimeoutMs(SESSION_TIMEOUT_MILLIS)
            .connectionTimeoutMs(SESSION_TIMEOUT_MILLIS)
            .retryPolicy(new RetryForever(WATCH_RETRY_MILLIS))
            .build();
    curator.start();
    return new ZooKeeperMetadataStore(curator, callbackExecutor);
  }

  private static ZKClientConfig createClientConfig(ZooKeeperSettings.@Nullable Tls tls) {
    ZKClientConfig config = new ZKClientConfig();
    config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    config.setProperty(ZKClientConfig.ZOOKEEPER_REQUEST_TIMEOUT, "" + CLOSE_TIMEOUT_MILLIS);
    if (tls != null) {
      config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
      config.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
      config.setProperty("zookeeper.ssl.keyStore.location", tls.keyStoreFile().toString());
      config.setProperty("zookeeper.ssl.keyStore.type", "PEM");
      config.setProperty("zookeeper.ssl.trustStore.location", tls.trustStoreFile().toString());
      config.setProperty("zookeeper.ssl.trustStore.type", "PEM");
    }
    return config;
  }

  /** A server without a quorum closes its connections, and a silent one is abandoned after 2 s. */
  @Override
  public boolean isConnected() {
    return curator.getZookeeperClient().isConnected();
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
              ANY_VERSION,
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
                  result.complete(Optional.of(new VersionedValue(EMPTY_VALUE, ABSENT_VERSION)));
                } else {
                  result.complete(Optional.of(new VersionedValue(data, stat.getVersion())));
                }
              },
              null);
        });
  }

  @Override
  public void compareAndSet(
      String key, int expectedVersion, byte[] value, Consumer<WriteResult> callback) {
    CompletableFuture<WriteResult> result = new CompletableFuture<>();
    submitRequest(
        result,
        WriteResult.UNKNOWN,
        callback,
        zooKeeper -> {
          if (expectedVersion == ABSENT_VERSION) {
            createZnode(zooKeeper, ROOT_PATH, EMPTY_VALUE, new CompletableFuture<>());
            createZnode(zooKeeper, getPath(key), value, result);
          } else {
            zooKeeper.setData(
                getPath(key),
                value,
                expectedVersion,
                (code, path, context, stat) -> result.complete(toWriteResult(code, path)),
                null);
          }
        });
  }

  @Override
  public synchronized void watch(String key, Consumer<VersionedValue> listener) {
    // A new session may reach a server that is behind the previous one.
    AtomicInteger deliveredVersion = new AtomicInteger(ABSENT_VERSION);
    Consumer<ChildData> deliverValue =
        znode -> {
          int version = znode.getStat().getVersion();
          if (deliveredVersion.getAndAccumulate(version, Math::max) < version) {
            executeCallback(() -> listener.accept(new VersionedValue(znode.getData(), version)));
          }
        };
    CuratorCache cache =
        CuratorCache.build(curator, getPath(key), CuratorCache.Options.SINGLE_NODE_CACHE);
    cache
        .listenable()
        .addListener(
            CuratorCacheListener.builder()
                .forCreatesAndChanges((previous, znode) -> deliverValue.accept(znode))
                .build());
    caches.add(cache);
    cache.start();
  }

  /** Ends the session. Outstanding callbacks are discarded. */
  @Override
  public synchronized void close() {
    isClosed = true;
    requestExecutor.shutdownNow();
    caches.forEach(CuratorCache::close);
    curator.close();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback is the only consumer.
  private synchronized <T> void submitRequest(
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
    requestExecutor.execute(
        () -> {
          try {
            request.accept(curator.getZookeeperClient().getZooKeeper());
          } catch (Exception e) {
            LOGGER.warn("Cannot send a request to ZooKeeper: {}", e.toString());
            result.complete(failureValue);
          }
        });
  }

  private void executeCallback(Runnable callback) {
    if (!isClosed) {
      callbackExecutor.execute(callback);
    }
  }

  private static void createZnode(
      ZooKeeper zooKeeper, String path, byte[] value, CompletableFuture<WriteResult> result) {
    zooKeeper.create(
        path,
        value,
        ZooDefs.Ids.OPEN_ACL_UNSAFE,
        CreateMode.PERSISTENT,
        (code, requestPath, context, name) -> result.complete(toWriteResult(code, path)),
        null);
  }

  private static WriteResult toWriteResult(int code, String path) {
    return switch (Code.get(code)) {
      case OK -> WriteResult.SUCCESS;
      case BADVERSION, NODEEXISTS, NONODE -> WriteResult.CONFLICT;
      default -> {
        logFailure(Code.get(code), path);
        yield WriteResult.UNKNOWN;
      }
    };
  }

  private static boolean isAnswered(Code code, String path) {
    if (code == Code.OK || code == Code.NONODE) {
      return true;
    }
    logFailure(code, path);
    return false;
  }

  private static void logFailure(Code code, String path) {
    // Curator logs the changes of the connection state.
    if (code != Code.CONNECTIONLOSS && code != Code.SESSIONEXPIRED) {
      LOGGER.warn("ZooKeeper request failed: path={} code={}", path, code);
    }
  }

  private static String getPath(String key) {
    return ROOT_PATH + "/" + key;
  }
}
