package io.puffinwal.bench.load.result;

/** The totals that a run keeps per second. */
public enum Counter {
  /** Counted in the second of the acknowledgement, so that overload lowers the rate. */
  ACKED_RECORDS,
  ACKED_BYTES,
  /** The client did not accept the record. */
  REFUSED_RECORDS,
  /** Not sent within {@code shedTimeout}. */
  SHED_RECORDS,
  /** Failed with an error, and no takeover was due. */
  ERROR_RECORDS,
  /** No outcome within {@code drainTimeout}. */
  TIMED_OUT_RECORDS,
  /** Never acknowledged because the workload took the log from its writer. */
  FENCED_RECORDS,
  /** Extra records that a writer sent as it stopped. */
  AMBIGUOUS_RECORDS,
  DELIVERED_RECORDS,
  REPLAYED_RECORDS,
  REPLAYED_BYTES,
  FAILED_STANDBYS,
  CHECKED_RECORDS,
  CHECKED_BYTES,
  /** Logs whose final check or tailing reader could not finish. */
  UNVERIFIED_LOGS,
  TRUNCATIONS,
  SNAPSHOTS,
  /** Failed opens, reads, truncations, closes and deletions. */
  OPERATION_FAILURES,
  VIOLATIONS,
  CLIENT_CPU_NANOS,
  GENERATOR_CPU_NANOS,
  /** The time that generator threads spent in the driver's append method, from a sample. */
  APPEND_CALL_NANOS,
  /** The elapsed time in which generator threads were not parked. */
  GENERATOR_BUSY_NANOS,
  /** Collection pauses of the writer processes. */
  CLIENT_GC_MILLIS,
  NODE_CPU_NANOS,
  NODE_WRITTEN_BYTES
}
