package io.puffinwal.server.metadata;

import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a ZooKeeper session and its watches, and replaces the session when it expires. Thread-safe;
 * no method but {@link #close} blocks.
 *
 * <p>Each ZooKeeper handle has its own event thread, and that of an expired handle still runs while
 * its successor connects. So the connection state belongs to the handle, and a timer replaces
 * handles, which depends on no event (journal/lost-zookeeper-session.md).
 */
final class ZooKeeperSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ZooKeeperSession.class);

  /** The client abandons a silent server after two thirds of this. */
  private static final int SESSION_TIMEOUT_MILLIS = 3000;

  private static final int CHECK_INTERVAL_MILLIS = 100;

  /** Creates a handle that has started to connect and has its credentials. */
  interface HandleFactory {
    ZooKeeper createHandle(int sessionTimeoutMillis, Watcher watcher) throws IOException;
  }

  private final HandleFactory handleFactory;
  private final Consumer<ZooKeeper> onConnected;

  /** Runs all requests and owns {@link #watches}. It discards tasks after {@link #close}. */
  private final ScheduledExecutorService executor =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("zookeeper-session").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private final List<Watch> watches = new ArrayList<>();
  private volatile Handle currentHandle;

  /** Starts to connect. {@code onConnected} runs after each connect and reconnect. */
  ZooKeeperSession(HandleFactory handleFactory, Consumer<ZooKeeper> onConnected) {
    this.handleFactory = handleFactory;
    this.onConnected = onConnected;
    // The handle's events wait for this lock, because they use the field that is assigned here.
    synchronized (this) {
      currentHandle = new Handle();
    }
    var _ =
        executor.scheduleWithFixedDelay(
            () -> runTask(this::replaceExpiredHandle),
            CHECK_INTERVAL_MILLIS,
            CHECK_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  boolean isConnected() {
    Handle handle = currentHandle;
    return handle.state == State.CONNECTED && handle.zooKeeper.getState().isAlive();
  }

  /** Passes the current handle, which may be disconnected, to {@code request}. */
  void submitRequest(Consumer<ZooKeeper> request) {
    submitTask(() -> request.accept(currentHandle.zooKeeper));
  }

  /** Passes the value of the znode {@code path} to {@code listener} whenever it has changed. */
  void addWatch(String path, Consumer<VersionedValue> listener) {
    submitRequest(
        zooKeeper -> {
          var watch = new Watch(path, listener);
          watches.add(watch);
          watch.registerWith(zooKeeper);
        });
  }

  @Override
  public void close() {
    Handle handle;
    synchronized (this) {
      executor.shutdownNow();
      handle = currentHandle;
    }
    handle.close();
  }

  private void submitTask(Runnable task) {
    executor.execute(() -> runTask(task));
  }

  /** The executor would hide an exception, and would cancel a periodic task that throws one. */
  private synchronized void runTask(Runnable task) {
    try {
      if (!executor.isShutdown()) {
        task.run();
      }
    } catch (RuntimeException e) {
      LOGGER.warn("A task of the ZooKeeper session has failed", e);
    }
  }

  private void replaceExpiredHandle() {
    Handle handle = currentHandle;
    if (handle.isExpired()) {
      LOGGER.warn(
          "The ZooKeeper session has expired, so a new one starts: sessionId=0x{}",
          Long.toHexString(handle.zooKeeper.getSessionId()));
      currentHandle = new Handle();
      // Closing waits for the server's response and for the handle's send thread.
      Thread.ofPlatform().name("zookeeper-close").daemon().start(handle::close);
    }
  }

  private enum State {
    NEVER_CONNECTED,
    CONNECTED,
    DISCONNECTED
  }

  /** One ZooKeeper handle. Only its event thread writes its fields. */
  private final class Handle {
    private volatile State state = State.NEVER_CONNECTED;
    private volatile long disconnectNanos;
    private final ZooKeeper zooKeeper;

    Handle() {
      try {
        zooKeeper = handleFactory.createHandle(SESSION_TIMEOUT_MILLIS, this::handleEvent);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /**
     * The client's own timeout restarts with each accepted TCP connection. It thus never ends a
     * session that a restored server refuses because the client has seen a later transaction.
     */
    boolean isExpired() {
      return !zooKeeper.getState().isAlive()
          || (state == State.DISCONNECTED
              && System.nanoTime() - disconnectNanos
                  > TimeUnit.MILLISECONDS.toNanos(SESSION_TIMEOUT_MILLIS));
    }

    void close() {
      try {
        zooKeeper.close();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    private void handleEvent(WatchedEvent event) {
      if (event.getType() != Watcher.Event.EventType.None) {
        submitRequest(
            currentZooKeeper ->
                watches.stream()
                    .filter(watch -> watch.path.equals(event.getPath()))
                    .forEach(watch -> watch.readValue(currentZooKeeper)));
      } else if (event.getState() == Watcher.Event.KeeperState.SyncConnected) {
        state = State.CONNECTED;
        submitRequest(
            currentZooKeeper -> {
              watches.forEach(watch -> watch.registerWith(currentZooKeeper));
              onConnected.accept(currentZooKeeper);
            });
      } else if (state == State.CONNECTED) {
        disconnectNanos = System.nanoTime();
        state = State.DISCONNECTED;
      }
    }
  }

  /** Each new connection repeats the requests, which may have failed with the previous one. */
  private final class Watch {
    private final String path;
    private final Consumer<VersionedValue> listener;
    private @Nullable Stat deliveredStat;

    Watch(String path, Consumer<VersionedValue> listener) {
      this.path = path;
      this.listener = listener;
    }

    /** A persistent watch does not report changes during a disconnection, so a read follows. */
    void registerWith(ZooKeeper zooKeeper) {
      zooKeeper.addWatch(path, AddWatchMode.PERSISTENT, (_, _, _) -> {}, null);
      readValue(zooKeeper);
    }

    void readValue(ZooKeeper zooKeeper) {
      zooKeeper.getData(
          path,
          false,
          (_, _, _, value, stat) -> submitTask(() -> deliverValue(zooKeeper, value, stat)),
          null);
    }

    private void deliverValue(ZooKeeper source, byte[] value, @Nullable Stat stat) {
      if (stat != null
          && source.equals(currentHandle.zooKeeper)
          && (deliveredStat == null
              || deliveredStat.getMzxid() != stat.getMzxid()
              || deliveredStat.getVersion() != stat.getVersion())) {
        deliveredStat = stat;
        listener.accept(new VersionedValue(value, stat.getVersion()));
      }
    }
  }
}
