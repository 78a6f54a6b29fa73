package io.puffinwal.client;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/**
 * Reads the committed records of one log and verifies their checksums. Never fences. Thread-safe,
 * and holds no resources.
 *
 * <p>Every operation fails with {@link LogNotFoundException} if the log does not exist, and a read
 * fails with {@link TruncatedException} if its next record has been discarded. A negative or
 * inverted range causes an {@link IllegalArgumentException}.
 *
 * <p>A stream delivers non-empty lists of consecutive records, one list per unit of demand, and
 * prefetches a bounded amount. Each subscription reads independently; cancel it to stop early.
 *
 * <p>Every page ends with the last record of a {@linkplain LogWriter#appendBatch(List) batch}, even
 * if that is beyond the requested end. A read starts inside a batch only if the caller passes such
 * a sequence.
 *
 * <p>A false statement to {@code trust-disks} can lose records, whose sequences are then assigned
 * again. A read fails with {@link ClosedException} if the log has lost a record that it has
 * delivered, or the one before its start. A start sequence stands for the record that this client
 * has seen there, if any. Pass a {@link RecordPosition} for a state that comes from elsewhere.
 *
 * <p>If {@code onSubscribe} or {@code onNext} throws, the stream ends and {@code onError} receives
 * that exception.
 */
public interface LogReader {
  /** Returns the log's name. */
  String getName();

  /**
   * Returns the readable range. Linearizable: it reflects every append and truncation that was
   * acknowledged before this call, even if the writer has crashed since.
   */
  CompletableFuture<LogRange> getRange();

  /**
   * Returns the sequence at which a read from {@code time} starts: that of the first readable
   * record whose {@link LogRecord#timestampMillis} is not earlier, or the end that the log had when
   * the call started. It is a binary search, which reads one record per step.
   *
   * <p>Truncated records from {@code time} on are skipped. {@link #findExactSequence} fails
   * instead.
   */
  default CompletableFuture<Long> findSequence(Instant time) {
    return getRange().thenCompose(range -> searchRange(time.truncatedTo(ChronoUnit.MILLIS), range));
  }

  /**
   * Like {@link #findSequence}, for a read that must miss no record from {@code time} on. Fails
   * with {@link TruncatedException} if the record before the result is truncated, because its
   * timestamp is then unknown.
   */
  default CompletableFuture<Long> findExactSequence(Instant time) {
    return findSequence(time)
        .thenCompose(
            sequence ->
                sequence == 0
                    ? CompletableFuture.completedFuture(sequence)
                    : readRecords(sequence - 1, sequence, 1).thenApply(records -> sequence));
  }

  private CompletableFuture<Long> searchRange(Instant time, LogRange range) {
    long start = range.startSequenceInclusive();
    long end = range.endSequenceExclusive();
    if (start >= end) {
      return CompletableFuture.completedFuture(start);
    }
    long middle = (start + end) >>> 1;
    return readRecords(middle, middle + 1, 1)
        .thenApply(
            records ->
                Instant.ofEpochMilli(records.get(0).timestampMillis()).isBefore(time)
                    ? new LogRange(range.epoch(), middle + 1, end)
                    : new LogRange(range.epoch(), start, middle))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof TruncatedException truncated
                    ? CompletableFuture.completedFuture(
                        new LogRange(range.epoch(), truncated.getStartSequence(), end))
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(remaining -> searchRange(time, remaining));
  }

  /**
   * Reads one page of consecutive records from {@code startSequenceInclusive}. The page may end
   * before the limits; continue after its last record.
   *
   * @param endSequenceExclusive may exceed the log's end, for example {@code Long.MAX_VALUE}
   * @param maxBytes a positive limit on the page's size, which only its first record or batch may
   *     exceed
   * @return the records; empty only if the range is empty or starts at or after the log's end
   */
  CompletableFuture<List<LogRecord>> readRecords(
      long startSequenceInclusive, long endSequenceExclusive, int maxBytes);

  /**
   * Streams a range, and completes at {@code endSequenceExclusive} or at the end that the log had
   * when the replay started, whichever is lower. Fails with {@link UnavailableException} if the
   * nodes that hold the next record deliver nothing for the operation timeout.
   */
  Flow.Publisher<List<LogRecord>> replayRecords(
      long startSequenceInclusive, long endSequenceExclusive);

  /**
   * Starts a replay like {@link #replayRecords}, and returns a blocking iterator over its records.
   * Close the iterator unless it has reached its end.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default RecordIterator iterateRecords(long startSequenceInclusive, long endSequenceExclusive) {
    throw createUnsupportedException("iterateRecords");
  }

  /**
   * Streams the records from {@code startSequenceInclusive} on, including future ones, which a
   * replica pushes as they commit. Follows takeovers. It waits through outages, including one at
   * its start, and never completes normally.
   */
  Flow.Publisher<List<LogRecord>> tailRecords(long startSequenceInclusive);

  /**
   * Like {@link #tailRecords}, but a replica may delay each record by 200 ms, to push it together
   * with later ones. For many logs, that takes much less CPU time here and on the nodes.
   */
  default Flow.Publisher<List<LogRecord>> tailCoalescedRecords(long startSequenceInclusive) {
    return tailRecords(startSequenceInclusive);
  }

  /**
   * Like {@link #replayRecords(long, long)}, from the record after {@code start}.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default Flow.Publisher<List<LogRecord>> replayRecordsAfter(
      RecordPosition start, long endSequenceExclusive) {
    throw createUnsupportedException("replayRecordsAfter");
  }

  /**
   * Like {@link #tailRecords}, from the record after {@code start}.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default Flow.Publisher<List<LogRecord>> tailRecordsAfter(RecordPosition start) {
    throw createUnsupportedException("tailRecordsAfter");
  }

  private UnsupportedOperationException createUnsupportedException(String methodName) {
    return new UnsupportedOperationException(
        methodName + " is not implemented: class=" + getClass().getName());
  }
}
