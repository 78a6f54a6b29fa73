package io.puffinwal.server.session;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Reports when append frames arrive so fast that receiving them takes a fifth of the event loop.
 * Below that rate a receive thread only adds latency; see journal/receive-threads.md. Not
 * thread-safe.
 */
final class ReceiveRateMeter {
  static final long HIGH_BYTES_PER_SECOND = 350_000_000;

  private final LongSupplier clock;
  private final Runnable onHighRate;
  private long windowStartNanos;
  private long windowBytes;

  ReceiveRateMeter(LongSupplier clock, Runnable onHighRate) {
    this.clock = clock;
    this.onHighRate = onHighRate;
    windowStartNanos = clock.getAsLong();
  }

  /** An encrypted byte costs about twice as much, and counts twice. */
  void recordFrame(int sizeBytes, boolean isEncrypted) {
    windowBytes += isEncrypted ? 2L * sizeBytes : sizeBytes;
    if (windowBytes >= HIGH_BYTES_PER_SECOND / 2) {
      long nowNanos = clock.getAsLong();
      if (nowNanos - windowStartNanos < TimeUnit.SECONDS.toNanos(1) / 2) {
        onHighRate.run();
      }
      windowStartNanos = nowNanos;
      windowBytes = 0;
    }
  }
}
