package io.puffinwal.backup;

import io.puffinwal.backup.store.ObjectStore;
import java.io.IOException;
import java.time.Duration;

/**
 * Distinguishes an unresponsive store from slow uploads, by a write of one byte. Thread-safe, with
 * one thread that probes.
 */
final class StoreProbe {
  /** All instances use this key. A refusal because it exists is a response too. */
  private static final String KEY = "probes/liveness";

  private final ObjectStore store;
  private final long maxSilenceNanos;
  private volatile long lastWriteNanos = System.nanoTime();
  private volatile boolean isUnanswered;

  /** A probe is due after {@code maxSilence} without a completed write. */
  StoreProbe(ObjectStore store, Duration maxSilence) {
    this.store = store;
    maxSilenceNanos = maxSilence.toNanos();
  }

  /** Returns true from the start of a probe until any write completes. */
  boolean isUnanswered() {
    return isUnanswered;
  }

  void recordWrite() {
    lastWriteNanos = System.nanoTime();
    isUnanswered = false;
  }

  void probeIfDue() throws IOException {
    if (System.nanoTime() - lastWriteNanos >= maxSilenceNanos) {
      isUnanswered = true;
      store.createObject(KEY, new byte[1]);
      recordWrite();
    }
  }
}
