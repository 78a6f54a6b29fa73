package io.puffinwal.protocol.metadatalog;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R13: the sequences that past epochs committed. An epoch without records is not listed. Immutable.
 *
 * @param oldestResolvableEpoch the ranges of earlier epochs are forgotten. It exceeds the entry's
 *     epoch only from a restore until the first ordinary open, and is then a {@link Reservation}
 * @param archives hold the ranges and the segments of the older epochs, in ascending order
 * @param ranges ascending; those of the epochs that no archive contains
 */
public record EpochHistory(long oldestResolvableEpoch, List<Archive> archives, List<Range> ranges) {
  /** The longest retention that an opener may request. */
  public static final Duration MAX_RETENTION = Duration.ofDays(365);

  /** Ranges that are kept although their records are truncated. */
  static final int MIN_RANGE_COUNT = 256;

  /** Bounds the history whatever the clocks show; a day of one takeover a second. */
  static final int MAX_RANGE_COUNT = 100_000;

  /** The expiry of a range that is not in a history yet, or that format 1 wrote. */
  static final long UNSET_EXPIRY = 0;

  static final EpochHistory EMPTY = new EpochHistory(0, List.of(), List.of());

  /**
   * The range [startSequence, endSequence) that {@code epoch} committed.
   *
   * @param expirySeconds the Unix time from which the range may be forgotten
   */
  public record Range(
      long epoch, long startSequence, long endSequence, long expirySeconds, Opening opening) {
    public Range(long epoch, long startSequence, long endSequence) {
      this(epoch, startSequence, endSequence, UNSET_EXPIRY, Opening.UNKNOWN);
    }

    public boolean contains(long sequence) {
      return startSequence <= sequence && sequence < endSequence;
    }
  }

  /**
   * Returns the range of {@code epoch}, or null if it has no records or is forgotten.
   *
   * @throws IllegalStateException if the archive that contains {@code epoch} is not loaded
   */
  public @Nullable Range findRange(long epoch) {
    if (archives.stream().anyMatch(archive -> archive.containsEpoch(epoch))) {
      throw new IllegalStateException("The epoch's archive is not loaded: epoch=" + epoch);
    }
    return ranges.stream().filter(range -> range.epoch == epoch).findFirst().orElse(null);
  }

  /** Returns this history with {@code epoch} as its {@link #oldestResolvableEpoch}. */
  public EpochHistory withOldestResolvableEpoch(long epoch) {
    return new EpochHistory(epoch, archives, ranges);
  }

  /** Adds a finished epoch. */
  EpochHistory addEpoch(long epoch, long startSequence, long endSequence, Opening opening) {
    List<Range> newRanges = new ArrayList<>(ranges);
    if (endSequence > startSequence) {
      newRanges.add(new Range(epoch, startSequence, endSequence, UNSET_EXPIRY, opening));
    }
    return new EpochHistory(oldestResolvableEpoch, archives, List.copyOf(newRanges));
  }

  /**
   * Starts the retention period of the new ranges, and forgets the oldest ranges that have expired
   * and have no retained records. An expiry beyond {@link #MAX_RETENTION} is from a wrong clock,
   * and is replaced. An archive is forgotten as a whole, once its segments are released too.
   */
  EpochHistory expireRanges(
      long truncationPoint, long retainedSequence, Instant now, Duration retention) {
    long nowSeconds = now.getEpochSecond();
    long expirySeconds = Math.max(0, now.plus(retention).getEpochSecond()) + 1;
    // The additional day allows for the differences between correct clocks.
    long maxExpirySeconds = nowSeconds + MAX_RETENTION.plusDays(1).toSeconds();
    List<Range> newRanges = new ArrayList<>(ranges);
    newRanges.replaceAll(
        range ->
            range.expirySeconds != UNSET_EXPIRY && range.expirySeconds <= maxExpirySeconds
                ? range
                : new Range(
                    range.epoch,
                    range.startSequence,
                    range.endSequence,
                    expirySeconds,
                    range.opening));
    List<Archive> newArchives = new ArrayList<>(archives);
    newArchives.replaceAll(
        archive ->
            archive.expirySeconds() <= maxExpirySeconds
                ? archive
                : archive.withExpirySeconds(expirySeconds));
    long oldestEpoch = oldestResolvableEpoch;
    long laterCount = ranges.size() + archives.stream().mapToLong(Archive::rangeCount).sum();
    while (!newArchives.isEmpty()) {
      Archive oldest = newArchives.get(0);
      laterCount -= oldest.rangeCount();
      if (laterCount < MIN_RANGE_COUNT
          || oldest.endSequence() > retainedSequence
          || (oldest.expirySeconds() > nowSeconds && laterCount < MAX_RANGE_COUNT)) {
        return new EpochHistory(oldestEpoch, List.copyOf(newArchives), List.copyOf(newRanges));
      }
      oldestEpoch = Math.max(oldestEpoch, newArchives.remove(0).lastEpoch() + 1);
    }
    int firstIndex = 0;
    while (newRanges.size() - firstIndex > MIN_RANGE_COUNT
        && newRanges.get(firstIndex).endSequence <= truncationPoint
        && (newRanges.get(firstIndex).expirySeconds <= nowSeconds
            || newRanges.size() - firstIndex > MAX_RANGE_COUNT)) {
      firstIndex++;
    }
    return new EpochHistory(
        firstIndex == 0
            ? oldestEpoch
            : Math.max(oldestEpoch, newRanges.get(firstIndex - 1).epoch + 1),
        List.of(),
        List.copyOf(newRanges.subList(firstIndex, newRanges.size())));
  }
}
