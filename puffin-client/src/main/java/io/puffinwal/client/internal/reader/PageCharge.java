package io.puffinwal.client.internal.reader;

import io.puffinwal.client.internal.cluster.Scope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * What one page, or the received part of a batch, holds until the application receives it: bytes of
 * the client's read-ahead budget, a reserve slot of its event loop with the turn of its callback
 * queue, or nothing. Not thread-safe.
 */
final class PageCharge {
  private final Semaphore budget;
  private int chargedBytes;
  private @Nullable Scope slot;
  private @Nullable CompletableFuture<?> turnEnd;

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

  /** Takes all that {@code other} holds. At most one of the two may have a slot. */
  void mergeCharge(PageCharge other) {
    chargedBytes += other.chargedBytes;
    other.chargedBytes = 0;
    if (other.slot != null) {
      slot = other.slot;
      turnEnd = other.turnEnd;
      other.slot = null;
      other.turnEnd = null;
    }
  }

  /**
   * Raises the charge to {@code byteCount}, with the bytes of {@code source} first and then from
   * the budget. Returns false if they do not suffice. A slot covers any size.
   */
  boolean tryRaiseCharge(int byteCount, PageCharge source) {
    int missingBytes = slot == null ? Math.max(0, byteCount - chargedBytes) : 0;
    int movedBytes = Math.min(missingBytes, source.chargedBytes);
    if (!budget.tryAcquire(missingBytes - movedBytes)) {
      return false;
    }
    source.chargedBytes -= movedBytes;
    chargedBytes += missingBytes;
    return true;
  }

  /** {@code newSlot} ends, and {@code newTurnEnd} completes, with this charge at the latest. */
  void setSlot(Scope newSlot, CompletableFuture<?> newTurnEnd) {
    slot = newSlot;
    turnEnd = newTurnEnd;
  }

  int getChargedBytes() {
    return chargedBytes;
  }

  boolean hasSlot() {
    return slot != null;
  }

  /** Keeps the turn, so that the page's callback queue gets no further page with a slot. */
  void releaseSlot() {
    Scope released = slot;
    slot = null;
    if (released != null) {
      released.end();
    }
  }

  void release() {
    budget.release(chargedBytes);
    chargedBytes = 0;
    releaseSlot();
    if (turnEnd != null) {
      turnEnd.complete(null);
      turnEnd = null;
    }
  }
}
