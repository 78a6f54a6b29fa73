package io.puffinwal.gateway;

import com.google.protobuf.ByteString;
import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.gateway.v1.Append;
import io.puffinwal.gateway.v1.WriterOpened;
import io.puffinwal.gateway.v1.WriterProgress;
import io.puffinwal.gateway.v1.WriterStop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Submits one caller's appends to a {@link LogWriter} in order, and sums their outcomes up as two
 * sequences. Used only in the tasks of its call.
 *
 * <p>Invariant: an append is submitted only if all earlier ones were accepted. It therefore gets
 * the sequence that the caller has stated, which the caller can resolve without this gateway.
 */
final class GatewayWriter {
  static final int WINDOW_BYTES = 4 << 20;

  private static final Executor STORAGE_CHECK_TIMER =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Runnable::run);
  static final int RECORD_OVERHEAD_BYTES = 128;

  /** A deletion gives refused appends up after 5 s without a commit. */
  private static final int MAX_STALLED_CHECK_COUNT = 25;

  /** An append without its message's unknown fields, which the cost would omit. */
  private record Submission(long sequence, List<byte[]> payloads, int costBytes) {}

  private final long id;
  private final LogWriter writer;
  private final CallTracker tracker;
  private final Consumer<GatewayWriter> onChange;
  private final LongConsumer onHeldBytesChange;

  /** The appends that the client has not accepted yet. */
  private final Queue<Submission> queue = new ArrayDeque<>(0);

  private int queuedBytes;

  /** The cost of the accepted appends without an outcome, or 0 after the close. */
  private long submittedBytes;

  private long nextSequence;
  private long committedEndSequence;

  /** The end of the last append that is committed or unknown. */
  private long rejectedStartSequence;

  private int pendingAppendCount;
  private @Nullable BackpressureException backpressure;

  /** Once this is set, no append is submitted. */
  private @Nullable Throwable stopCause;

  /** Null until a deletion is requested. Appends that follow the request are rejected. */
  private @Nullable CompletableFuture<Void> deletion;

  private long deletionEndSequence;

  private boolean hasTerminated;
  private boolean isStorageCheckScheduled;

  /** What the last progress reported. */
  private boolean wasStorageFull;

  GatewayWriter(
      long id,
      LogWriter writer,
      CallTracker tracker,
      Consumer<GatewayWriter> onChange,
      LongConsumer onHeldBytesChange) {
    this.id = id;
    this.writer = writer;
    this.tracker = tracker;
    this.onChange = onChange;
    this.onHeldBytesChange = onHeldBytesChange;
    nextSequence = writer.getSettledEndSequence();
    committedEndSequence = nextSequence;
    rejectedStartSequence = nextSequence;
    tracker.runOperation(writer::waitForTermination, this::handleTermination);
  }

  long getId() {
    return id;
  }

  LogWriter getLogWriter() {
    return writer;
  }

  /** Throws {@link IllegalArgumentException} unless {@code append} has the next sequences. */
  void addAppend(Append append) {
    if (append.getSequence() != nextSequence || append.getPayloadsCount() == 0) {
      throw new IllegalArgumentException(
          "An append needs the next sequence and a payload: log=%s sequence=%d expectedSequence=%d payloadCount=%d"
              .formatted(
                  writer.getName(), append.getSequence(), nextSequence, append.getPayloadsCount()));
    }
    nextSequence += append.getPayloadsCount();
    Submission submission = copyAppend(append);
    if (stopCause == null && deletion == null && (!queue.isEmpty() || !submitAppend(submission))) {
      queueAppend(submission);
    }
  }

  long getHeldBytes() {
    return queuedBytes + submittedBytes;
  }

  /** Rejects the queued and later appends, and closes once the accepted ones have an outcome. */
  void stopSubmitting(Throwable cause) {
    if (stopCause == null) {
      rejectLaterAppends(cause);
      tracker.runOperation(writer::waitForCommit, (_, _) -> writer.close());
    }
  }

  /** Rejects the queued and later appends, and makes the accepted ones unknown. */
  void abortWriter(Throwable cause) {
    rejectLaterAppends(cause);
    writer.close();
    releaseSubmittedBytes(submittedBytes);
  }

  void closeWriter() {
    abortWriter(new ClosedException("Writer is closed: log=" + writer.getName()));
  }

  /** Waits for the earlier appends, unless the nodes keep refusing them for lack of space. */
  CompletableFuture<Void> deleteLog() {
    if (deletion == null) {
      deletion = new CompletableFuture<>();
      deletionEndSequence = nextSequence;
      continueDeletion(deletion, committedEndSequence, 0);
    }
    return deletion;
  }

  private void continueDeletion(
      CompletableFuture<Void> result, long previousEndSequence, int stalledCheckCount) {
    if (stopCause != null) {
      result.completeExceptionally(stopCause);
      return;
    }
    boolean isStalled = committedEndSequence == previousEndSequence && writer.isStorageFull();
    int checkCount = isStalled ? stalledCheckCount + 1 : 0;
    if (committedEndSequence < deletionEndSequence && checkCount <= MAX_STALLED_CHECK_COUNT) {
      long endSequence = committedEndSequence;
      STORAGE_CHECK_TIMER.execute(
          () -> tracker.executeTask(() -> continueDeletion(result, endSequence, checkCount)));
      return;
    }
    rejectLaterAppends(new ClosedException("Log is being deleted: log=" + writer.getName()));
    tracker.runOperation(
        writer::deleteLog,
        (_, failure) -> {
          writer.close();
          if (failure == null) {
            result.complete(null);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  WriterOpened describeOpen() {
    return WriterOpened.newBuilder()
        .setWriterId(id)
        .setEpoch(writer.getEpoch())
        .setStartSequence(writer.getStartSequence())
        .setSettledEndSequence(writer.getSettledEndSequence())
        .setWindowBytes(WINDOW_BYTES)
        .setLastTimestampMillis(writer.getLastTimestampMillis())
        .build();
  }

  WriterProgress describeProgress() {
    WriterProgress.Builder progress =
        WriterProgress.newBuilder()
            .setWriterId(id)
            .setCommittedEndSequence(committedEndSequence)
            .setLastTimestampMillis(writer.getLastTimestampMillis());
    Optional<StorageFullException> storageCause = writer.getStorageFullCause();
    wasStorageFull = storageCause.isPresent();
    storageCause
        .map(BackpressureException.class::cast)
        .or(() -> Optional.ofNullable(backpressure))
        .ifPresent(cause -> progress.setBackpressure(Failures.encodeFailure(cause)));
    if (hasTerminated && pendingAppendCount == 0) {
      progress.setStop(
          WriterStop.newBuilder()
              .setRejectedStartSequence(rejectedStartSequence)
              .setCause(Failures.encodeFailure(Objects.requireNonNull(stopCause))));
    }
    return progress.build();
  }

  /** Returns false if {@code append} must be submitted again, by {@link #drainQueue}. */
  private boolean submitAppend(Submission append) {
    List<byte[]> payloads = append.payloads();
    int costBytes = append.costBytes();
    int recordCount = payloads.size();
    byte[] first = payloads.getFirst();
    AppendCallback callback =
        (sequence, failure) ->
            tracker.executeTask(() -> handleOutcome(sequence + recordCount, costBytes, failure));
    long sequence;
    try {
      sequence =
          recordCount == 1
              ? writer.appendRecord(first, 0, first.length, callback)
              : writer.appendBatch(payloads, callback);
    } catch (BackpressureException e) {
      backpressure = e;
      onChange.accept(this);
      tracker.runOperation(
          () ->
              recordCount == 1
                  ? writer.waitForCapacity(first.length)
                  : writer.waitForBatchCapacity(payloads),
          (_, _) -> drainQueue());
      return false;
    } catch (AppendRejectedException e) {
      stopSubmitting(Objects.requireNonNullElse(e.getCause(), e));
      return true;
    } catch (IllegalArgumentException | RequestRefusedException e) {
      stopSubmitting(e);
      return true;
    }
    if (sequence != append.sequence()) {
      throw new IllegalStateException(
          "The writer assigned another sequence: log=%s sequence=%d expectedSequence=%d"
              .formatted(writer.getName(), sequence, append.sequence()));
    }
    pendingAppendCount++;
    submittedBytes += costBytes;
    onHeldBytesChange.accept(costBytes);
    scheduleStorageCheck();
    return true;
  }

  /**
   * A caller whose window is full sends no append whose refusal would reveal full storage. An
   * append costs little more than half of the window, so a quarter is safely below that state.
   */
  private void scheduleStorageCheck() {
    if (!isStorageCheckScheduled && submittedBytes > WINDOW_BYTES / 4) {
      isStorageCheckScheduled = true;
      STORAGE_CHECK_TIMER.execute(() -> tracker.executeTask(this::checkStorage));
    }
  }

  private void checkStorage() {
    isStorageCheckScheduled = false;
    if (writer.isStorageFull() != wasStorageFull && stopCause == null) {
      onChange.accept(this);
    }
    scheduleStorageCheck();
  }

  private void queueAppend(Submission append) {
    if (append.costBytes() > WINDOW_BYTES - queuedBytes) {
      stopSubmitting(
          new Failures.LimitException(
              "The caller has exceeded the writer's window: log=%s windowBytes=%d"
                  .formatted(writer.getName(), WINDOW_BYTES)));
      return;
    }
    queuedBytes += append.costBytes();
    onHeldBytesChange.accept(append.costBytes());
    queue.add(append);
  }

  private void drainQueue() {
    backpressure = null;
    onChange.accept(this);
    // A submission that stops the writer clears the queue.
    while (!queue.isEmpty() && submitAppend(queue.element()) && stopCause == null) {
      releaseQueuedBytes(queue.remove().costBytes());
    }
  }

  /** Rejects the queued appends too. */
  private void rejectLaterAppends(Throwable cause) {
    if (stopCause == null) {
      stopCause = cause;
      queue.clear();
      releaseQueuedBytes(queuedBytes);
    }
  }

  private void releaseQueuedBytes(int byteCount) {
    queuedBytes -= byteCount;
    onHeldBytesChange.accept(-byteCount);
  }

  private void releaseSubmittedBytes(long byteCount) {
    submittedBytes -= byteCount;
    onHeldBytesChange.accept(-byteCount);
  }

  private void handleOutcome(long endSequence, int costBytes, @Nullable PuffinException failure) {
    pendingAppendCount--;
    releaseSubmittedBytes(Math.min(costBytes, submittedBytes));
    if (failure == null) {
      committedEndSequence = endSequence;
    }
    if (!(failure instanceof AppendRejectedException)) {
      rejectedStartSequence = endSequence;
    }
    onChange.accept(this);
  }

  private void handleTermination(PuffinException cause, @Nullable Throwable failure) {
    rejectLaterAppends(failure == null ? cause : failure);
    hasTerminated = true;
    onChange.accept(this);
  }

  private static Submission copyAppend(Append append) {
    List<byte[]> payloads = new ArrayList<>(append.getPayloadsCount());
    int costBytes = 0;
    for (ByteString payload : append.getPayloadsList()) {
      payloads.add(payload.toByteArray());
      costBytes += payload.size() + RECORD_OVERHEAD_BYTES;
    }
    return new Submission(append.getSequence(), payloads, costBytes);
  }
}
