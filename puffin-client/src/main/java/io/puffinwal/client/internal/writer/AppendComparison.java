package io.puffinwal.client.internal.writer;

import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.internal.append.AppendQueue;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.reader.BatchAssembler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * R29: commits the pending appends that the log holds. Their sequences prove nothing, because a
 * clone of this process may have used them. Not thread-safe.
 */
final class AppendComparison {
  enum Outcome {
    /** All appends below the requested end are committed. */
    EQUAL,
    /** The same epoch has another record at the sequence of the first pending append. */
    DIFFERENT,
    /** That record differs only in its timestamp, so it may be a clone's copy of the append. */
    AMBIGUOUS,
    /** The record at that sequence has been truncated. */
    TRUNCATED,
    /** The epoch's records end at that sequence, or the read has failed. */
    UNDECIDED
  }

  static final int PAGE_BYTES = 1 << 20;

  private AppendComparison() {}

  /**
   * Compares the appends below {@code endSequence}. The queue's appender must be closed. Does
   * nothing more once {@code scope} has ended.
   */
  static void commitEqualAppends(
      WriterContext context,
      Scope scope,
      AppendQueue queue,
      long epoch,
      long endSequence,
      Consumer<Outcome> onOutcome) {
    if (queue.getCommittedEnd() >= endSequence) {
      onOutcome.accept(Outcome.EQUAL);
      return;
    }
    CompletableFuture<List<LogRecord>> page = new CompletableFuture<>();
    Runnable comparePage =
        () -> {
          if (scope.isEnded()) {
            return;
          }
          Outcome outcome = comparePage(page, queue, epoch);
          if (outcome == Outcome.EQUAL) {
            commitEqualAppends(context, scope, queue, epoch, endSequence, onOutcome);
          } else {
            onOutcome.accept(outcome);
          }
        };
    // In its own task, because the future would swallow an exception.
    var unused =
        page.whenComplete((records, failure) -> context.cluster().getLoop().execute(comparePage));
    context
        .reads()
        .readRecords(queue.getName(), queue.getCommittedEnd(), endSequence, PAGE_BYTES, page);
  }

  private static Outcome comparePage(
      CompletableFuture<List<LogRecord>> page, AppendQueue queue, long epoch) {
    List<LogRecord> records;
    try {
      records = page.join();
    } catch (CompletionException e) {
      return e.getCause() instanceof TruncatedException
              || e.getCause() instanceof LogNotFoundException
          ? Outcome.TRUNCATED
          : Outcome.UNDECIDED;
    }
    if (records.isEmpty() || records.get(0).epoch() != epoch) {
      return Outcome.UNDECIDED;
    }
    // A page lies within one segment, so all its records have the same epoch.
    for (List<LogRecord> batch : BatchAssembler.splitBatches(records)) {
      if (!queue.commitIfEqual(batch)) {
        return queue.createFingerprint().hasBodyOf(batch) ? Outcome.AMBIGUOUS : Outcome.DIFFERENT;
      }
    }
    return Outcome.EQUAL;
  }
}
