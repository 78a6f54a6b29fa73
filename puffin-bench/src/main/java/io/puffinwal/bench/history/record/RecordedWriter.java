package io.puffinwal.bench.history.record;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.Outcome;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.bench.history.Rule;
import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.RequestRefusedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one writer's intents and outcomes to the history. One thread calls the operations, and the
 * client's I/O thread delivers the outcomes.
 */
final class RecordedWriter implements AutoCloseable {
  /** The number of sequences by which an append intent exceeds the burst that needs it. */
  private static final int INTENT_RECORD_COUNT = 256;

  /** The number of append callbacks per callback that throws. The first one throws. */
  private static final int THROWING_CALLBACK_INTERVAL = 5_000;

  private final RecordedLog log;
  private final LogWriter writer;
  private final AtomicLong callbackCount;
  private final long epoch;
  private long nextSequence;
  private long intentEnd;
  private volatile boolean stopped;

  // Guarded by this. The outcomes of [runStart, completedEnd) are runOutcome, and not yet written.
  private long runStart;
  private long completedEnd;
  private Outcome runOutcome = Outcome.COMMITTED;
  private long runStartMicros;
  private long unknownStart;
  private long unknownEnd;

  /** All writers of a recorder share {@code callbackCount}. */
  RecordedWriter(RecordedLog log, LogWriter writer, AtomicLong callbackCount) {
    this.log = log;
    this.writer = writer;
    this.callbackCount = callbackCount;
    epoch = writer.getEpoch();
    nextSequence = writer.getSettledEndSequence();
    runStart = nextSequence;
    completedEnd = nextSequence;
    var _ =
        writer
            .waitForTermination()
            .thenAccept(
                reason -> {
                  if (reason instanceof FencedException) {
                    log.writeEvent(new Event.Fenced(epoch));
                  }
                });
  }

  /** Returns whether an append has failed, after which no other one can commit. */
  boolean isStopped() {
    return stopped;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /**
   * Offers {@code recordCount} records, and does not wait for their outcomes.
   *
   * @param isBatch whether they are one batch, unless the cluster's feature level refuses that
   */
  void appendBurst(int recordCount, boolean isBatch) {
    long burstEnd = nextSequence + recordCount;
    if (burstEnd > intentEnd) {
      intentEnd = burstEnd + INTENT_RECORD_COUNT;
      log.writeEvent(new Event.AppendIntent(epoch, intentEnd));
    }
    long startMicros = HistoryWriter.getTimeMicros();
    AppendCallback callback = createCallback(1, startMicros, burstEnd);
    try {
      if (isBatch) {
        offerBatch(recordCount, createCallback(recordCount, startMicros, burstEnd));
      }
      for (; nextSequence < burstEnd; nextSequence++) {
        byte[] payload = Payloads.createPayload(log.name(), epoch, nextSequence);
        long sequence = writer.appendRecord(payload, 0, payload.length, callback);
        if (sequence != nextSequence) {
          writeOrderAnomaly("Accepted", sequence, nextSequence);
        }
      }
    } catch (BackpressureException | AppendRejectedException exception) {
      log.writeFailure("append", startMicros, exception);
      if (exception instanceof AppendRejectedException) {
        stopped = true;
      }
    }
  }

  private void offerBatch(int recordCount, AppendCallback callback) {
    long start = nextSequence;
    long end = start + recordCount;
    List<byte[]> payloads =
        LongStream.range(start, end)
            .mapToObj(sequence -> Payloads.createPayload(log.name(), epoch, sequence))
            .toList();
    log.writeEvent(new Event.BatchIntent(epoch, start, end));
    try {
      long sequence = writer.appendBatch(payloads, callback);
      nextSequence = end;
      if (sequence != start) {
        writeOrderAnomaly("Accepted", sequence, start);
      }
    } catch (RequestRefusedException _) {
      // The feature level is too low, so the caller appends single records.
    } finally {
      if (nextSequence == start) {
        log.writeEvent(new Event.BatchRefused(epoch, start, end));
      }
    }
  }

  private AppendCallback createCallback(int recordCount, long startMicros, long burstEnd) {
    return (sequence, failure) -> {
      handleOutcome(sequence, recordCount, failure, startMicros, burstEnd);
      if (callbackCount.getAndIncrement() % THROWING_CALLBACK_INTERVAL == 0) {
        log.throwApplicationFailure();
      }
    };
  }

  /** Waits until at most {@code pendingCount} appends lack an outcome, and records each timeout. */
  synchronized void waitForOutcomes(int pendingCount) throws InterruptedException {
    long timeoutMicros = TimeUnit.MICROSECONDS.convert(log.timeout());
    long startMicros = HistoryWriter.getTimeMicros();
    while (nextSequence - completedEnd > pendingCount) {
      // A fenced writer may take one operation timeout to report its outcomes.
      long remainingMicros = startMicros + 2 * timeoutMicros - HistoryWriter.getTimeMicros();
      if (remainingMicros > 0) {
        TimeUnit.MICROSECONDS.timedWait(this, remainingMicros);
      } else {
        String message = "No outcome: epoch=%d sequence=%d".formatted(epoch, completedEnd);
        log.writeFailure("append", startMicros, new TimeoutException(message));
        startMicros = HistoryWriter.getTimeMicros();
      }
    }
  }

  /** Truncates all but the last {@code retainedCount} committed records. */
  void truncateLog(int retainedCount) throws InterruptedException {
    long start = writer.getCommittedEndSequence() - retainedCount;
    if (start > writer.getStartSequence()) {
      removeRecords(start, false, () -> writer.truncateLog(start));
    }
  }

  void deleteLog() throws InterruptedException {
    // The deletion would wait for pending appends, which have no timeout.
    waitForOutcomes(0);
    removeRecords(nextSequence, true, writer::deleteLog);
  }

  synchronized long[] getUnknownSequences() {
    return LongStream.range(unknownStart, unknownEnd).toArray();
  }

  /** Closes the writer at once, and waits for the outcomes that this causes. */
  void closeAndWait() throws InterruptedException {
    writer.close();
    waitForOutcomes(0);
  }

  @Override
  public synchronized void close() {
    writer.close();
    writeRun();
  }

  private void removeRecords(
      long start, boolean deletion, Supplier<CompletableFuture<Void>> operation)
      throws InterruptedException {
    log.writeEvent(new Event.TruncateIntent(epoch, start, deletion));
    Event truncated = new Event.Truncated(epoch, start, deletion);
    log.recordOperation(
        deletion ? "delete" : "truncate",
        () ->
            operation
                .get()
                .handle(
                    (_, failure) ->
                        switch (failure instanceof CompletionException
                            ? failure.getCause()
                            : failure) {
                          case null -> truncated;
                          case IllegalArgumentException _ ->
                              new Event.TruncationRefused(epoch, start);
                          case Throwable cause -> throw new CompletionException(cause);
                        }),
        event -> event);
  }

  private synchronized void handleOutcome(
      long sequence,
      int recordCount,
      @Nullable PuffinException failure,
      long startMicros,
      long burstEnd) {
    Outcome outcome =
        switch (failure) {
          case null -> Outcome.COMMITTED;
          case AppendRejectedException _ -> Outcome.REJECTED;
          default -> Outcome.UNKNOWN;
        };
    if (sequence != completedEnd) {
      writeOrderAnomaly("Completed", sequence, completedEnd);
    }
    if (outcome != runOutcome || sequence != completedEnd) {
      writeRun();
      runStart = sequence;
    }
    runOutcome = outcome;
    runStartMicros = startMicros;
    completedEnd = sequence + recordCount;
    if (completedEnd == burstEnd) {
      writeRun();
    }
    if (outcome == Outcome.UNKNOWN) {
      unknownStart = unknownEnd == 0 ? sequence : unknownStart;
      unknownEnd = completedEnd;
    }
    if (failure != null) {
      stopped = true;
    }
    notifyAll();
  }

  private void writeRun() {
    if (runStart < completedEnd) {
      log.writeEvent(runStartMicros, new Event.Appended(epoch, runStart, completedEnd, runOutcome));
      runStart = completedEnd;
    }
  }

  private void writeOrderAnomaly(String verb, long sequence, long expectedSequence) {
    log.writeAnomaly(
        Rule.APPEND_ORDER,
        "%s out of order: epoch=%d sequence=%d expectedSequence=%d"
            .formatted(verb, epoch, sequence, expectedSequence));
  }
}
