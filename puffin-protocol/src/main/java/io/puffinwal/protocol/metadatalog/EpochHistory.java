package io.puffinwal.protocol.metadatalog;

import java.time.Duration;
import java.time.Instant;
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
  /** The longest retention that an opener may request. */
  public static final Duration MAX_RETENTION = Duration.ofDays(365);

  /** Ranges that are kept although their records are truncated. */
  static final int MIN_RANGE_COUNT = 256;

  /** Keeps an entry within one record whatever the clocks show; a day of one takeover a second. */
  static final int MAX_RANGE_COUNT = 100_000;

  /** The expiry of a range that is not in a history yet, or that format 1 wrote. */
  static final long UNSET_EXPIRY = 0;

  static final EpochHistory EMPTY = new EpochHistory(0, List.of());

  /**
   * The range [startSequence, endSequence) that {@code epoch} committed.
   *
   * @param expirySeconds the Unix time from which the range may be forgotten
   */
  public record Range(long epoch, long startSequence, long endSequence, long expirySeconds) {
    public Range(long epoch, long startSequence, long endSequence) {
      this(epoch, startSequence, endSequence, UNSET_EXPIRY);
    }

    public boolean contains(long sequence) {
      return startSequence <= sequence && sequence < endSequence;
    }
  }

  /** Returns the range of {@code epoch}, or null if it has no records or is forgotten. */
  public @Nullable Range findRange(long epoch) {
    return ranges.stream().filter(range -> range.epoch == epoch).findFirst().orElse(null);
  }

  /** Adds a finished epoch. */
  EpochHistory addEpoch(long epoch, long startSequence, long endSequence) {
    List<Range> newRanges = new ArrayList<>(ranges);
    if (endSequence > startSequence) {
      newRanges.add(new Range(epoch, startSequence, endSequence));
    }
    return new EpochHistory(oldestResolvableEpoch, List.copyOf(newRanges));
  }

  /**
   * Starts the retention period of the new ranges, and forgets the oldest ranges that have expired
   * and have no retained records. An expiry beyond {@link #MAX_RETENTION} is from a wrong clock,
   * and is replaced.
   */
  EpochHistory expireRanges(long truncationPoint, Instant now, Duration retention) {
    long nowSeconds = now.getEpochSecond();
    long expirySeconds = Math.max(0, now.plus(retention).getEpochSecond()) + 1;
    // The additional day allows for the differences between correct clocks.
    long maxExpirySeconds = nowSeconds + MAX_RETENTION.plusDays(1).toSeconds();
    List<Range> newRanges = new ArrayList<>(ranges);
    newRanges.replaceAll(
        range ->
            range.expirySeconds != UNSET_EXPIRY && range.expirySeconds <= maxExpirySeconds
                ? range
                : new Range(range.epoch, range.startSequence, range.endSequence, expirySeconds));
    int firstIndex = 0;
    while (newRanges.size() - firstIndex > MIN_RANGE_COUNT
        && newRanges.get(firstIndex).endSequence <= truncationPoint
        && (newRanges.get(firstIndex).expirySeconds <= nowSeconds
            || newRanges.size() - firstIndex > MAX_RANGE_COUNT)) {
      firstIndex++;
    }
    return new EpochHistory(
        firstIndex == 0 ? oldestResolvableEpoch : newRanges.get(firstIndex - 1).epoch + 1,
        List.copyOf(newRanges.subList(firstIndex, newRanges.size())));
  }
}
