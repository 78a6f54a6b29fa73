package io.puffinwal.client.internal.append;

/** Limits the memory of the deferred frames of all streams of one event loop. Not thread-safe. */
final class SendBudget {

  private final MemoryBudget pendingBudget;
  private long deferredBytes;

  SendBudget(MemoryBudget pendingBudget) {
    this.pendingBudget = pendingBudget;
  }

  /** {@code byteCount} is negative for a frame that is no longer deferred. */
  void addDeferredBytes(int byteCount) {
    deferredBytes += byteCount;
  }

  boolean isDeferralExhausted() {
    return deferredBytes > pendingBudget.getLimitBytes() / 4;
  }
}
