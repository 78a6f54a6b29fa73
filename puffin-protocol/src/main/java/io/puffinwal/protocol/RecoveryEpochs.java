package io.puffinwal.protocol;

/**
 * R25: the epochs in which any node or opener may recover a segment that is already sealed. They
 * order only the recoveries of that segment, and say nothing about the log's owner. No metadata log
 * grants them, so the segment's own grants must make each one's sender unique.
 */
public final class RecoveryEpochs {
  private static final long FIRST_EPOCH = 1L << 62;

  private RecoveryEpochs() {}

  /** Returns true if a segment's promise of {@code epoch} need not be that of a log's opener. */
  public static boolean isRecoveryEpoch(long epoch) {
    return epoch >= FIRST_EPOCH;
  }

  /** Returns the first recovery epoch above {@code promise}, which must be below the maximum. */
  public static long computeNextEpoch(long promise) {
    return Math.max(FIRST_EPOCH, Math.incrementExact(promise));
  }
}
