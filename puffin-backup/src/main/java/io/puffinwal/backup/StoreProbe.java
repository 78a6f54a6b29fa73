package io.puffinwal.backup;

import io.puffinwal.backup.store.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Distinguishes an unresponsive store from slow uploads, by a write of one byte. Thread-safe, with
 * one thread that probes.
 */
final class StoreProbe {
  /** All instances use this key. A refusal because it exists is a response too. */
  private static final String KEY = "probes/liveness";

  /** A probe with a lower latency must not cause a poll timeout, whatever the interval. */
  private static final Duration MIN_RESPONSE_TIMEOUT = Duration.ofSeconds(10);

  private final ObjectStore store;
  private final long maxSilenceNanos;
  private final long gracePeriodNanos;
  private final LongSupplier nanoClock;
  private volatile long lastWriteNanos;
  private volatile long probeStartNanos;
  private volatile boolean isPending;

  /** A probe is due after {@code maxSilence} without a completed write. */
  StoreProbe(ObjectStore store, Duration maxSilence, Duration pollTimeout, LongSupplier nanoClock) {
    this.store = store;
    maxSilenceNanos = maxSilence.toNanos();
    gracePeriodNanos = Math.max(0, MIN_RESPONSE_TIMEOUT.minus(pollTimeout).toNanos());
    this.nanoClock = nanoClock;
    lastWriteNanos = nanoClock.getAsLong();
  }

  /** Returns true from the end of a probe's grace period until any write completes. */
  boolean isUnanswered() {
    return isPending && nanoClock.getAsLong() - probeStartNanos >= gracePeriodNanos;
  }

  void recordWrite() {
    lastWriteNanos = nanoClock.getAsLong();
    isPending = false;
  }

  void probeIfDue() throws IOException {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - lastWriteNanos >= maxSilenceNanos) {
      // The retry of a failed probe does not restart the grace period.
      if (!isPending) {
        probeStartNanos = nowNanos;
        isPending = true;
      }
      store.createObject(KEY, new byte[1]);
      recordWrite();
    }
  }
}
