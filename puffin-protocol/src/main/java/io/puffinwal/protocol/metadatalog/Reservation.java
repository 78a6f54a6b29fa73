package io.puffinwal.protocol.metadatalog;

/**
 * R13: the oldest resolvable epoch of a log between its restore and its first ordinary open.
 *
 * <p>The value is 2^62 - 1 plus the source's last known epoch, which is limited to the greatest
 * fencing token. Clients of every release thus resolve the source's epochs as expired, and the log
 * refuses the source's tokens without having reached their epoch.
 */
public final class Reservation {
  /**
   * An open that skips the source's epochs has at least this epoch, and a token offset applies only
   * to lower tokens. A token that is derived from such an epoch is therefore never translated.
   */
  public static final long MIN_SKIP_EPOCH = 100_000_000_000_000L;

  /** Exceeds the number of opens without a token that a source has had since its export. */
  public static final long TOKEN_OFFSET_MARGIN = 1L << 32;

  private static final long MAX_SOURCE_EPOCH = 1L << 62;
  private static final long OFFSET = MAX_SOURCE_EPOCH - 1;

  private Reservation() {}

  /** Returns true if the log of {@code entry} has had no ordinary open since its restore. */
  public static boolean isReserved(MetadataEntry entry) {
    return entry.history().oldestResolvableEpoch() > entry.epoch();
  }

  /**
   * Returns {@code entry}, or a reservation in its place if the log was never created and {@code
   * isClusterRestored}. The source may have had that log, although the restore lacked it.
   */
  public static MetadataEntry reserveIfUncreated(MetadataEntry entry, boolean isClusterRestored) {
    return isClusterRestored && entry.epoch() == MetadataEntry.NONE.epoch()
        ? entry.withHistory(entry.history().withOldestResolvableEpoch(OFFSET))
        : entry;
  }

  /**
   * Returns true if an open with the token {@code value} may have had another epoch. The offset is
   * no evidence, because a later open can have cleared it.
   */
  public static boolean mayBeTranslatedToken(
      long value, MetadataEntry entry, boolean isClusterRestored) {
    return isClusterRestored && value < MIN_SKIP_EPOCH && entry.epoch() >= MIN_SKIP_EPOCH;
  }

  /** Returns the oldest resolvable epoch that states {@code lastSourceEpoch}. */
  public static long encodeSourceEpoch(long lastSourceEpoch) {
    return OFFSET + Math.min(Math.max(1, lastSourceEpoch), MAX_SOURCE_EPOCH);
  }

  /**
   * Returns the part of {@link #getLastEpoch} and of the token offset that is only a margin for
   * translated tokens. An open with a greater token may get an epoch within it, so only the epoch
   * without the margin never decreases.
   */
  public static long computeMargin(MetadataEntry entry) {
    long maxMargin = Math.min(entry.tokenOffset() - 1, getLastEpoch(entry) - entry.epoch());
    return Math.max(0, Math.min(TOKEN_OFFSET_MARGIN, maxMargin));
  }

  /** Returns the greater of the epoch of {@code entry} and the one that its reservation states. */
  public static long getLastEpoch(MetadataEntry entry) {
    return Math.max(entry.epoch(), entry.history().oldestResolvableEpoch() - OFFSET);
  }
}
