package io.puffinwal.client.internal.placement;

import java.util.concurrent.TimeUnit;

/**
 * What a writer knows about one voter of its preferred partition.
 *
 * @param queueDelayNanos the significant wait for its event loop that the node reports, or 0
 */
record VoterStatus(String nodeId, State state, PathDelay path, long queueDelayNanos) {
  enum State {
    /** Any delay is within the {@link DelayBudget}. */
    HEALTHY,
    /** Its delay has exhausted the {@link DelayBudget}. */
    DELAYED,
    /** The controller has declared the node slow. */
    SLOW,
    /** Silent, missing, down, full or draining. */
    FAILED
  }

  /** Returns true if the voter works, but should be replaced. */
  boolean isSlow() {
    return state == State.DELAYED || state == State.SLOW;
  }

  long getDelayNanos() {
    return Math.max(path.delayNanos(), queueDelayNanos);
  }

  /** Returns this status with the part of the path's delay that {@code probeNanos} confirms. */
  VoterStatus limitLatency(long probeNanos) {
    PathDelay limitedPath =
        new PathDelay(
            PathDelay.selectSignificantNanos(Math.min(path.delayNanos(), probeNanos)),
            Math.min(path.latencyNanos(), probeNanos),
            path.isStanding(),
            path.isShared());
    return new VoterStatus(nodeId, state, limitedPath, queueDelayNanos);
  }

  @Override
  public String toString() {
    return "%s(%s latencyMs=%d delayMs=%d queueDelayMs=%d)"
        .formatted(
            nodeId,
            state,
            TimeUnit.NANOSECONDS.toMillis(path.latencyNanos()),
            TimeUnit.NANOSECONDS.toMillis(path.delayNanos()),
            TimeUnit.NANOSECONDS.toMillis(queueDelayNanos));
  }
}
