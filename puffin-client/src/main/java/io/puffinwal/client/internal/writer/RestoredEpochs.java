package io.puffinwal.client.internal.writer;

import static java.util.Objects.requireNonNullElse;

import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Reservation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R13: keeps a restored log from resolving the epochs of its source, whose last epoch is unknown.
 *
 * <p>A restore writes in low epochs under a {@link Reservation}. The first ordinary open ends it,
 * and becomes the oldest resolvable epoch. If it chooses its epoch, it skips all that the source
 * can have used. An application's fencing token exceeds those by contract.
 *
 * <p>An instance serves all attempts of one open. Not thread-safe.
 */
final class RestoredEpochs {
  /** The count grows with the Unix time, so it covers the epochs that the source has skipped. */
  private static final long SKIPPED_EPOCHS_PER_MILLISECOND = 1024;

  private static final long MIN_SKIPPED_EPOCH_COUNT = 1L << 32;

  /** The least distance from the source's last known epoch to a time-based epoch: 64 ms. */
  private static final long MIN_EPOCH_DISTANCE = 1L << 16;

  private final boolean hasToken;

  /** Null unless this client restores the log. */
  private final @Nullable Long firstSequence;

  /** Null unless the caller has verified that an existing log is a prefix of its source. */
  private final @Nullable Long lastSourceEpoch;

  /** The Unix time of the first granted seal, so that every attempt skips to the same epoch. */
  private long firstSealMillis = Long.MAX_VALUE;

  RestoredEpochs(ClientSettings settings, LogName name, boolean hasToken) {
    this.hasToken = hasToken;
    firstSequence = settings.firstSequences().get(name.toString());
    lastSourceEpoch = settings.lastSourceEpochs().get(name.toString());
  }

  /** A new log starts like one that was deleted at its first sequence. */
  MetadataEntry createInitialEntry(MetadataEntry emptyEntry) {
    long sequence = requireNonNullElse(firstSequence, 0L);
    return emptyEntry.deleteLog(sequence).confirmTruncation(sequence);
  }

  /** Returns the least epoch that this open may have after {@code donor}, or 0 for any. */
  long computeMinEpoch(MetadataEntry donor, long nowMillis) {
    firstSealMillis = Math.min(firstSealMillis, nowMillis);
    if (firstSequence != null || !Reservation.isReserved(donor)) {
      return 0;
    }
    long firstEpoch = Reservation.getLastEpoch(donor) + 1;
    if (hasToken) {
      return firstEpoch;
    }
    long timeBasedEpoch =
        MIN_SKIPPED_EPOCH_COUNT + Math.max(0, firstSealMillis) * SKIPPED_EPOCHS_PER_MILLISECOND;
    // A later restore that does not know this epoch exceeds it only if it is at most
    // timeBasedEpoch.
    if (firstEpoch <= timeBasedEpoch - MIN_EPOCH_DISTANCE) {
      return timeBasedEpoch;
    }
    // The sum still grows with the time, so two copies of the source get different epochs.
    return firstEpoch + Math.min(timeBasedEpoch, (Long.MAX_VALUE - firstEpoch) / 2);
  }

  /** Starts, extends or ends the reservation in {@code next}, the first entry of an epoch. */
  MetadataEntry updateReservation(MetadataEntry donor, MetadataEntry next) {
    boolean isReserved = Reservation.isReserved(donor);
    boolean isNew = donor.epoch() == MetadataEntry.NONE.epoch();
    if (firstSequence != null
        && (isReserved
            || isNew
            || (lastSourceEpoch != null
                && (!donor.isDeleted() || firstSequence == next.epochStartSequence())))) {
      long lastEpoch =
          Math.max(Reservation.getLastEpoch(next), requireNonNullElse(lastSourceEpoch, 0L));
      return next.withHistory(
          next.history().withOldestResolvableEpoch(Reservation.encodeSourceEpoch(lastEpoch)));
    }
    // No expired range remains, because version 0.3.0 lowers the oldest resolvable epoch to the
    // successor of a range that it forgets.
    return isReserved
        ? next.withHistory(new EpochHistory(next.epoch(), next.history().archives(), List.of()))
        : next;
  }
}
