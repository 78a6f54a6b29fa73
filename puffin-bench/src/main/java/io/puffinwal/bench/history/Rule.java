package io.puffinwal.bench.history;

/** A guarantee that a history can violate. docs/concepts/guarantees.md defines each one. */
public enum Rule {
  /** An acknowledged append is in the log, with exactly its bytes. */
  P1,
  /** A log is gap-free, holds only appended records, and is the same for every reader. */
  P2,
  /** No record of an epoch is committed or readable beyond the tail that its successor settled. */
  P3,
  /** An append is either committed or absent, and the answer never changes. */
  P4,
  /** Nothing is acknowledged without a reachable majority of zones. */
  P5,
  /** Each epoch has one writer, and epochs increase in real time. */
  EPOCH,
  /** Appends complete in order, with consecutive sequences. */
  APPEND_ORDER,
  /** A batch is committed, read and truncated as a unit. */
  BATCH,
  /** A tail query or a read reflects every commit that was observed before it began. */
  TAIL,
  /** Only the owner's truncations and deletions remove records, and they are permanent. */
  TRUNCATION,
  /** A consumer receives every record in order, and its acknowledged cursors are durable. */
  CONSUMER,
  /** A record has one timestamp, none decreases within a log, and a search finds the first. */
  TIMESTAMP,
  /** Once the faults have ended, every log can be opened and read completely. */
  PROGRESS
}
