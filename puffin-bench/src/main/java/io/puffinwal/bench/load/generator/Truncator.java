package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.result.Counter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Visits each log of one thread once per truncation interval, at evenly spaced times, notes its
 * acknowledged end, and truncates to that sequence one retention period later.
 */
final class Truncator {
  private record PlannedTruncation(
      long dueNanos, OwnedLog log, WriterSession session, long sequence) {}

  private final ThreadContext thread;
  private final IntFunction<@Nullable OwnedLog> logsBySlot;
  private final int slotCount;
  private final long visitGapNanos;
  private final long retentionNanos;
  private final Queue<PlannedTruncation> planned = new ArrayDeque<>();
  private long nextVisitNanos;
  private int nextSlot;

  Truncator(
      ThreadContext thread,
      int slotCount,
      IntFunction<@Nullable OwnedLog> logsBySlot,
      long startNanos) {
    this.thread = thread;
    this.slotCount = slotCount;
    this.logsBySlot = logsBySlot;
    visitGapNanos =
        Math.max(1, thread.workload.truncation.interval.toNanos() / Math.max(1, slotCount));
    retentionNanos = thread.workload.truncation.retention.toNanos();
    nextVisitNanos = slotCount == 0 ? Long.MAX_VALUE : startNanos;
  }

  void truncateDueLogs(long nowNanos) {
    while (nextVisitNanos <= nowNanos) {
      OwnedLog log = logsBySlot.apply(nextSlot);
      WriterSession session = log == null ? null : log.getSession();
      if (log != null && session != null && thread.run.plan().isTruncated(session.logIndex)) {
        planned.add(
            new PlannedTruncation(nowNanos + retentionNanos, log, session, session.ackedEnd));
      }
      nextSlot = (nextSlot + 1) % slotCount;
      nextVisitNanos += visitGapNanos;
    }
    while (!planned.isEmpty() && planned.element().dueNanos() <= nowNanos) {
      truncateLog(planned.remove());
    }
  }

  private void truncateLog(PlannedTruncation truncation) {
    OwnedLog log = truncation.log();
    WriterSession session = truncation.session();
    if (session.failed
        || log.isRecovering()
        || log.isFencingExpected()
        || truncation.sequence() <= session.truncationPoint) {
      return;
    }
    session.truncationPoint = truncation.sequence();
    RunContext run = thread.run;
    var _ =
        session
            .writer
            .truncateBelow(truncation.sequence())
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    run.addCount(Counter.TRUNCATIONS, 1);
                  } else {
                    run.reportFailure(
                        Counter.OPERATION_FAILURES, "truncation", session.logIndex, failure);
                  }
                });
  }
}
