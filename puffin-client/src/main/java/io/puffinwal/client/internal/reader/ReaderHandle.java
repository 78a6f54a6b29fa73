package io.puffinwal.client.internal.reader;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.RecordIterator;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.protocol.LogName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Validates the arguments of a {@link LogReader} and passes its calls to the event loop. */
public final class ReaderHandle implements LogReader {
  private final CallDispatcher dispatcher;
  private final ReadService service;
  private final LogName name;

  public ReaderHandle(CallDispatcher dispatcher, ReadService service, LogName name) {
    this.dispatcher = dispatcher;
    this.service = service;
    this.name = name;
  }

  @Override
  public String getName() {
    return name.toString();
  }

  @Override
  public CompletableFuture<LogRange> getRange() {
    return dispatcher.submit(future -> service.getRange(name, future));
  }

  @Override
  public CompletableFuture<List<LogRecord>> readRecords(
      long startSequenceInclusive, long endSequenceExclusive, int maxBytes) {
    checkRange(startSequenceInclusive, endSequenceExclusive);
    if (maxBytes < 1) {
      throw new IllegalArgumentException("maxBytes must be at least 1: value=" + maxBytes);
    }
    ReadPosition start = createPosition(startSequenceInclusive, null);
    return dispatcher.submit(
        future -> service.readRecords(name, start, endSequenceExclusive, maxBytes, future));
  }

  @Override
  public Flow.Publisher<List<LogRecord>> replayRecords(
      long startSequenceInclusive, long endSequenceExclusive) {
    return createPublisher(
        startSequenceInclusive,
        /* startPosition= */ null,
        endSequenceExclusive,
        RecordStream.Kind.REPLAY,
        /* settledEnd= */ 0,
        () -> null);
  }

  @Override
  public Flow.Publisher<List<LogRecord>> replayRecordsAfter(
      RecordPosition start, long endSequenceExclusive) {
    return createPublisher(
        start.endSequence(),
        start,
        endSequenceExclusive,
        RecordStream.Kind.REPLAY,
        /* settledEnd= */ 0,
        () -> null);
  }

  @Override
  public Flow.Publisher<List<LogRecord>> tailRecordsAfter(RecordPosition start) {
    return createPublisher(
        start.endSequence(),
        start,
        Long.MAX_VALUE,
        RecordStream.Kind.TAIL,
        /* settledEnd= */ 0,
        () -> null);
  }

  @Override
  public RecordIterator iterateRecords(long startSequenceInclusive, long endSequenceExclusive) {
    return ReplayIterator.startReplay(
        getName(), replayRecords(startSequenceInclusive, endSequenceExclusive));
  }

  @Override
  public Flow.Publisher<List<LogRecord>> tailRecords(long startSequenceInclusive) {
    return createPublisher(
        startSequenceInclusive,
        /* startPosition= */ null,
        Long.MAX_VALUE,
        RecordStream.Kind.TAIL,
        /* settledEnd= */ 0,
        () -> null);
  }

  @Override
  public Flow.Publisher<List<LogRecord>> tailCoalescedRecords(long startSequenceInclusive) {
    return createPublisher(
        startSequenceInclusive,
        /* startPosition= */ null,
        Long.MAX_VALUE,
        RecordStream.Kind.COALESCED_TAIL,
        /* settledEnd= */ 0,
        () -> null);
  }

  /**
   * Like {@link #replayRecords}, but fails if the log ends below {@code end}. A subscription skips
   * its first query if {@code knownView} then returns a view that covers the range, and whose epoch
   * is still the latest.
   */
  public Flow.Publisher<List<LogRecord>> replayKnownRecords(
      long start, long end, Supplier<@Nullable LogView> knownView) {
    return createPublisher(
        start,
        /* startPosition= */ null,
        end,
        RecordStream.Kind.REPLAY,
        /* settledEnd= */ end,
        knownView);
  }

  private Flow.Publisher<List<LogRecord>> createPublisher(
      long start,
      @Nullable RecordPosition startPosition,
      long end,
      RecordStream.Kind kind,
      long settledEnd,
      Supplier<@Nullable LogView> knownView) {
    checkRange(start, end);
    return subscriber -> {
      LogView view = knownView.get();
      ReadPosition position =
          startPosition == null
              ? createPosition(start, view)
              : ReadPosition.ofPosition(service, name, startPosition);
      RecordStream stream =
          new RecordStream(
              dispatcher, service, name, position, end, kind, requireNonNull(subscriber));
      dispatcher.startStream(stream, () -> stream.start(view, settledEnd));
    };
  }

  /** Unlike the result of a query, {@code knownView} may be older than the client's positions. */
  private ReadPosition createPosition(long start, @Nullable LogView knownView) {
    long maxHistoryNumber =
        knownView == null ? Long.MAX_VALUE : knownView.entry().getHistoryNumber();
    return ReadPosition.ofSequence(service, name, start, maxHistoryNumber);
  }

  private static void checkRange(long start, long end) {
    if (start < 0 || end < start) {
      throw new IllegalArgumentException(
          "Range must satisfy 0 <= start <= end: startSequenceInclusive=%d endSequenceExclusive=%d"
              .formatted(start, end));
    }
  }
}
