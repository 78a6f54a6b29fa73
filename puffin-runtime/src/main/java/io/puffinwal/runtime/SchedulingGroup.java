package io.puffinwal.runtime;

/**
 * A class of work. Groups that compete for a resource receive it in proportion to their weights.
 */
public enum SchedulingGroup {
  /** Live appends. */
  APPEND(16),
  /** Takeovers and joins. */
  RECOVERY(8),
  /** Delivery of new records to subscribers. */
  TAIL(4),
  /** Replay. */
  BULK(1),
  /** Repair, compaction and scrubbing. */
  MAINTENANCE(1),
  /** Checkpoints and compaction while space is short. Appends cannot be faster than these. */
  RECLAMATION(16);

  private final int weight;

  SchedulingGroup(int weight) {
    this.weight = weight;
  }

  @SuppressWarnings("EnumOrdinal") // The index is neither stored nor sent.
  int getIndex() {
    return ordinal();
  }

  /** Returns the virtual time that {@code cost} units of a resource take in this group. */
  long scaleCost(long cost) {
    return cost * (APPEND.weight / weight);
  }
}
