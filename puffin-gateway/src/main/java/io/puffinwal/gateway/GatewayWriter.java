package io.puffinwal.gateway;

import com.google.protobuf.ByteString;
import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.gateway.v1.Append;
import io.puffinwal.gateway.v1.WriterOpened;
import io.puffinwal.gateway.v1.WriterProgress;
import io.puffinwal.gateway.v1.WriterStop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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
  static final int RECORD_OVERHEAD_BYTES = 128;

  private final long id;
  private final LogWriter writer;
  private final StreamingCall<?> call;
  private final Budget queueBudget;
  private final Consumer<GatewayWriter> onChange;

  /** The appends that the client has not accepted yet. */
  private final Queue<Append> queue = new ArrayDeque<>(0);

  private int queuedBytes;
  private long nextSequence;
  private long committedEndSequence;

  /** The end of the last append that is committed or unknown. */
  private long rejectedStartSequence;

  private int pendingAppendCount;
  private @Nullable BackpressureException backpressure;

  /** Once this is set, no append is submitted. */
  private @Nullable Throwable stopCause;

  private boolean hasTerminated;

  GatewayWriter(
      long id,
      LogWriter writer,
      StreamingCall<?> call,
      Budget queueBudget,
      Consumer<GatewayWriter> onChange) {
    this.id = id;
    this.writer = writer;
    this.call = call;
    this.queueBudget = queueBudget;
    this.onChange = onChange;
    nextSequence = writer.getSettledEndSequence();
    committedEndSequence = nextSequence;
    rejectedStartSequence = nextSequence;
    call.runOperation(writer::waitForTermination, this::handleTermination);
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
    if (stopCause == null && (!queue.isEmpty() || !submitAppend(append))) {
      queueAppend(append);
    }
  }

  /** Stops without waiting for the pending appends. */
  void closeWriter() {
    rejectLaterAppends(new ClosedException("Writer is closed: log=" + writer.getName()));
    writer.close();
  }

  CompletableFuture<Void> deleteLog() {
    rejectLaterAppends(new ClosedException("Log is being deleted: log=" + writer.getName()));
    return writer.deleteLog().whenComplete((_, _) -> writer.close());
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
    if (backpressure != null) {
      progress.setBackpressure(Failures.encodeFailure(backpressure));
    }
    if (hasTerminated && pendingAppendCount == 0) {
      progress.setStop(
          WriterStop.newBuilder()
              .setRejectedStartSequence(rejectedStartSequence)
              .setCause(Failures.encodeFailure(Objects.requireNonNull(stopCause))));
    }
    return progress.build();
  }

  /** Returns false if {@code append} must be submitted again, by {@link #drainQueue}. */
  private boolean submitAppend(Append append) {
    List<byte[]> payloads = append.getPayloadsList().stream().map(ByteString::toByteArray).toList();
    int recordCount = payloads.size();
    byte[] first = payloads.getFirst();
    AppendCallback callback =
        (sequence, failure) ->
            call.executeTask(() -> handleOutcome(sequence + recordCount, failure));
    long sequence;
    try {
      sequence =
          recordCount == 1
              ? writer.appendRecord(first, 0, first.length, callback)
              : writer.appendBatch(payloads, callback);
    } catch (BackpressureException e) {
      backpressure = e;
      onChange.accept(this);
      call.runOperation(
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
    if (sequence != append.getSequence()) {
      throw new IllegalStateException(
          "The writer assigned another sequence: log=%s sequence=%d expectedSequence=%d"
              .formatted(writer.getName(), sequence, append.getSequence()));
    }
    pendingAppendCount++;
    return true;
  }

  private void queueAppend(Append append) {
    int costBytes = computeCostBytes(append);
    try {
      if (costBytes > WINDOW_BYTES - queuedBytes) {
        throw new Failures.LimitException(
            "The caller has exceeded the writer's window: log=%s windowBytes=%d"
                .formatted(writer.getName(), WINDOW_BYTES));
      }
      queueBudget.acquireAmount(costBytes);
    } catch (Failures.LimitException e) {
      stopSubmitting(e);
      return;
    }
    queuedBytes += costBytes;
    queue.add(append);
  }

  private void drainQueue() {
    backpressure = null;
    onChange.accept(this);
    // A submission that stops the writer clears the queue.
    while (!queue.isEmpty() && submitAppend(queue.element()) && stopCause == null) {
      releaseQueuedBytes(computeCostBytes(queue.remove()));
    }
  }

  /** Closes the writer once the accepted appends have an outcome. */
  private void stopSubmitting(Throwable cause) {
    rejectLaterAppends(cause);
    call.runOperation(writer::waitForCommit, (_, _) -> writer.close());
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
    queueBudget.releaseAmount(byteCount);
  }

  private void handleOutcome(long endSequence, @Nullable PuffinException failure) {
    pendingAppendCount--;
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

  private static int computeCostBytes(Append append) {
    return append.getPayloadsList().stream()
        .mapToInt(payload -> payload.size() + RECORD_OVERHEAD_BYTES)
        .sum();
  }
}
