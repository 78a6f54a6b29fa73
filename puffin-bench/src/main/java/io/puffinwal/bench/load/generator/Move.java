package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.workload.Workload.Replay;

/**
 * One planned takeover. Records scheduled from {@code releaseNanos} on belong to the new owner,
 * which queues them until the log is writable.
 *
 * @param releaseNanos when the old owner stops scheduling records
 * @param openNanos when the new owner is ordered to open the log
 * @param ambiguousRecordCount the appends that the old owner has in flight once it has stopped
 * @param replayNanos the earliest start of the replay
 */
record Move(
    int logIndex,
    int fromProcess,
    int toProcess,
    Kind kind,
    long releaseNanos,
    long openNanos,
    int ambiguousRecordCount,
    Replay replay,
    long replayNanos) {
  enum Kind {
    /** The old owner closes its writer. */
    GRACEFUL,
    /** The old owner keeps its writer open and is fenced. */
    FORCED,
    /** Forced, as part of a mass takeover. */
    MASS
  }
}
