package io.puffinwal.protocol.metadatalog;

/**
 * R13: the oldest resolvable epoch of a log between its restore and its first ordinary open.
 *
 * <p>The value is 2^62 - 1 plus the source's last known epoch, which is limited to the greatest
 * fencing token. Clients of every release thus resolve the source's epochs as expired, and the log
 * refuses the source's tokens without having reached their epoch.
 */
public final class Reservation {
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

  /** Returns the oldest resolvable epoch that states {@code lastSourceEpoch}. */
  public static long encodeSourceEpoch(long lastSourceEpoch) {
    return OFFSET + Math.min(Math.max(1, lastSourceEpoch), MAX_SOURCE_EPOCH);
  }

  /** Returns the greater of the epoch of {@code entry} and the one that its reservation states. */
  public static long getLastEpoch(MetadataEntry entry) {
    return Math.max(entry.epoch(), entry.history().oldestResolvableEpoch() - OFFSET);
  }
}
