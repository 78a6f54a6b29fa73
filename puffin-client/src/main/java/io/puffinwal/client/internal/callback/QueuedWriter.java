package io.puffinwal.client.internal.callback;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.AppendPendingException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.QueueFullException;
import io.puffinwal.client.RecordIterator;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.client.WriterMetrics;
import io.puffinwal.client.internal.cluster.AppendFuture;
import io.puffinwal.client.internal.cluster.OutcomeBacklog;
import io.puffinwal.client.internal.cluster.SharedFuture;
import io.puffinwal.client.internal.writer.WriterHandle;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A writer whose results pass through one {@link CallbackQueue}. It refuses appends while that has
 * {@code maxOutcomeCount} outcomes, or has a backlog while memory is scarce. Blocking calls bypass
 * it, so they work in a callback. Thread-safe.
 */
final class QueuedWriter implements LogWriter {
  private final LogWriter writer;
  private final CallbackQueue queue;
  private final int maxOutcomeCount;
  private final LongAdder refusalCount;

  /** The outcomes in the queue. A wait for capacity completes after them, so it needs no check. */
  private final OutcomeBacklog backlog;

  /** Empty until its first use, so that other writers end without a task of the executor. */
  private final AtomicReference<@Nullable CompletableFuture<PuffinException>> termination =
      new AtomicReference<>();

  QueuedWriter(
      WriterHandle writer, CallbackQueue queue, int maxOutcomeCount, LongAdder refusalCount) {
    this.refusalCount = refusalCount;
    this.writer = writer;
    this.queue = queue;
    this.maxOutcomeCount = maxOutcomeCount;
    backlog = writer.createOutcomeBacklog();
  }

  @Override
  public long getLastTimestampMillis() {
    return writer.getLastTimestampMillis();
  }

  @Override
  public void raiseTimestamp(long minTimestampMillis) {
    writer.raiseTimestamp(minTimestampMillis);
  }

  @Override
  public CompletableFuture<Long> appendRecord(byte[] payload) {
    return AppendFuture.appendRecord(this, payload);
  }

  @Override
  public long appendRecord(byte[] buffer, int offset, int length, AppendCallback callback) {
    Objects.requireNonNull(callback);
    checkOutcomeCount();
    return writer.appendRecord(buffer, offset, length, new QueuedOutcome(callback));
  }

  @Override
  public CompletableFuture<Long> appendBatch(List<byte[]> payloads) {
    return AppendFuture.appendBatch(this, payloads);
  }

  @Override
  public long appendBatch(List<byte[]> payloads, AppendCallback callback) {
    Objects.requireNonNull(callback);
    checkOutcomeCount();
    return writer.appendBatch(payloads, new QueuedOutcome(callback));
  }

  @Override
  public CompletableFuture<Long> importRecord(byte[] payload, long timestampMillis) {
    return queueImport(() -> writer.importRecord(payload, timestampMillis));
  }

  @Override
  public CompletableFuture<Long> importBatch(List<byte[]> payloads, long timestampMillis) {
    return queueImport(() -> writer.importBatch(payloads, timestampMillis));
  }

  private CompletableFuture<Long> queueImport(Supplier<CompletableFuture<Long>> startImport) {
    checkOutcomeCount();
    AppendFuture future = new AppendFuture();
    QueuedOutcome outcome = new QueuedOutcome(future);
    var unused =
        startImport
            .get()
            .whenComplete(
                (sequence, failure) ->
                    outcome.handleOutcome(
                        sequence == null ? -1 : sequence, (PuffinException) failure));
    return future;
  }

  private void checkOutcomeCount() {
    int outcomeCount = backlog.getOutcomeCount();
    if (outcomeCount >= maxOutcomeCount) {
      refusalCount.increment();
      throw new QueueFullException(getName(), "maxPendingAppendsPerLog", maxOutcomeCount);
    }
    if (outcomeCount >= OutcomeBacklog.OUTCOMES_PER_BLOCK && backlog.getMemory().isScarce()) {
      refusalCount.increment();
      throw new QueueFullException(
          getName(), "maxPendingBytesPerIoThread", backlog.getMemory().getLimitBytes());
    }
  }

  @Override
  public long appendRecordBlocking(byte[] payload, Duration timeout) {
    return runBlockingAppend(() -> writer.appendRecordBlocking(payload, timeout));
  }

  @Override
  public long appendBatchBlocking(List<byte[]> payloads, Duration timeout) {
    return runBlockingAppend(() -> writer.appendBatchBlocking(payloads, timeout));
  }

  private long runBlockingAppend(LongSupplier append) {
    try {
      return append.getAsLong();
    } catch (AppendPendingException e) {
      throw new AppendPendingException(
          e.getLogName(),
          e.getEpoch(),
          e.getSequence(),
          queue.wrapFuture(e.getOutcome()),
          Objects.requireNonNull(e.getCause()));
    }
  }

  @Override
  public String getName() {
    return writer.getName();
  }

  @Override
  public long getEpoch() {
    return writer.getEpoch();
  }

  @Override
  public long getStartSequence() {
    return writer.getStartSequence();
  }

  @Override
  public long getSettledEndSequence() {
    return writer.getSettledEndSequence();
  }

  @Override
  public RecordPosition getPosition(long endSequence) {
    return writer.getPosition(endSequence);
  }

  @Override
  public boolean containsPosition(RecordPosition position) {
    return writer.containsPosition(position);
  }

  @Override
  public int countClosedSegments(long startSequenceInclusive) {
    return writer.countClosedSegments(startSequenceInclusive);
  }

  @Override
  public long getCommittedEndSequence() {
    return writer.getCommittedEndSequence();
  }

  @Override
  public Flow.Publisher<List<LogRecord>> replayRecords(long start) {
    return queue.wrapPublisher(writer.replayRecords(start));
  }

  @Override
  public RecordIterator iterateRecords(long start) {
    return writer.iterateRecords(start);
  }

  @Override
  public CompletableFuture<Void> waitForCapacity(int payloadBytes) {
    return queue.wrapWait(writer.waitForCapacity(payloadBytes));
  }

  @Override
  public CompletableFuture<Void> waitForBatchCapacity(List<byte[]> payloads) {
    return queue.wrapWait(writer.waitForBatchCapacity(payloads));
  }

  @Override
  public WriterMetrics getMetrics() {
    return writer.getMetrics();
  }

  @Override
  public boolean isStorageFull() {
    return writer.isStorageFull();
  }

  @Override
  public Optional<StorageFullException> getStorageFullCause() {
    return writer.getStorageFullCause();
  }

  @Override
  public CompletableFuture<Void> waitForCommit() {
    return queue.wrapWait(writer.waitForCommit());
  }

  @Override
  public CompletableFuture<Void> verifyOwnership() {
    return queue.wrapFuture(writer.verifyOwnership());
  }

  @Override
  public CompletableFuture<Void> truncateLog(long start) {
    return queue.wrapFuture(writer.truncateLog(start));
  }

  @Override
  public CompletableFuture<Void> deleteLog() {
    return queue.wrapFuture(writer.deleteLog());
  }

  @Override
  public CompletableFuture<PuffinException> waitForTermination() {
    if (termination.get() == null) {
      termination.compareAndSet(
          null, SharedFuture.followSource(queue.wrapFuture(writer.waitForTermination())));
    }
    return Objects.requireNonNull(termination.get());
  }

  @Override
  public void close() {
    writer.close();
  }

  /** Allocated before the append is accepted, so that its outcome needs no further object. */
  private final class QueuedOutcome implements AppendCallback, Runnable {
    private final AppendCallback callback;
    private long sequence;
    private long addNanos;
    private @Nullable PuffinException failure;

    QueuedOutcome(AppendCallback callback) {
      this.callback = callback;
    }

    @Override
    public void handleOutcome(long sequence, @Nullable PuffinException failure) {
      this.sequence = sequence;
      this.failure = failure;
      addNanos = backlog.addOutcome();
      queue.addCallback(this);
    }

    @Override
    public void run() {
      try {
        backlog.removeOutcome(addNanos);
      } finally {
        callback.handleOutcome(sequence, failure);
      }
    }
  }
}
