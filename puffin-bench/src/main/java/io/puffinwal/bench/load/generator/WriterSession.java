package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.driver.LogOwner;
import io.puffinwal.bench.load.result.ResultLine;

/** One open writer and what it has observed. Confined to one generator thread during the run. */
final class WriterSession {
  final LogOwner writer;
  final int logIndex;
  final long epoch;
  final long recoveredEnd;
  long nextSequence;
  long ackedEnd;
  long firstRejected = Long.MAX_VALUE;

  /** The greatest truncation point that recovery found or this writer has requested. */
  long truncationPoint;

  int inFlightCount;

  /** Set by a failed append, after which the writer's next sequence is unknown. */
  boolean failed;

  WriterSession(int logIndex, LogOwner writer) {
    this.logIndex = logIndex;
    this.writer = writer;
    epoch = writer.getEpoch();
    recoveredEnd = writer.getRecoveredRange().endExclusive();
    truncationPoint = writer.getRecoveredRange().startInclusive();
    nextSequence = recoveredEnd;
    ackedEnd = recoveredEnd;
  }

  ResultLine.Ownership describeOwnership() {
    return new ResultLine.Ownership(logIndex, epoch, recoveredEnd, ackedEnd, firstRejected);
  }
}
