package io.puffinwal.bench.history.record;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.ReadKind;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.bench.history.Rule;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.TruncatedException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the order and the bytes of the records that one read delivers, and writes them to the
 * history as ranges. Thread-safe.
 */
final class RecordedRead implements Flow.Subscriber<List<LogRecord>>, AutoCloseable {
  /** Bounds the history's size, and the deliveries that a killed recorder leaves unwritten. */
  private static final long MAX_RUN_MICROS = 500_000;

  private final RecordedLog log;
  private final ReadKind kind;
  private final long requestedEnd;
  private final long startMicros = HistoryWriter.getTimeMicros();
  private Flow.@Nullable Subscription subscription;
  private boolean terminated;
  private boolean completed;
  private boolean throwsAfterFirstPage;

  // The records [runStart, nextSequence) belong to runEpoch, and are not yet written.
  private long runStart;
  private long nextSequence;
  private long runEpoch;
  private @Nullable LogRecord lastRecord;
  private long lastWriteMicros = startMicros;

  RecordedRead(RecordedLog log, ReadKind kind, long start, long requestedEnd) {
    this.log = log;
    this.kind = kind;
    this.requestedEnd = requestedEnd;
    runStart = start;
    nextSequence = start;
  }

  /** Makes {@link #onNext} throw. The stream must then terminate. */
  synchronized void throwAfterFirstPage() {
    throwsAfterFirstPage = true;
  }

  @Override
  public synchronized void onSubscribe(Flow.Subscription subscription) {
    this.subscription = subscription;
    requestPage();
  }

  @Override
  public synchronized void onNext(List<LogRecord> records) {
    if (terminated) {
      return;
    }
    records.forEach(this::verifyRecord);
    log.verifyPageEnd(records);
    if (HistoryWriter.getTimeMicros() - lastWriteMicros > MAX_RUN_MICROS) {
      writeRun();
    }
    notifyAll();
    if (throwsAfterFirstPage) {
      log.throwApplicationFailure();
    }
    requestPage();
  }

  @Override
  public synchronized void onError(Throwable failure) {
    if (failure instanceof TruncatedException truncated
        && truncated.getStartSequence() <= nextSequence) {
      log.writeAnomaly(Rule.TRUNCATION, "A retained record was refused: " + failure.getMessage());
    }
    if (!ApplicationFailures.isInjected(failure)) {
      log.writeFailure(kind == ReadKind.TAILING ? "subscribe" : "read", startMicros, failure);
    }
    close();
  }

  @Override
  public synchronized void onComplete() {
    log.writeEvent(startMicros, new Event.RangeEnded(requestedEnd, nextSequence));
    if (kind == ReadKind.TAILING) {
      log.writeAnomaly(Rule.PROGRESS, "A tailing read completed at sequence=" + nextSequence);
    }
    completed = true;
    close();
  }

  /** Waits until the stream terminates, and returns whether it completed normally. */
  boolean waitForCompletion() throws InterruptedException {
    waitForSequence(Long.MAX_VALUE);
    synchronized (this) {
      return completed;
    }
  }

  /**
   * Waits until the records below {@code end} are delivered or the stream terminates. Records a
   * timeout whenever two operation timeouts pass without a delivery.
   */
  synchronized void waitForSequence(long end) throws InterruptedException {
    long timeoutMicros = 2 * TimeUnit.MICROSECONDS.convert(log.timeout());
    while (!terminated && nextSequence < end) {
      long waitStartMicros = HistoryWriter.getTimeMicros();
      long previousSequence = nextSequence;
      TimeUnit.MICROSECONDS.timedWait(this, timeoutMicros);
      if (!terminated
          && nextSequence == previousSequence
          && HistoryWriter.getTimeMicros() - waitStartMicros >= timeoutMicros) {
        log.writeFailure(
            kind == ReadKind.TAILING ? "tailing" : "read",
            waitStartMicros,
            new TimeoutException("No delivery: sequence=%d end=%d".formatted(nextSequence, end)));
      }
    }
  }

  @Override
  public synchronized void close() {
    terminated = true;
    if (subscription != null) {
      subscription.cancel();
    }
    writeRun();
    notifyAll();
  }

  private void requestPage() {
    if (subscription != null) {
      subscription.request(1);
    }
  }

  private void verifyRecord(LogRecord record) {
    // A read continues beyond its end only to the end of a batch.
    if (record.sequence() != nextSequence
        || (record.sequence() >= requestedEnd && (lastRecord == null || lastRecord.endsBatch()))) {
      log.writeAnomaly(
          Rule.P2,
          "Received %s: expectedSequence=%d requestedEnd=%d"
              .formatted(record, nextSequence, requestedEnd));
    }
    log.verifyPayload(record);
    if (record.epoch() != runEpoch || record.sequence() != nextSequence) {
      writeRun();
      runStart = record.sequence();
      runEpoch = record.epoch();
    }
    if (lastRecord != null && record.timestampMillis() < lastRecord.timestampMillis()) {
      log.writeAnomaly(Rule.TIMESTAMP, "The timestamp decreased at " + record);
    }
    if (record.sequence() == runStart) {
      log.writeTimestamp(record);
    }
    lastRecord = record;
    nextSequence = record.sequence() + 1;
  }

  private void writeRun() {
    if (runStart < nextSequence) {
      log.writeEvent(startMicros, new Event.RecordsRead(runEpoch, runStart, nextSequence, kind));
      log.writeTimestamp(Objects.requireNonNull(lastRecord));
      runStart = nextSequence;
      lastWriteMicros = HistoryWriter.getTimeMicros();
    }
  }
}
