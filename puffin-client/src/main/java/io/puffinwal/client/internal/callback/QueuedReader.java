package io.puffinwal.client.internal.callback;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.RecordIterator;
import io.puffinwal.client.RecordPosition;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/** A reader whose results pass through one {@link CallbackQueue}. Thread-safe. */
record QueuedReader(LogReader reader, CallbackQueue queue) implements LogReader {
  @Override
  public String getName() {
    return reader.getName();
  }

  @Override
  public CompletableFuture<LogRange> getRange() {
    return queue.wrapFuture(reader.getRange());
  }

  @Override
  public CompletableFuture<Long> findSequence(Instant time) {
    return queue.wrapFuture(reader.findSequence(time));
  }

  @Override
  public CompletableFuture<Long> findExactSequence(Instant time) {
    return queue.wrapFuture(reader.findExactSequence(time));
  }

  @Override
  public CompletableFuture<List<LogRecord>> readRecords(long start, long end, int maxBytes) {
    return queue.wrapFuture(reader.readRecords(start, end, maxBytes));
  }

  @Override
  public Flow.Publisher<List<LogRecord>> replayRecords(long start, long end) {
    return queue.wrapPublisher(reader.replayRecords(start, end));
  }

  @Override
  public Flow.Publisher<List<LogRecord>> replayRecordsAfter(RecordPosition start, long end) {
    return queue.wrapPublisher(reader.replayRecordsAfter(start, end));
  }

  @Override
  public Flow.Publisher<List<LogRecord>> tailRecordsAfter(RecordPosition start) {
    return queue.wrapPublisher(reader.tailRecordsAfter(start));
  }

  @Override
  public RecordIterator iterateRecords(long start, long end) {
    return reader.iterateRecords(start, end);
  }

  @Override
  public Flow.Publisher<List<LogRecord>> tailRecords(long start) {
    return queue.wrapPublisher(reader.tailRecords(start));
  }

  @Override
  public Flow.Publisher<List<LogRecord>> tailCoalescedRecords(long start) {
    return queue.wrapPublisher(reader.tailCoalescedRecords(start));
  }
}
