package io.puffinwal.server.report;

/**
 * Detects a disk that completes no write. It counts samples instead of elapsed time, so a pause of
 * the process is no stall. Not thread-safe.
 */
final class WriteStallDetector {
  private final long timeoutSampleCount;
  private long lastSyncCount;
  private long pendingSampleCount;
  private boolean isStalled;

  WriteStallDetector(long timeoutSampleCount) {
    this.timeoutSampleCount = timeoutSampleCount;
  }

  /** A stall ends only when a later write has completed within the timeout. */
  void addSample(boolean hasPendingWrite, long syncCount) {
    if (syncCount != lastSyncCount) {
      lastSyncCount = syncCount;
      isStalled = pendingSampleCount >= timeoutSampleCount;
      pendingSampleCount = 0;
    } else {
      pendingSampleCount = hasPendingWrite ? pendingSampleCount + 1 : 0;
      isStalled |= pendingSampleCount >= timeoutSampleCount;
    }
  }

  /** Ends a stall without a further write, for a store that has no space for one. */
  void clearStall() {
    isStalled = false;
  }

  boolean isStalled() {
    return isStalled;
  }
}
