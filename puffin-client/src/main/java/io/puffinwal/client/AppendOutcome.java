package io.puffinwal.client;

/** The final outcome of an append. */
public enum AppendOutcome {
  /** The record is in the log, or was until it was truncated. */
  COMMITTED,
  /** The record has never been readable and never will be. */
  ABSENT
}
