package io.puffinwal.client.internal.quorum;

/**
 * R15: a tombstone generation that is confirmed for every member lease, so that a renewal visits
 * none of them. Only the event loop raises it; any thread may read it.
 */
public final class LeaseGroup {
  /** The group of a lease that is renewed by itself. It is never raised. */
  public static final LeaseGroup NONE = new LeaseGroup(Long.MIN_VALUE);

  private volatile long confirmedGeneration;

  public LeaseGroup(long confirmedGeneration) {
    this.confirmedGeneration = confirmedGeneration;
  }

  public long getConfirmedGeneration() {
    return confirmedGeneration;
  }

  /** Every member whose segment a quorum has not reported as open must have left before. */
  public void confirm(long generation) {
    confirmedGeneration = generation;
  }
}
