package io.puffinwal.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.curator.test.TestingServer;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
@Tag("slow")
class ZooKeeperSessionTest {
  @AutoClose private final TestingServer server = ZooKeeperServers.startServer();

  private final BlockingQueue<ZooKeeper> handles = new LinkedBlockingQueue<>();

  ZooKeeperSessionTest() throws Exception {}

  /** The event thread of an expired handle may be descheduled until its successor has connected. */
  @Test
  void staysConnectedAfterLateEventOfReplacedHandle() throws Exception {
    BlockingQueue<Watcher> watchers = new LinkedBlockingQueue<>();
    try (var session =
        openSession(
            (timeoutMillis, watcher) -> {
              watchers.add(watcher);
              return createHandle(timeoutMillis, watcher);
            })) {
      waitUntil(session::isConnected);
      handles.take().getTestable().injectSessionExpiration();
      ZooKeeper successor = handles.take();
      waitUntil(() -> successor.getState().isConnected() && session.isConnected());

      watchers.take().process(new WatchedEvent(EventType.None, KeeperState.Disconnected, null));

      assertThat(session.isConnected()).isTrue();
    }
  }

  /** The events of a handle and of its successor race in about 1 of 500 expiries. */
  @Test
  void reportsConnectionAfterEveryExpiry() throws Exception {
    var sessions = Stream.generate(() -> openSession(this::createHandle)).limit(40).toList();
    try {
      for (int roundIndex = 0; roundIndex < 50; roundIndex++) {
        waitUntil(
            () -> {
              handles.removeIf(handle -> !handle.getState().isAlive());
              return handles.size() >= sessions.size()
                  && sessions.stream().allMatch(ZooKeeperSession::isConnected);
            });
        List.copyOf(handles).forEach(handle -> handle.getTestable().injectSessionExpiration());
      }
    } finally {
      sessions.forEach(ZooKeeperSession::close);
    }
  }

  @Test
  void replacesHandleWhoseExpiryEventIsLost() throws Exception {
    try (var session =
        openSession(
            (timeoutMillis, watcher) ->
                createHandle(
                    timeoutMillis,
                    event -> {
                      if (event.getState() == KeeperState.SyncConnected) {
                        watcher.process(event);
                      }
                    }))) {
      waitUntil(session::isConnected);
      handles.take().getTestable().injectSessionExpiration();

      ZooKeeper successor = handles.take();
      waitUntil(() -> successor.getState().isConnected() && session.isConnected());
    }
  }

  @Test
  void retriesAfterHandleCannotBeCreated() throws Exception {
    var attemptCount = new AtomicInteger();
    try (var session =
        openSession(
            (timeoutMillis, watcher) -> {
              if (attemptCount.incrementAndGet() == 2) {
                throw new IOException("Too many open files");
              }
              return createHandle(timeoutMillis, watcher);
            })) {
      waitUntil(session::isConnected);
      handles.take().getTestable().injectSessionExpiration();

      ZooKeeper successor = handles.take();
      waitUntil(() -> successor.getState().isConnected() && session.isConnected());
    }
  }

  /** A restored server accepts the TCP connections of a client that has seen a later zxid. */
  @Test
  void replacesSessionThatServerRefuses() throws Exception {
    var connectLatch = new CountDownLatch(2);
    try (var session = new ZooKeeperSession(this::createHandle, _ -> connectLatch.countDown())) {
      waitUntil(session::isConnected);
      ZooKeeper handle = handles.take();
      handle.exists("/", false);
      assertThat(handle.getSessionId()).isNotZero();

      try (var emptyServer = ZooKeeperServers.startServer()) {
        handle.updateServerList(emptyServer.getConnectString());
        connectLatch.await();
      }

      assertThat(handles.take().getSessionId()).isNotEqualTo(handle.getSessionId());
    }
  }

  private static ZooKeeperSession openSession(ZooKeeperSession.HandleFactory handleFactory) {
    return new ZooKeeperSession(handleFactory, _ -> {});
  }

  private ZooKeeper createHandle(int sessionTimeoutMillis, Watcher watcher) throws IOException {
    var handle =
        new ZooKeeper(
            server.getConnectString(),
            sessionTimeoutMillis,
            watcher,
            new ZooKeeperClientConfig(null));
    handles.add(handle);
    return handle;
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
