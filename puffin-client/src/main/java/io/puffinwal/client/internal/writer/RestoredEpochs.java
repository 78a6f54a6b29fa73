package io.puffinwal.client.internal.writer;

import static io.puffinwal.protocol.metadatalog.Reservation.MIN_SKIP_EPOCH;
import static io.puffinwal.protocol.metadatalog.Reservation.TOKEN_OFFSET_MARGIN;
import static java.util.Objects.requireNonNullElse;

import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.Release;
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
 * can have used. An application's fencing token exceeds those by contract. The entry's token offset
 * counts the skipped epochs, so that the log still accepts the application's next token.
 *
 * <p>An instance serves all attempts of one open. Not thread-safe.
 */
final class RestoredEpochs {
  /** The count grows with the Unix time, so it covers the epochs that the source has skipped. */
  private static final long SKIPPED_EPOCHS_PER_MILLISECOND = 1024;

  /** The least distance from the source's last known epoch to a time-based epoch: 64 ms. */
  private static final long MIN_EPOCH_DISTANCE = 1L << 16;

  private final ClusterView cluster;

  /** The application's fencing token, or null. */
  private final @Nullable Long token;

  /** Null unless this client restores the log. */
  private final @Nullable Long firstSequence;

  /** Null unless the caller has verified that an existing log is a prefix of its source. */
  private final @Nullable Long lastSourceEpoch;

  private final long sourceTokenOffset;

  /** Read once, so that the steps of the open agree. */
  private final boolean isClusterRestored;

  /** The Unix time of the first granted seal, so that every attempt skips to the same epoch. */
  private long firstSealMillis = Long.MAX_VALUE;

  RestoredEpochs(ClusterView cluster, LogName name, @Nullable Long token) {
    this.cluster = cluster;
    this.token = token;
    isClusterRestored = cluster.getState().isRestored();
    ClientSettings settings = cluster.getSettings();
    sourceTokenOffset = settings.sourceTokenOffsets().getOrDefault(name.toString(), 0L);
    firstSequence = settings.firstSequences().get(name.toString());
    lastSourceEpoch = settings.lastSourceEpochs().get(name.toString());
  }

  /** A new log starts like one that was deleted at its first sequence. */
  MetadataEntry createInitialEntry(MetadataEntry emptyEntry) {
    long sequence = requireNonNullElse(firstSequence, 0L);
    return emptyEntry.deleteLog(sequence).confirmTruncation(sequence);
  }

  /**
   * Returns true if a refusal of {@code epoch} for {@code promise} may be due to skipped epochs.
   */
  boolean mayTranslateToken(long epoch, long promise) {
    return token != null && token == epoch && epoch < MIN_SKIP_EPOCH && promise >= MIN_SKIP_EPOCH;
  }

  /** Returns the least epoch that this open may have after {@code storedDonor}, or 0 for any. */
  long computeMinEpoch(MetadataEntry storedDonor, long nowMillis) {
    MetadataEntry donor = Reservation.reserveIfUncreated(storedDonor, isClusterRestored);
    firstSealMillis = Math.min(firstSealMillis, nowMillis);
    if (firstSequence != null || !Reservation.isReserved(donor)) {
      return 0;
    }
    long firstEpoch = Reservation.getLastEpoch(donor) + 1;
    if (token != null) {
      // The margin applies only to translated tokens. Others must exceed the source's last epoch.
      boolean hasMargin = donor.tokenOffset() > 0 && token >= MIN_SKIP_EPOCH;
      return hasMargin ? firstEpoch - TOKEN_OFFSET_MARGIN : firstEpoch;
    }
    long timeBasedEpoch =
        MIN_SKIP_EPOCH + Math.max(0, firstSealMillis) * SKIPPED_EPOCHS_PER_MILLISECOND;
    // A later restore that does not know this epoch exceeds it only if it is at most
    // timeBasedEpoch.
    if (firstEpoch <= timeBasedEpoch - MIN_EPOCH_DISTANCE) {
      return timeBasedEpoch;
    }
    // The sum still grows with the time, so two copies of the source get different epochs.
    return firstEpoch + Math.min(timeBasedEpoch, (Long.MAX_VALUE - firstEpoch) / 2);
  }

  /** Starts, extends or ends the reservation in {@code next}, the first entry of an epoch. */
  MetadataEntry updateReservation(MetadataEntry storedDonor, MetadataEntry next) {
    MetadataEntry donor = Reservation.reserveIfUncreated(storedDonor, isClusterRestored);
    boolean isReserved = Reservation.isReserved(donor);
    boolean isNew = donor.epoch() == MetadataEntry.NONE.epoch();
    if (firstSequence != null
        && (isReserved
            || isNew
            || (lastSourceEpoch != null
                && (!donor.isDeleted() || firstSequence == next.epochStartSequence())))) {
      return reserveSourceEpochs(next, isNew);
    }
    long tokenOffset = donor.tokenOffset();
    if (token != null && token == next.epoch()) {
      // The application's tokens are epochs, so every lower token is stale.
      tokenOffset = 0;
    } else if (token == null && (isReserved || tokenOffset > 0 || followsSkip(donor, next))) {
      long lastToken = Reservation.getLastEpoch(donor) - donor.tokenOffset();
      tokenOffset = limitTokenOffset(next.epoch() - lastToken, lastToken);
    }
    return next.withTokenOffset(tokenOffset)
        .withHistory(
            isReserved
                ? new EpochHistory(next.epoch(), next.history().archives(), List.of())
                : next.history());
  }

  /** An open can lose the race to end a reservation, and leave its high promise behind. */
  private boolean followsSkip(MetadataEntry donor, MetadataEntry next) {
    return Reservation.mayBeTranslatedToken(donor.epoch(), next, isClusterRestored);
  }

  /** The log then refuses both its own earlier tokens and those of its source. */
  private MetadataEntry reserveSourceEpochs(MetadataEntry next, boolean isNew) {
    long ownEpoch = Reservation.getLastEpoch(next);
    long sourceEpoch = requireNonNullElse(lastSourceEpoch, 0L);
    // The import's own epoch was no token. Without an offset, lastEpoch still covers it.
    long ownToken = isNew ? 0 : ownEpoch - next.tokenOffset();
    long lastToken = Math.max(ownToken, sourceEpoch - sourceTokenOffset);
    // Each later open without a token has raised the source's offset.
    long minOffset = sourceTokenOffset == 0 ? 0 : sourceTokenOffset + TOKEN_OFFSET_MARGIN;
    long tokenOffset = limitTokenOffset(Math.max(next.tokenOffset(), minOffset), lastToken);
    long lastEpoch = Math.max(Math.max(ownEpoch, sourceEpoch), tokenOffset + lastToken);
    return next.withTokenOffset(tokenOffset)
        .withHistory(
            next.history().withOldestResolvableEpoch(Reservation.encodeSourceEpoch(lastEpoch)));
  }

  /** Returns 0 if an entry cannot store {@code offset}, or it would translate no later token. */
  private long limitTokenOffset(long offset, long lastToken) {
    boolean isSupported = cluster.getState().featureLevel() >= Release.RELEASE_040_FEATURE_LEVEL;
    return isSupported && lastToken < MIN_SKIP_EPOCH ? offset : 0;
  }
}
