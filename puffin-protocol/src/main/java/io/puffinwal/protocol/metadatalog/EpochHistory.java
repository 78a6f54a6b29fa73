package io.puffinwal.protocol.metadatalog;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R13: the sequences that past epochs committed. An epoch without records is not listed. Immutable.
 *
 * @param oldestResolvableEpoch the ranges of earlier epochs are forgotten
 * @param ranges ascending and contiguous
 */
public record EpochHistory(long oldestResolvableEpoch, List<Range> ranges) {
  /** Ranges that are kept although their records are truncated. */
  static final int MIN_RANGE_COUNT = 256;

  static final EpochHistory EMPTY = new EpochHistory(0, List.of());

  /** The non-empty range [startSequence, endSequence) that {@code epoch} committed. */
  public record Range(long epoch, long startSequence, long endSequence) {
    public boolean contains(long sequence) {
      return startSequence <= sequence && sequence < endSequence;
    }
  }

  /** Returns the range of {@code epoch}, or null if it has no records or is forgotten. */
  public @Nullable Range findRange(long epoch) {
    return ranges.stream().filter(range -> range.epoch == epoch).findFirst().orElse(null);
  }

  /** Adds a finished epoch, and forgets the oldest ones that have no retained records. */
  EpochHistory addEpoch(long epoch, long startSequence, long endSequence, long truncationPoint) {
    List<Range> newRanges = new ArrayList<>(ranges);
    if (endSequence > startSequence) {
      newRanges.add(new Range(epoch, startSequence, endSequence));
    }
    int firstIndex = 0;
    while (newRanges.size() - firstIndex > MIN_RANGE_COUNT
        && newRanges.get(firstIndex).endSequence <= truncationPoint) {
      firstIndex++;
    }
    return new EpochHistory(
        firstIndex == 0 ? oldestResolvableEpoch : newRanges.get(firstIndex - 1).epoch + 1,
        List.copyOf(newRanges.subList(firstIndex, newRanges.size())));
  }
}
