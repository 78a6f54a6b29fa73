package io.puffinwal.protocol.cluster;

/**
 * R15: tombstone expiry without clocks. The tombstone generation is a counter in the cluster state.
 *
 * <p>A request about a segment carries a <em>confirmed tombstone generation</em>: a tombstone
 * generation that the client knew <em>before</em> it started an operation on a quorum of the log's
 * metadata log which showed the segment to be current. A client that uses a deleted segment
 * therefore has a confirmed tombstone generation of at most the tombstone generation of the
 * deletion. A node forgets a tombstone only when it refuses all such requests.
 */
public final class TombstoneGenerations {
  /**
   * Tombstone generations that a confirmation stays valid for after its own, so that renewal delays
   * nothing.
   */
  private static final int GRACE_TOMBSTONE_GENERATION_COUNT = 1;

  private TombstoneGenerations() {}

  /**
   * Returns true if a node at {@code currentTombstoneGeneration} refuses requests with {@code
   * confirmedTombstoneGeneration}.
   */
  public static boolean isExpired(
      long confirmedTombstoneGeneration, long currentTombstoneGeneration) {
    return confirmedTombstoneGeneration
        < currentTombstoneGeneration - GRACE_TOMBSTONE_GENERATION_COUNT;
  }
}
