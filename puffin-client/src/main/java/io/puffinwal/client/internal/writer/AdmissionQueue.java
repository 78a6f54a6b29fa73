package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.ClientFuture;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO queue of blocked threads, whose head alone waits for capacity. No monitor is held during a
 * wait, which would pin a virtual thread. Thread-safe.
 */
final class AdmissionQueue {
  private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);
  private final IntFunction<CompletableFuture<Void>> startWait;

  /** The next head reuses an incomplete wait, so that timeouts do not accumulate waiters. */
  private @Nullable ClientFuture<Void> capacity;

  /** {@code startWait} takes a payload size and returns a future that an I/O thread completes. */
  AdmissionQueue(IntFunction<CompletableFuture<Void>> startWait) {
    this.startWait = startWait;
  }

  void acquireHead(long deadlineNanos) throws InterruptedException, TimeoutException {
    if (!lock.tryLock(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      throw new TimeoutException();
    }
  }

  void releaseHead() {
    lock.unlock();
  }

  /** Only the head may call it. */
  void waitForCapacity(int payloadBytes, long deadlineNanos)
      throws InterruptedException, TimeoutException, ExecutionException {
    long timeoutNanos = deadlineNanos - System.nanoTime();
    if (timeoutNanos <= 0) {
      throw new TimeoutException();
    }
    if (capacity == null || capacity.isDone()) {
      capacity = (ClientFuture<Void>) startWait.apply(payloadBytes);
    }
    capacity.waitForIoThread(timeoutNanos);
  }
}
