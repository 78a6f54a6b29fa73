package io.puffinwal.client.internal.cluster;

import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets a client deliver its outcomes after an {@link OutOfMemoryError}. Allocates nothing that it
 * depends on after construction. Thread-safe.
 */
public final class HeapBackoff {
  private static final long RETRY_DELAY_NANOS = 10_000_000;
  private static final long MAX_WAIT_NANOS = 3_000_000_000L;
  private static final int RESERVE_BYTES = 2 << 20;

  private volatile byte @Nullable [] reserve = new byte[RESERVE_BYTES];

  public HeapBackoff() {
    // Resolving a class calls the class loader, which allocates, so it must precede the error.
    LockSupport.parkNanos(0);
  }

  /** Delays the retry of a failed allocation. */
  public static void delayRetry() {
    LockSupport.parkNanos(RETRY_DELAY_NANOS);
  }

  /**
   * Waits up to 3 s for free heap, which the application's callbacks need too. Then releases the
   * reserve: if pending appends fill the heap, it suffices to fail the first, which frees more.
   */
  public void waitForFreeHeap() {
    long startNanos = System.nanoTime();
    while (reserve != null && System.nanoTime() - startNanos < MAX_WAIT_NANOS) {
      try {
        reserve = new byte[RESERVE_BYTES];
        break;
      } catch (OutOfMemoryError e) {
        delayRetry();
      }
    }
    reserve = null;
  }
}
