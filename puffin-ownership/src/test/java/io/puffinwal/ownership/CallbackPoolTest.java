package io.puffinwal.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.ownership.internal.io.CallbackPool;
import io.puffinwal.ownership.internal.io.ThreadedLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CallbackPoolTest {
  private static final int MAX_THREAD_COUNT = 3;

  private final AtomicInteger startedThreadCount = new AtomicInteger();

  @Test
  void addsThreadsForTasksBehindBlockedOnesUpToTheLimit() throws InterruptedException {
    CallbackPool pool = createPool(0);
    var release = new CompletableFuture<Boolean>();
    var started = new CountDownLatch(MAX_THREAD_COUNT);
    var finished = new CountDownLatch(2 * MAX_THREAD_COUNT);

    for (int index = 0; index < 2 * MAX_THREAD_COUNT; index++) {
      pool.execute(
          () -> {
            started.countDown();
            release.join();
            finished.countDown();
          });
    }

    started.await();
    Thread.sleep(50);
    assertThat(startedThreadCount).hasValue(MAX_THREAD_COUNT);
    release.complete(true);
    finished.await();
  }

  @Test
  void replacesBlockedThreadsUpToTheirLimit() throws InterruptedException {
    int maxBlockedCount = 2;
    CallbackPool pool = createPool(maxBlockedCount);
    var release = new CompletableFuture<Boolean>();
    var started = new CountDownLatch(MAX_THREAD_COUNT + maxBlockedCount);
    var finished = new CountDownLatch(3 * MAX_THREAD_COUNT);

    for (int index = 0; index < 3 * MAX_THREAD_COUNT; index++) {
      pool.execute(
          () -> {
            started.countDown();
            release.join();
            finished.countDown();
          });
    }

    started.await();
    Thread.sleep(500);
    assertThat(startedThreadCount).hasValue(MAX_THREAD_COUNT + maxBlockedCount);
    release.complete(true);
    finished.await();
  }

  @Test
  void interruptStatusOfATaskDoesNotReachTheNext() {
    var pool = new CallbackPool(new ThreadedLoop("timer"), Thread::startVirtualThread, 1, 0);
    var isInterrupted = new CompletableFuture<Boolean>();

    pool.execute(
        () -> {
          pool.execute(() -> isInterrupted.complete(Thread.interrupted()));
          Thread.currentThread().interrupt();
        });

    assertThat(isInterrupted.join()).isFalse();
  }

  private CallbackPool createPool(int maxBlockedCount) {
    return new CallbackPool(
        new ThreadedLoop("timer"),
        task -> {
          startedThreadCount.incrementAndGet();
          Thread.ofPlatform().daemon().start(task);
        },
        MAX_THREAD_COUNT,
        maxBlockedCount);
  }
}
