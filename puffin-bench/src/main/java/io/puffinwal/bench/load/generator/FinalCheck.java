package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.driver.LogDriver.SequenceRange;
import io.puffinwal.bench.load.result.Counter;
import java.util.concurrent.CompletableFuture;

/** Compares what a reader finds in a log after the run with what its last owner observed. */
final class FinalCheck {
  private FinalCheck() {}

  static CompletableFuture<Void> checkLog(RunContext context, OwnedLog log) {
    WriterSession session = log.getSession();
    if (session == null) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("the log was not writable at the end of the run"));
    }
    return context
        .driver()
        .getRange(context.getLogName(session.logIndex))
        .thenCompose(
            range -> {
              checkRange(context, session, range);
              return RecordVerifier.verifyRange(
                  context,
                  session.logIndex,
                  range,
                  sink ->
                      context.driver().readRange(context.getLogName(session.logIndex), range, sink),
                  Counter.CHECKED_RECORDS,
                  Counter.CHECKED_BYTES,
                  (sequence, record) ->
                      checkEpoch(context, session, sequence, PayloadCodec.getEpoch(record)));
            });
  }

  private static void checkRange(RunContext context, WriterSession session, SequenceRange range) {
    long maxEnd = Math.min(session.nextSequence, session.firstRejected);
    if (range.endExclusive() < session.ackedEnd || range.endExclusive() > maxEnd) {
      context.reportViolation(
          session.logIndex,
          "end sequence is %d, expected %d to %d"
              .formatted(range.endExclusive(), session.ackedEnd, maxEnd));
    }
    if (range.startInclusive() > session.truncationPoint) {
      context.reportViolation(
          session.logIndex,
          "start sequence is %d, above the truncation point %d"
              .formatted(range.startInclusive(), session.truncationPoint));
    }
  }

  private static void checkEpoch(
      RunContext context, WriterSession session, long sequence, long epoch) {
    if (sequence >= session.recoveredEnd && epoch != session.epoch) {
      context.reportViolation(
          session.logIndex,
          "sequence %d has epoch %d, expected %d".formatted(sequence, epoch, session.epoch));
    }
  }
}
