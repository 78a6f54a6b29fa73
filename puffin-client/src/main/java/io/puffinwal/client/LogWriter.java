package io.puffinwal.client;

import io.puffinwal.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/**
 * The owner of one log at one epoch. Thread-safe; only {@link #appendRecordBlocking} and {@link
 * #appendBatchBlocking} block.
 *
 * <p>Accepted appends get consecutive sequences, from {@link #getSettledEndSequence} on, and
 * complete in that order with one of three outcomes:
 *
 * <ul>
 *   <li><b>Committed:</b> the record is on disk in a majority of zones.
 *   <li><b>Rejected</b> ({@link AppendRejectedException}): the record will never be readable.
 *   <li><b>Unknown</b> ({@link OutcomeUnknownException}): ask {@link PuffinClient#resolveAppend}.
 * </ul>
 *
 * <p>An append has no timeout: without a reachable majority it stays pending. No append commits
 * after an earlier one was rejected. A fenced writer resolves its own pending appends, and reports
 * them as unknown only if no successor completes its open within the operation timeout.
 */
public interface LogWriter extends AutoCloseable {
  /** The maximum payload size of one record: 2 MiB. */
  int MAX_PAYLOAD_BYTES = Limits.MAX_RECORD_BYTES;

  /** The maximum number of records in one batch: 1,000. */
  int MAX_BATCH_RECORD_COUNT = Limits.MAX_BATCH_RECORD_COUNT;

  /** The maximum sum of the payload sizes of one batch: 2 MiB. */
  int MAX_BATCH_BYTES = Limits.MAX_BATCH_BYTES;

  /** Returns the log's name. */
  String getName();

  /** Returns this writer's epoch. */
  long getEpoch();

  /** Returns the committed truncation point: the first sequence that can be read. */
  long getStartSequence();

  /**
   * Returns the exclusive end of the records of earlier epochs, as this writer's open settled it.
   * It is the sequence of this writer's first append, and never changes.
   */
  long getSettledEndSequence();

  /**
   * Streams the records of earlier epochs, from {@code startSequenceInclusive} to {@link
   * #getSettledEndSequence}, like {@link LogReader#replayRecords}. It reuses what the open learned,
   * and only confirms that no later epoch exists. It therefore needs one round trip less. It never
   * completes before the settled end, and fails with {@link ClosedException} if the log has lost
   * those records.
   *
   * @throws IllegalArgumentException if the start is negative or above the settled end
   * @throws UnsupportedOperationException only in an application's own implementation, such as a
   *     test double
   */
  default Flow.Publisher<List<LogRecord>> replayRecords(long startSequenceInclusive) {
    throw createUnsupportedException("replayRecords");
  }

  /**
   * Starts a replay like {@link #replayRecords}, with the same exceptions, and returns a blocking
   * iterator over its records. Close the iterator unless it has reached its end.
   */
  default RecordIterator iterateRecords(long startSequenceInclusive) {
    throw createUnsupportedException("iterateRecords");
  }

  /** Returns the exclusive end of the records that this writer knows to be committed. */
  long getCommittedEndSequence();

  /**
   * Returns the position after the records below {@code endSequence}. Performs no I/O.
   *
   * @throws IllegalArgumentException if the value is negative or exceeds {@link
   *     #getCommittedEndSequence}
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default RecordPosition getPosition(long endSequence) {
    throw createUnsupportedException("getPosition");
  }

  /**
   * Returns false if the log's committed records end before {@code position}, or if another open
   * has written the last record below it. Only the sequence is compared for a restored record. In a
   * restored cluster, that includes a record whose epoch has expired. Performs no I/O.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default boolean containsPosition(RecordPosition position) {
    throw createUnsupportedException("containsPosition");
  }

  /**
   * Counts the closed segments that have records from {@code startSequenceInclusive} on. Each open
   * and each move of the log closes a segment, which counts towards the nodes' replica limit until
   * its records are truncated. Performs no I/O.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default int countClosedSegments(long startSequenceInclusive) {
    throw createUnsupportedException("countClosedSegments");
  }

  /**
   * Returns a time that no timestamp of the log's records exceeds, including those of earlier
   * epochs and of pending appends. Read it once a record has committed, and pass it to {@link
   * #raiseTimestamp} of the log that gets the record's effect. Performs no I/O. Only an append that
   * is still pending after a suspension of the whole machine can be dated later, because the client
   * has yet to learn the time.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default long getLastTimestampMillis() {
    throw createUnsupportedException("getLastTimestampMillis");
  }

  /**
   * Gives every later append of this writer, in any form, a timestamp of at least {@code
   * minTimestampMillis}. Before you append the effect of another log's committed record, pass that
   * record's timestamp. A restore to any time then has the effect only with its cause, even if the
   * two writers' clocks differ. Performs no I/O.
   *
   * <p>Directly after a jump of this process's clock, the client checks the value again once it has
   * the cluster's time. If that check fails, the writer stops with {@link RequestRefusedException},
   * and has sent no later append. The same holds for {@link #importRecord}.
   *
   * @throws IllegalArgumentException if the value is more than 5 s beyond the cluster's time. The
   *     writer is unchanged
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default void raiseTimestamp(long minTimestampMillis) {
    throw createUnsupportedException("raiseTimestamp");
  }

  /**
   * Appends a copy of {@code payload}. Cancelling the future does not cancel the append.
   *
   * @return a future with the record's sequence, completed once the record is on disk in a majority
   *     of zones. It fails with {@link AppendRejectedException} or {@link OutcomeUnknownException}.
   * @throws BackpressureException if the record was not accepted and may be offered again after
   *     {@link #waitForCapacity}
   * @throws IllegalArgumentException if the payload exceeds {@link #MAX_PAYLOAD_BYTES}
   */
  CompletableFuture<Long> appendRecord(byte[] payload);

  /**
   * Appends a copy of {@code length} bytes of {@code buffer} at {@code offset}, and reports the
   * outcome to {@code callback} exactly once unless this method throws. One callback object can
   * serve all appends.
   *
   * @return the sequence that the record has if it commits
   * @throws BackpressureException if the record was not accepted and may be offered again after
   *     {@link #waitForCapacity}
   * @throws AppendRejectedException if the writer is fenced or closed
   * @throws IllegalArgumentException if {@code length} exceeds {@link #MAX_PAYLOAD_BYTES}
   */
  long appendRecord(byte[] buffer, int offset, int length, AppendCallback callback);

  /**
   * Like {@link #appendRecord(byte[])}, for a record that was first appended elsewhere. Its {@link
   * LogRecord#timestampMillis} is the greater of {@code timestampMillis} and its predecessor's.
   *
   * <p>A restore from another Puffin cluster also needs {@link
   * PuffinClientBuilder#setFirstSequences}, even at sequence 0, to expire that cluster's epochs.
   *
   * @throws IllegalArgumentException if {@code timestampMillis} is more than 2 s beyond the
   *     cluster's time. The record is not accepted, and the writer remains usable.
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default CompletableFuture<Long> importRecord(byte[] payload, long timestampMillis) {
    throw createUnsupportedException("importRecord");
  }

  /**
   * Appends a copy of {@code payload}, and waits for capacity and then for the commit. This
   * writer's blocked callers are accepted in FIFO order; {@link #appendRecord} does not queue
   * behind them. Does not pin a virtual thread. After an interrupt, the interrupt status stays set.
   *
   * @param timeout for both waits together; zero or less does not wait
   * @return the sequence of the record, which is on disk in a majority of zones
   * @throws AppendNotAcceptedException after a timeout or an interrupt, if the record was not
   *     accepted
   * @throws AppendPendingException after a timeout or an interrupt, if the record was accepted. It
   *     has the future of the outcome
   * @throws AppendRejectedException if the writer has stopped and the record is not in the log
   * @throws OutcomeUnknownException if the writer stopped after sending the record
   * @throws IllegalArgumentException if the payload exceeds {@link #MAX_PAYLOAD_BYTES}
   * @throws IllegalStateException on an I/O thread; the record is not accepted
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default long appendRecordBlocking(byte[] payload, Duration timeout) {
    throw createUnsupportedException("appendRecordBlocking");
  }

  /**
   * Appends copies of {@code payloads} as one atomic batch: the log holds either all of them, at
   * consecutive sequences and with one timestamp, or none. A batch is one append, with one outcome,
   * and counts once towards the limits on pending and in-flight appends.
   *
   * @return a future with the sequence of the first record, which completes like that of {@link
   *     #appendRecord(byte[])}
   * @throws BackpressureException if no record was accepted, and the batch may be offered again
   *     after {@link #waitForBatchCapacity}
   * @throws IllegalArgumentException if the batch is empty, or exceeds {@link
   *     #MAX_BATCH_RECORD_COUNT} or {@link #MAX_BATCH_BYTES}
   * @throws RequestRefusedException if the cluster's feature level is below 6. The writer remains
   *     usable, and accepts batches once it has learned of the raise
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default CompletableFuture<Long> appendBatch(List<byte[]> payloads) {
    throw createUnsupportedException("appendBatch");
  }

  /**
   * Like {@link #appendBatch(List)}, but reports the outcome to {@code callback}, exactly once
   * unless this method throws.
   *
   * @return the sequence that the first record has if the batch commits, which {@code callback}
   *     receives too
   * @throws AppendRejectedException if the writer is fenced or closed
   */
  default long appendBatch(List<byte[]> payloads, AppendCallback callback) {
    throw createUnsupportedException("appendBatch");
  }

  /**
   * Like {@link #appendBatch(List)}, but waits and fails like {@link #appendRecordBlocking}.
   *
   * @return the sequence of the first record
   */
  default long appendBatchBlocking(List<byte[]> payloads, Duration timeout) {
    throw createUnsupportedException("appendBatchBlocking");
  }

  /** Like {@link #appendBatch(List)}, with the timestamp of {@link #importRecord}. */
  default CompletableFuture<Long> importBatch(List<byte[]> payloads, long timestampMillis) {
    throw createUnsupportedException("importBatch");
  }

  /**
   * Checks with a majority of zones that no later epoch has claimed the log. Linearizable: it never
   * succeeds if a later open returned before this call. State that was read before the call
   * therefore lacks no record of another writer. It is no lease, and does not wait for pending
   * appends.
   *
   * @return a future that fails with {@link FencedException}, which also stops this writer, with
   *     {@link UnavailableException}, or with the reason why this writer has stopped
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default CompletableFuture<Void> verifyOwnership() {
    throw createUnsupportedException("verifyOwnership");
  }

  /**
   * Returns a future that completes when an append of {@code payloadBytes} would be accepted, or
   * when the writer has stopped. It reserves nothing: another thread may use the capacity first.
   * While this writer has pending appends, the capacity is checked again only when one commits.
   */
  CompletableFuture<Void> waitForCapacity(int payloadBytes);

  /**
   * Like {@link #waitForCapacity}, for a batch of {@code payloads}.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default CompletableFuture<Void> waitForBatchCapacity(List<byte[]> payloads) {
    throw createUnsupportedException("waitForBatchCapacity");
  }

  /**
   * Returns this writer's latency and queue depth. Performs no I/O.
   *
   * @throws UnsupportedOperationException only in an application's own implementation
   */
  default WriterMetrics getMetrics() {
    throw createUnsupportedException("getMetrics");
  }

  /** Returns true while pending appends cannot commit because the log's replicas have no space. */
  boolean isStorageFull();

  /** While {@link #isStorageFull}, returns what an append would throw, which names the cause. */
  default Optional<StorageFullException> getStorageFullCause() {
    return isStorageFull() ? Optional.of(new StorageFullException(getName())) : Optional.empty();
  }

  /**
   * Returns a future that completes when every append accepted so far is committed, and otherwise
   * fails like the first append that is not. Has no timeout.
   */
  CompletableFuture<Void> waitForCommit();

  /**
   * Discards the records below {@code startSequenceInclusive}. A value at or below the current
   * truncation point changes nothing. It takes one round trip, like an append, and does not wait
   * for pending appends. It never waits for a {@link LogConsumer}: records that one has not
   * committed stay on disk, for consumers only, until it commits them or is dropped.
   *
   * <p>In a log that has had a batch, a truncation below the committed end first reads the record
   * at {@code startSequenceInclusive}. If that is inside a batch, the future fails with {@link
   * IllegalArgumentException} and nothing changes.
   *
   * @return a future that completes when the truncation is committed. After a {@link
   *     FencedException}, {@link ClosedException} or {@link UnavailableException} it may or may not
   *     take effect.
   * @throws IllegalArgumentException if the value is negative or exceeds {@link
   *     #getCommittedEndSequence}
   */
  CompletableFuture<Void> truncateLog(long startSequenceInclusive);

  /**
   * Stops accepting appends, waits for the accepted ones, deletes the log with all its records and
   * closes this writer. Fails like {@link #truncateLog}.
   *
   * <p>If the nodes still refuse accepted appends for lack of space or for a quota after half of
   * the operation timeout, the log is deleted without them, and they fail with {@link
   * AppendRejectedException}.
   *
   * <p>It first waits until every {@link LogConsumer} of the log has committed all records. If one
   * has not within the operation timeout, the {@link UnavailableException} names it and the log
   * remains.
   */
  CompletableFuture<Void> deleteLog();

  /**
   * Returns a future that completes with the reason why this writer stopped, after all its appends
   * have completed: a {@link FencedException}, {@link ClosedException} or {@link
   * RequestRefusedException}. An idle writer learns that it is fenced within about a minute.
   *
   * <p>Every call returns the same future, which no caller can complete or cancel.
   */
  CompletableFuture<PuffinException> waitForTermination();

  /**
   * Stops this writer without waiting. Pending appends fail as unknown; call {@link #waitForCommit}
   * first for a graceful handover.
   */
  @Override
  void close();

  private UnsupportedOperationException createUnsupportedException(String methodName) {
    return new UnsupportedOperationException(
        methodName + " is not implemented: class=" + getClass().getName());
  }
}
