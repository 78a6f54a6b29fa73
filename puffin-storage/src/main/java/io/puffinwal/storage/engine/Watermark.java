package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The end index of every log at one journal offset. A record with a higher index was written later,
 * and is therefore above that offset. The index alone cannot show this, because a partly trimmed
 * node keeps the low offset of its trimmed records.
 */
final class Watermark {
  final long offset;
  final long creationNanos;

  /**
   * By slot, an upper bound of the indexes stored below {@link #offset}; exact up to 2^24. A float
   * takes half the memory of a long. Logs in higher slots were created later.
   */
  private final float[] endIndexes;

  /** {@code offset} is at most the journal's end. No end index is known at first. */
  Watermark(long offset, long creationNanos, int slotCount) {
    this.offset = offset;
    this.creationNanos = creationNanos;
    endIndexes = new float[slotCount];
    Arrays.fill(endIndexes, Float.POSITIVE_INFINITY);
  }

  int getSlotCount() {
    return endIndexes.length;
  }

  /** Records the current end index of a log. A later call only gives a weaker bound. */
  void recordEndIndex(int slot, long endIndex) {
    float rounded = (float) endIndex;
    endIndexes[slot] = (long) rounded < endIndex ? Math.nextUp(rounded) : rounded;
  }

  /** Follows {@link LogTable#removeLog}, which moves the log in the last slot to the freed one. */
  void moveSlot(int lastSlot, int freedSlot) {
    if (freedSlot < endIndexes.length) {
      endIndexes[freedSlot] = lastSlot < endIndexes.length ? endIndexes[lastSlot] : 0;
    }
    if (lastSlot < endIndexes.length) {
      endIndexes[lastSlot] = 0;
    }
  }

  /**
   * Returns extents that include all journal records below the offset of the log in {@code slot}.
   */
  List<Extent> listEarlierExtents(LogTable table, int slot) {
    long endIndex = (long) endIndexes[slot];
    if (endIndex <= table.getTrimIndex(slot)) {
      return List.of();
    }
    IndexedLog log = table.getLog(slot);
    List<Extent> extents = new ArrayList<>();
    for (int position = 0; position < log.getExtentCount(); position++) {
      Extent extent = log.getExtent(position);
      if (extent.firstIndex() < endIndex
          && extent.stream() == StreamId.JOURNAL
          && extent.getLowOffset() < offset) {
        extents.add(extent.clipTo(0, endIndex));
      }
    }
    return extents;
  }
}
