package io.puffinwal.bench.history.record;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.ReadKind;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.bench.history.Rule;
import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeExpiredException;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.client.UnavailableException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking operations on one log that write their results to the history. Thread-safe.
 *
 * @param timeout the client's operation timeout
 */
record RecordedLog(String name, PuffinClient client, HistoryWriter history, Duration timeout) {
  private static final Logger LOG = LoggerFactory.getLogger(RecordedLog.class);

  /** A future that is incomplete after this many operation timeouts is recorded as a failure. */
  private static final int TIMEOUT_FACTOR = 3;

  LogReader openReader() {
    return client.openReader(name);
  }

  Optional<LogWriter> openWriter() throws InterruptedException {
    return recordOpen(() -> client.openWriter(name));
  }

  Optional<LogWriter> openWriter(long epoch) throws InterruptedException {
    Optional<LogWriter> writer = recordOpen(() -> client.openWriter(name, epoch));
    if (writer.isPresent() && writer.get().getEpoch() != epoch) {
      writeAnomaly(Rule.EPOCH, "The open returned another epoch than requestedEpoch=" + epoch);
    }
    return writer;
  }

  /** Records a standby's pages as a tail, and its takeover as an open. */
  Optional<LogWriter> takeOverThroughStandby(long startSequence, long releaseDelayMicros)
      throws InterruptedException {
    // A timeout or an interrupt closes the read, which ignores the takeover's remaining pages.
    var deliveredEnd = new AtomicLong(startSequence);
    try (var read = new RecordedRead(this, ReadKind.TAILING, startSequence, Long.MAX_VALUE)) {
      return recordOpen(
          () -> {
            LogStandby standby =
                client.openStandby(
                    name,
                    startSequence,
                    page -> {
                      read.onNext(page);
                      deliveredEnd.set(page.getLast().sequence() + 1);
                    });
            var release =
                new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, releaseDelayMicros, TimeUnit.MICROSECONDS);
            return standby
                .takeOverLog(release)
                .thenApply(
                    writer -> {
                      if (deliveredEnd.get() != writer.getSettledEndSequence()) {
                        writeAnomaly(
                            Rule.P2,
                            "A standby did not end at the settled end: nextSequence=%d settledEnd=%d"
                                .formatted(deliveredEnd.get(), writer.getSettledEndSequence()));
                      }
                      return writer;
                    });
          });
    }
  }

  Optional<LogRange> queryRange() throws InterruptedException {
    return recordOperation(
        "tailQuery",
        () -> openReader().getRange(),
        range ->
            new Event.TailQueried(range.startSequenceInclusive(), range.endSequenceExclusive()));
  }

  /** Returns whether the append was resolved to committed or absent. */
  boolean resolveAppend(long epoch, long sequence) throws InterruptedException {
    Optional<Event> result =
        recordOperation(
            "resolve",
            () ->
                client
                    .resolveAppend(name, epoch, sequence)
                    .handle(
                        (outcome, failure) -> createResolution(epoch, sequence, outcome, failure)),
            event -> event);
    return result.isPresent() && result.get() instanceof Event.Resolved;
  }

  /** Runs {@code operation}, and writes either its result or its failure. */
  <T> Optional<T> recordOperation(
      String operationName, Supplier<CompletableFuture<T>> operation, Function<T, Event> toEvent)
      throws InterruptedException {
    long startMicros = HistoryWriter.getTimeMicros();
    Optional<T> result = waitForResult(operationName, startMicros, operation.get());
    result.ifPresent(value -> writeEvent(startMicros, toEvent.apply(value)));
    return result;
  }

  /**
   * Returns the non-null result of {@code future}, or writes its failure.
   *
   * @throws RequestRefusedException which ends the recorder, because no retry can succeed
   */
  <T> Optional<T> waitForResult(String operationName, long startMicros, CompletableFuture<T> future)
      throws InterruptedException {
    try {
      return Optional.of(future.get(timeout.toMillis() * TIMEOUT_FACTOR, TimeUnit.MILLISECONDS));
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof RequestRefusedException refusal) {
        throw refusal;
      }
      if (exception.getCause() instanceof UnavailableException unavailable) {
        LOG.warn("{}", unavailable.getMessage());
      }
      writeFailure(operationName, startMicros, Objects.requireNonNull(exception.getCause()));
    } catch (TimeoutException exception) {
      writeFailure(operationName, startMicros, exception);
    }
    return Optional.empty();
  }

  void writeFailure(String operationName, long startMicros, Throwable failure) {
    Event event =
        switch (failure) {
          case TruncatedException truncated ->
              new Event.TruncationReported(truncated.getStartSequence() - 1);
          case LogNotFoundException _ -> new Event.NotFoundReported();
          case ConsumerNotFoundException _ ->
              new Event.Anomaly(Rule.CONSUMER, "A registration was lost: " + failure);
          case PuffinException _ when operationName.equals("poll") ->
              new Event.Anomaly(Rule.CONSUMER, "A consumer stopped by itself: " + failure);
          case ClosedException _ when operationName.equals("open") ->
              new Event.Anomaly(Rule.PROGRESS, "The client closed by itself: " + failure);
          case PuffinException _, TimeoutException _ ->
              new Event.Failed(
                  operationName,
                  failure.getClass().getSimpleName(),
                  String.valueOf(failure.getMessage()));
          default ->
              new Event.Anomaly(
                  Rule.PROGRESS,
                  "Undocumented failure: operation=%s failure=%s"
                      .formatted(operationName, failure));
        };
    writeEvent(startMicros, event);
  }

  void writeEvent(long startMicros, Event event) {
    history.writeEvent(name, startMicros, event);
  }

  void writeEvent(Event event) {
    history.writeEvent(name, event);
  }

  /** Throws as faulty application code would. Called from a callback or a subscriber. */
  void throwApplicationFailure() {
    writeEvent(new Event.CallbackThrew());
    ApplicationFailures.throwRandomFailure();
  }

  void verifyPayload(LogRecord record) {
    byte[] expectedPayload = Payloads.createPayload(name, record.epoch(), record.sequence());
    if (!Arrays.equals(record.payload(), expectedPayload)) {
      writeAnomaly(Rule.P1, "Received bytes that were never appended as " + record);
    }
  }

  void verifyPageEnd(List<LogRecord> page) {
    if (!page.isEmpty() && !page.getLast().endsBatch()) {
      writeAnomaly(Rule.BATCH, "A page ends inside a batch, with " + page.getLast());
    }
  }

  void writeTimestamp(LogRecord record) {
    if (record.timestampMillis() > 0) {
      writeEvent(new Event.TimestampRead(record.sequence(), record.timestampMillis()));
    }
  }

  void writeAnomaly(Rule rule, String description) {
    writeEvent(new Event.Anomaly(rule, description));
  }

  private static Event createResolution(
      long epoch, long sequence, @Nullable AppendOutcome outcome, @Nullable Throwable failure) {
    return switch (failure instanceof CompletionException ? failure.getCause() : failure) {
      case null ->
          new Event.Resolved(epoch, sequence, sequence + 1, outcome == AppendOutcome.COMMITTED);
      case OutcomeExpiredException _ -> new Event.Unresolved(epoch, sequence, true);
      case OutcomeUnknownException _ -> new Event.Unresolved(epoch, sequence, false);
      case Throwable cause -> throw new CompletionException(cause);
    };
  }

  private Optional<LogWriter> recordOpen(Supplier<CompletableFuture<LogWriter>> open)
      throws InterruptedException {
    writeEvent(new Event.OpenIntent());
    return recordOperation(
        "open",
        open,
        writer ->
            new Event.Opened(
                writer.getEpoch(), writer.getStartSequence(), writer.getSettledEndSequence()));
  }
}
