package io.puffinwal.client.internal.append;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.LogWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the backlog entries of one event loop. Under overload an entry outlives a young
 * collection, so without reuse every collection copies the whole backlog, and its pause sustains
 * the overload. Thread-safe.
 */
final class PendingAppendPool {
  private final MemoryBudget budget;

  // Guarded by this.
  private final @Nullable PendingAppend[] freeLists =
      new PendingAppend[computeSizeClass(LogWriter.MAX_PAYLOAD_BYTES) + 1];
  private long freeBytes;
  private boolean wasUsed;

  PendingAppendPool(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Returns an entry whose array has at least {@code payloadBytes}, with any content. */
  PendingAppend acquireEntry(long sequence, int payloadBytes, AppendCallback callback) {
    PendingAppend entry = pollEntry(computeSizeClass(payloadBytes));
    if (entry == null) {
      int stepBytes = 1 << computeStepBits(payloadBytes);
      return new PendingAppend(
          sequence, payloadBytes, new byte[(payloadBytes + stepBytes - 1) & -stepBytes], callback);
    }
    entry.sequence = sequence;
    entry.payloadBytes = payloadBytes;
    entry.callback = callback;
    return entry;
  }

  /** Takes back all of {@code entries}. Allocates nothing. */
  synchronized void releaseEntries(PendingAppendList entries) {
    for (PendingAppend entry = entries.getFirst(); entry != null; entry = entries.getFirst()) {
      entries.removeFirst();
      releaseEntry(entry);
    }
  }

  private void releaseEntry(PendingAppend entry) {
    if (freeBytes < budget.getLimitBytes() / 8) {
      int sizeClass = computeSizeClass(entry.payload.length);
      entry.callback = PendingAppend.NO_CALLBACK;
      entry.next = freeLists[sizeClass];
      freeLists[sizeClass] = entry;
      freeBytes += entry.payload.length + MemoryBudget.OVERHEAD_BYTES_PER_APPEND;
    }
  }

  /** Drops the free entries if none was requested since the last call. */
  synchronized void trimMemory() {
    if (!wasUsed && freeBytes > 0) {
      Arrays.fill(freeLists, null);
      freeBytes = 0;
    }
    wasUsed = false;
  }

  private synchronized @Nullable PendingAppend pollEntry(int sizeClass) {
    wasUsed = true;
    PendingAppend entry = freeLists[sizeClass];
    if (entry != null) {
      freeLists[sizeClass] = entry.next;
      entry.next = null;
      freeBytes -= entry.payload.length + MemoryBudget.OVERHEAD_BYTES_PER_APPEND;
    }
    return entry;
  }

  /** Each power of two has eight size classes, which are at least 8 bytes apart. */
  private static int computeStepBits(int payloadBytes) {
    return 28 - Integer.numberOfLeadingZeros(payloadBytes | 64);
  }

  private static int computeSizeClass(int payloadBytes) {
    int stepBits = computeStepBits(payloadBytes);
    return 8 * stepBits + ((payloadBytes + (1 << stepBits) - 1) >> stepBits);
  }
}
