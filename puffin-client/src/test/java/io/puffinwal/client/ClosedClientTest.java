package io.puffinwal.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.internal.InternalThreadLocalMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An application may create many clients, or be redeployed, without restarting its JVM. */
@Timeout(120)
final class ClosedClientTest {
  private final ExecutorService executor = Executors.newSingleThreadExecutor();

  @AfterEach
  void stopExecutor() {
    executor.shutdown();
  }

  @Test
  void releasesItsDirectMemory() throws Exception {
    long initialBytes = PooledByteBufAllocator.DEFAULT.pinnedDirectMemory();

    try (StubCluster cluster = new StubCluster()) {
      for (int count = 0; count < 20; count++) {
        closeWithPendingAppends(cluster);
      }
    }

    // A thread returns its cached buffers just after its runtime has closed.
    LongSupplier pinnedBytes = PooledByteBufAllocator.DEFAULT::pinnedDirectMemory;
    for (int count = 0; count < 3000 && pinnedBytes.getAsLong() > initialBytes; count++) {
      Thread.sleep(10);
    }
    assertThat(pinnedBytes.getAsLong()).isLessThanOrEqualTo(initialBytes);
  }

  /** Such a thread local would keep the application's class loader alive. */
  @Test
  void leavesNoNettyThreadLocalOnApplicationThreads() throws Exception {
    try (StubCluster cluster = new StubCluster()) {
      var caller =
          new FutureTask<>(
              () -> {
                closeWithPendingAppends(cluster);
                return InternalThreadLocalMap.getIfSet();
              });
      new Thread(caller).start();

      assertThat(caller.get()).isNull();
      assertThat(executor.submit(InternalThreadLocalMap::getIfSet).get()).isNull();
    }
  }

  private void closeWithPendingAppends(StubCluster cluster) {
    try (PuffinClient client = cluster.createBuilder().setCallbackExecutor(executor).build()) {
      LogWriter writer = client.openWriter("ledger").join();
      writer.appendRecord(new byte[1]).join();
      for (int count = 0; count < 60; count++) {
        var unused = writer.appendRecord(new byte[20_000]);
      }
    }
  }
}
