package io.puffinwal.simulation.runtime;

import org.jspecify.annotations.Nullable;

/** An invariant does not hold. The first one ends a simulation. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  /**
   * The checked invariants. P1-P5 are defined in docs/concepts/guarantees.md, and the rules in
   * docs/internals/protocol.md.
   */
  public enum Invariant {
    /**
     * A record is durable in a majority of zones when any result first shows it committed, and
     * whenever a store discards a copy before the application truncates it (P1, P5). A copy that a
     * fault destroyed still counts, and so does a kept copy.
     */
    MAJORITY_DURABILITY,

    /** A response reports only state that is on disk (R1). */
    DURABLE_RESPONSE,

    /**
     * A reopened store holds a prefix of its writes that includes all durable ones, or reports the
     * loss. A transient read error loses nothing. In a healthy cluster, every voter without latent
     * damage can read every retained record.
     */
    STORE_RECOVERY,

    /** Readers and stores have exactly the writer's bytes at each sequence (P1, P2). */
    RECORD_IDENTITY,

    /** Sequences, outcomes and read records are consecutive (P2). */
    SEQUENCE_ORDER,

    /** No earlier epoch commits beyond a settled end (P3). */
    FENCING,

    /**
     * Acknowledgements, rejections, resolves, reads and opens agree on every append, forever (P4).
     */
    STABLE_OUTCOME,

    /** An open, range or read reflects everything that any client had learned before it started. */
    LINEARIZABLE_TAIL,

    /**
     * Only requested records are truncated, and no later read returns them. A truncation that an
     * open has omitted is never committed.
     */
    TRUNCATION,

    /**
     * A consumer receives no record twice or below an acknowledged cursor. It skips only records
     * that it has committed or whose truncation preceded its registration; {@code
     * MAJORITY_DURABILITY} covers all others.
     */
    CONSUMER,

    /** Also after a false statement to {@code trust-disks}, a consumer skips no record. */
    NO_SKIPPED_RECORD,

    /** After a false statement, a tail or standby fails before it continues a lost record. */
    NO_KEPT_LOST_RECORD,

    /** After a false statement, each reader reaches the log's end or gets an error. */
    NO_SILENT_STALL,

    /** After true statements, nothing reports a loss or repeats a record, and every log works. */
    HARMLESS_TRUE_STATEMENT,
    TIMESTAMP,
    /**
     * R30: no position, page or truncation point is inside a batch, and each record states its
     * batch.
     */
    BATCH,
    FEATURE_LEVEL,

    /** One opener per epoch succeeds or sends appends, and no join gives a loser a majority. */
    SINGLE_OWNER,

    /** A member's promise, position and commit position never decrease. */
    REPLICA_STATE,

    /**
     * A replica neither stores nor answers {@code OK} to an append or relay below its promised
     * epoch (R4).
     */
    PROMISE,

    /**
     * A position that any process treats as committed was durable in a majority under its own
     * epoch's promise, and is on a majority of the latest members (R5, R17). Committed positions
     * never diverge, except inside nodes that have recreated a segment after its tombstone expired;
     * no client may see those.
     */
    QUORUM_COMMIT,

    /**
     * Member ids are never reused, not even after a rebuild. A new voter, and each voter after a
     * barrier, holds every position that was committed before the vacancy (R18, R21). A restarted
     * node has no voter, and only lost members if its disk is damaged or behind its mark (R20,
     * R21).
     */
    MEMBERSHIP,

    /**
     * A tombstone is never overwritten and lasts two tombstone generations; afterwards the node
     * executes no client's seal or append for the segment. No writer renews a deleted segment's
     * lease (R15).
     */
    TOMBSTONE,

    /**
     * No uncaught exception, no undocumented API failure, no node stops without cause. After a
     * metadata restore, the causes are a fork, and a rebuild that did not find the node serving.
     */
    NO_UNEXPECTED_ERROR,

    /** See docs/internals/simulation.md. */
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
