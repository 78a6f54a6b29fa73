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

  /**
   * A direct-mapped cache of {@code ~slot, handle} pairs, so that a lookup reads one cache line
   * instead of four. It has a position for each slot of the pages; its length is a power of two.
   */
  private long[] cache = new long[2];

  /** Returns {@link LiveLogs#NO_HANDLE} for an unbound slot. */
  long getHandle(int slot) {
    int index = getCacheIndex(slot);
    if (cache[index] != ~slot) {
      cache[index] = ~slot;
      cache[index + 1] = pages.getOrDefault(slot >>> PAGE_SHIFT, EMPTY_PAGE)[slot & PAGE_MASK];
    }
    return cache[index + 1];
  }

  private int getCacheIndex(int slot) {
    return (2 * slot) & (cache.length - 1);
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /** {@link LiveLogs#NO_HANDLE} removes the binding. */
  void setHandle(int slot, long handle) {
    long[] page = pages.computeIfAbsent(slot >>> PAGE_SHIFT, _ -> EMPTY_PAGE.clone());
    page[slot & PAGE_MASK] = handle;
    while (cache.length < 2 * (pages.size() << PAGE_SHIFT)) {
      cache = new long[2 * cache.length];
    }
    cache[getCacheIndex(slot)] = ~slot;
    cache[getCacheIndex(slot) + 1] = handle;
    if (handle == LiveLogs.NO_HANDLE && Arrays.equals(page, EMPTY_PAGE)) {
      pages.remove(slot >>> PAGE_SHIFT);
    }
  }
}
