package io.puffinwal.protocol;

/**
 * R25: the ballots of a metadata log within one epoch. A recovery reserves an end far above all
 * others, and writes the donor's entry there. A replica stores the reserved end as its trim index,
 * and accepts no entry that ends below it.
 */
public final class RecoveryEnds {
  /**
   * Exceeds the distance from a quorum's greatest end to that of any other entry. Only a chain of
   * uncommitted opens, each adding one to its donor's end, increases that distance.
   */
  private static final long MIN_DISTANCE = 1L << 32;

  private RecoveryEnds() {}

  /** Returns true if a replica in {@code state} may reserve {@code end}. */
  public static boolean isReservable(ReplicaState state, long end) {
    return end >= getGreatestEnd(state) + MIN_DISTANCE;
  }

  /** Returns an end that a replica in {@code state}, or a few entries ahead of it, may reserve. */
  public static long computeNextEnd(ReplicaState state) {
    return getGreatestEnd(state) + 2 * MIN_DISTANCE;
  }

  private static long getGreatestEnd(ReplicaState state) {
    return Math.max(state.trimIndex(), state.position().end());
  }
}
