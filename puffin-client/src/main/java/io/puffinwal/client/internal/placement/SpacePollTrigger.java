package io.puffinwal.client.internal.placement;

/**
 * Decides from the occupancy of a writer's nodes when it must look for emptier ones. A thread uses
 * one node per zone, so threads that do not divide evenly among the nodes have to alternate between
 * them (journal/uneven-writers.md). Not thread-safe.
 */
final class SpacePollTrigger {
  private static final int POLL_STEP_PERCENT = 3;

  /** A small node can fill within two seconds from this occupancy. */
  private static final int FREQUENT_SAMPLING_PERCENT = 65;

  private static final int SAMPLE_INTERVAL_TICKS = AffinityPlacement.TICKS_PER_SECOND / 5;

  private int nextPollPercent = SpaceLimits.LOW_SPACE_PERCENT;
  private int lastPercent;

  /** Takes the highest occupancy of the nodes in use, and returns true if a poll is due. */
  boolean recordOccupancy(int livePercent) {
    boolean isPollDue =
        livePercent >= nextPollPercent
            || (livePercent >= SpaceLimits.FILLING_PERCENT && livePercent > lastPercent);
    lastPercent = livePercent;
    if (isPollDue) {
      nextPollPercent = livePercent + POLL_STEP_PERCENT;
    }
    return isPollDue;
  }

  /** Returns true if the occupancy must be sampled between the declarations of each second. */
  boolean isSampleDue(long tick) {
    return lastPercent >= FREQUENT_SAMPLING_PERCENT && tick % SAMPLE_INTERVAL_TICKS == 0;
  }

  void recordMove() {
    nextPollPercent = SpaceLimits.LOW_SPACE_PERCENT;
  }
}
