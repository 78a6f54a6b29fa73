package io.puffinwal.simulation.runtime;

import org.jspecify.annotations.Nullable;

/** An invariant does not hold. The first one ends a simulation. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The checked invariants; docs/simulation.md defines them. */
  public enum Invariant {
    MAJORITY_DURABILITY,
    DURABLE_RESPONSE,
    STORE_RECOVERY,
    RECORD_IDENTITY,
    SEQUENCE_ORDER,
    FENCING,
    STABLE_OUTCOME,
    LINEARIZABLE_TAIL,
    TRUNCATION,
    CONSUMER,
    TIMESTAMP,
    FEATURE_LEVEL,
    SINGLE_OWNER,
    REPLICA_STATE,
    PROMISE,
    QUORUM_COMMIT,
    MEMBERSHIP,
    TOMBSTONE,
    NO_UNEXPECTED_ERROR,
    PROGRESS
  }

  private final Invariant invariant;

  public Violation(Invariant invariant, String message, @Nullable Throwable cause) {
    super(invariant + ": " + message, cause);
    this.invariant = invariant;
  }

  public Invariant getInvariant() {
    return invariant;
  }
}
