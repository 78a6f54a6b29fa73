package io.puffinwal.storage.disk;

import java.util.function.LongSupplier;

/**
 * Times sequential writes at the device, so that a busy event loop is not taken for a slow disk.
 * One thread updates it; any thread may read it.
 */
public final class WriteTimer {
  /** The totals of the finished writes, and the age of the one in progress or 0. */
  public record Timings(long writeCount, long totalNanos, long pendingNanos) {}

  private final LongSupplier clock;
  private long writeCount;
  private long totalNanos;
  private long startNanos;
  private boolean isWriting;

  WriteTimer(LongSupplier clock) {
    this.clock = clock;
  }

  synchronized void startWrite() {
    startNanos = clock.getAsLong();
    isWriting = true;
  }

  synchronized void finishWrite() {
    writeCount++;
    totalNanos += clock.getAsLong() - startNanos;
    isWriting = false;
  }

  synchronized Timings getTimings() {
    return new Timings(writeCount, totalNanos, isWriting ? clock.getAsLong() - startNanos : 0);
  }
}
