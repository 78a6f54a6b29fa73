package io.puffinwal.server.replica;

import io.puffinwal.storage.LiveLogs;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * Maps the slots of a stream to handles. Slots are consecutive, so they are stored in small dense
 * pages; the pages are hashed, so a writer's choice of slots cannot cost more than a page each.
 */
final class SlotMap {
  private static final int PAGE_SHIFT = 5;
  private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;
  private static final long[] EMPTY_PAGE = new long[PAGE_MASK + 1];

  private final Int2ObjectOpenHashMap<long[]> pages =
      new Int2ObjectOpenHashMap<>(1, Int2ObjectOpenHashMap.VERY_FAST_LOAD_FACTOR);

  /** Returns {@link LiveLogs#NO_HANDLE} for an unbound slot. */
  long getHandle(int slot) {
    return pages.getOrDefault(slot >>> PAGE_SHIFT, EMPTY_PAGE)[slot & PAGE_MASK];
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /** {@link LiveLogs#NO_HANDLE} removes the binding. */
  void setHandle(int slot, long handle) {
    long[] page = pages.computeIfAbsent(slot >>> PAGE_SHIFT, _ -> EMPTY_PAGE.clone());
    page[slot & PAGE_MASK] = handle;
    if (handle == LiveLogs.NO_HANDLE && Arrays.equals(page, EMPTY_PAGE)) {
      pages.remove(slot >>> PAGE_SHIFT);
    }
  }
}
