package io.puffinwal.ownership.internal.group;

/**
 * The position of a committed heartbeat in the grace period. That period follows a stall of this
 * member's heartbeats, when the other members may still be reconnecting.
 */
enum GracePhase {
  NONE,

  /** The heartbeat has ended a stall. */
  STARTED,

  CONTINUED
}
