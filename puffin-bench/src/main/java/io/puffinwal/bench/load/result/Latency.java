package io.puffinwal.bench.load.result;

/** The durations that a run records in histograms. Each belongs to the second in which it began. */
public enum Latency {
  /** From scheduled time to acknowledgement, for logs that have one owner for the whole run. */
  UNMOVED_APPEND,
  /** The same for logs that are taken over at some time in the run. */
  MOVED_APPEND,
  /** The same for bulk logs. */
  BULK_APPEND,
  /** From a sampled unmoved record's scheduled time to its send; 0 if it waited for the window. */
  GENERATOR_WAIT,
  /** The same for the same sample; 0 unless it waited for the window. */
  WINDOW_WAIT,
  /** In a group, from the submission of the same sample's request to the call of its handler. */
  HANDLER_WAIT,
  /** From the scheduled time of an append to its delivery to a tailing reader. */
  DELIVERY,
  /** From the order for a steady takeover until the log is writable. */
  TAKEOVER,
  /** From the same order until the first append is acknowledged. */
  TAKEOVER_FIRST_APPEND,
  /** From the order for a mass takeover until the log is writable. */
  MASS_TAKEOVER,
  /** From the same order until the first append is acknowledged. */
  MASS_TAKEOVER_FIRST_APPEND,
  /** A new owner's read of the retained records. */
  REPLAY,
  /** The delay of the most overdue record each time a generator thread wakes. */
  SCHEDULER_DELAY,
  /** One process's opening of its logs before the run. */
  INITIAL_OPEN,
  /** One process's read of its logs after the run. */
  FINAL_CHECK
}
