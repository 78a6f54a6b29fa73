package io.puffinwal.client.internal.reader;

import io.puffinwal.client.internal.cluster.Scope;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * What one page holds until the application receives it: bytes of the client's read-ahead budget, a
 * reserve slot of its event loop, or nothing. Not thread-safe.
 */
final class PageCharge {
  private final Semaphore budget;
  private int chargedBytes;
  private @Nullable Scope slot;

  PageCharge(ReadService service) {
    budget = service.getReadAheadBytes();
  }

  /**
   * Changes the charge to {@code byteCount} if the budget permits. Returns true if the page has a
   * slot or any charge, which an estimate may leave one record short.
   */
  boolean tryCharge(int byteCount) {
    if (slot == null && budget.tryAcquire(Math.max(0, byteCount - chargedBytes))) {
      budget.release(Math.max(0, chargedBytes - byteCount));
      chargedBytes = byteCount;
    }
    return slot != null || chargedBytes > 0;
  }

  /** {@code newSlot} ends with this charge. */
  void setSlot(Scope newSlot) {
    slot = newSlot;
  }

  void release() {
    budget.release(chargedBytes);
    chargedBytes = 0;
    Scope released = slot;
    slot = null;
    if (released != null) {
      released.end();
    }
  }
}
