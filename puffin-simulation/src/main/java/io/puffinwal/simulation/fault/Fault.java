package io.puffinwal.simulation.fault;

import io.puffinwal.simulation.runtime.NetworkProfile;

/** The faults that a seed can enable. {@link NetworkProfile} has those of single frames. */
public enum Fault {
  NODE_CRASH(Scope.NODE),
  NODE_POWER_LOSS(Scope.NODE),
  NODE_SHUTDOWN(Scope.NODE),
  NODE_PAUSE(Scope.NODE),
  NODE_CLOCK_STEP(Scope.NODE),
  ZONE_POWER_LOSS(Scope.NODE),
  CLUSTER_POWER_LOSS(Scope.NODE),
  SWAPPED_ADDRESSES(Scope.NODE),
  SLOW_DISK(Scope.NODE),
  FAILED_WRITE(Scope.NODE),
  BIT_FLIP(Scope.NODE),
  EMPTY_DISK(Scope.NODE),
  ROLLED_BACK_DISK(Scope.NODE),
  REPLACED_MACHINE(Scope.NODE),
  DESTROYED_NODE(Scope.NODE),
  ADDED_NODE(Scope.NODE),
  DRAINED_NODE(Scope.NODE),
  MOVED_VOTER(Scope.NODE),
  /**
   * A move that some nodes and the clients learn about late, so that old members keep answering.
   */
  HIDDEN_VOTER_MOVE(Scope.NODE),
  FALSE_SLOW_CONDITION(Scope.NODE),
  EARLY_TOMBSTONE_GENERATION(Scope.NODE),
  NODE_ISOLATION(Scope.NODE),
  ZONE_PARTITION(Scope.NODE),
  LINK_PARTITION(Scope.NODE),
  CONNECTION_RESET(Scope.NODE),
  DROPPED_MESSAGE_TYPE(Scope.NODE),
  DELAYED_MESSAGE_TYPE(Scope.NODE),
  METADATA_OUTAGE(Scope.NODE),
  CLIENT_CRASH(Scope.CLIENT),
  CLIENT_CLOSE(Scope.CLIENT),
  CLIENT_PAUSE(Scope.CLIENT),
  CLIENT_CLOCK_STEP(Scope.CLIENT),
  CLIENT_PARTITION(Scope.CLIENT),
  /** A rollback past the recorded mark. A seed that has it has no fault of scope NODE (R21). */
  UNDETECTED_ROLLBACK(Scope.EXCLUSIVE);

  /** What a fault may make unavailable. */
  enum Scope {
    NODE,
    CLIENT,
    EXCLUSIVE
  }

  final Scope scope;

  Fault(Scope scope) {
    this.scope = scope;
  }
}
