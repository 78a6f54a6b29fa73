package io.puffinwal.protocol.cluster;

/**
 * R15: tombstone expiry without clocks. The era is a counter in the cluster state.
 *
 * <p>A request about a segment carries a <em>confirmed era</em>: an era that the client knew
 * <em>before</em> it started an operation on a quorum of the log's directory which showed the
 * segment to be current. A client that uses a deleted segment therefore has a confirmed era of at
 * most the era of the deletion. A node forgets a tombstone only when it refuses all such requests.
 */
public final class Eras {
  /** Eras that a confirmation stays valid for after its own, so that renewal delays nothing. */
  private static final int GRACE_ERA_COUNT = 1;

  private Eras() {}

  /** Returns true if a node at {@code currentEra} refuses requests with {@code confirmedEra}. */
  public static boolean isExpired(long confirmedEra, long currentEra) {
    return confirmedEra < currentEra - GRACE_ERA_COUNT;
  }
}
