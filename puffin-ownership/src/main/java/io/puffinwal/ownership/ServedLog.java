package io.puffinwal.ownership;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.QueueFullException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.internal.io.SerialExecutor;
import io.puffinwal.ownership.internal.io.SerialExecutor.CallbackFuture;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests and appends of one ownership. Thread-safe; the state is used only on the serial
 * executor.
 *
 * <p>Responses are linearizable. The state holds only committed records, and a response is given
 * only after proof that no later open had returned when its request started: either a record that
 * was appended after that start has committed, or a quorum has verified the ownership.
 *
 * <p>A request fails with an exception that permits an unconditional retry only if none of its
 * appends is in the log or can still commit.
 */
final class ServedLog<S extends LogState> implements OwnedLog {
  /** Limits the pending requests, and separately the pending appends and verifications. */
  static final int MAX_PENDING_COUNT = 4096;

  /** How long accepted requests may still append after {@link #drain}. */
  private static final long REQUEST_DRAIN_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final LogWriter writer;
  private final LogReplica<S> replica;
  private final SerialExecutor serial;
  private final TaskScope scope;
  private final Runnable onApplied;

  /** Set before a blocked handler is interrupted, whose result is then no response. */
  private volatile boolean isAbandoned;

  // Confined to the serial executor.
  private boolean isStateServing;

  /** False during {@code applyRecord}, and for good if it throws. */
  private boolean isStateIntact = true;

  private @Nullable Runnable onDrained;
  private boolean hasDrainTimedOut;

  /** The end of the appends that have committed in this ownership. */
  private long committedEndSequence;

  // Guarded by this.
  private final PendingCalls<Request<?>> requests = new PendingCalls<>();
  private final PendingCalls<WriterCall<?>> writerCalls = new PendingCalls<>();

  /** The calls of {@link #expireRequests} that have counted. */
  private long checkCount;

  /** The writer's committed end at the last {@link #expireRequests}. */
  private long checkedEndSequence;

  private long acceptedEndSequence;
  private boolean acceptsRequests = true;
  private boolean acceptsWriterCalls = true;

  /** {@code scope} is closed when the state must no longer be used. */
  ServedLog(
      LogWriter writer,
      LogReplica<S> replica,
      SerialExecutor serial,
      TaskScope scope,
      Runnable onApplied) {
    this.writer = writer;
    this.replica = replica;
    this.serial = serial;
    this.scope = scope;
    this.onApplied = onApplied;
    acceptedEndSequence = writer.getSettledEndSequence();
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
  public long getLastTimestampMillis() {
    return writer.getLastTimestampMillis();
  }

  @Override
  public void raiseTimestamp(long minTimestampMillis) {
    writer.raiseTimestamp(minTimestampMillis);
  }

  @Override
  public CompletableFuture<Long> appendRecord(byte[] payload) {
    return new Caller().appendRecord(payload);
  }

  @Override
  public CompletableFuture<Long> appendBatch(List<byte[]> payloads) {
    return new Caller().appendBatch(payloads);
  }

  private CompletableFuture<Long> startAppend(Append append) {
    Caller caller = append.caller;
    synchronized (this) {
      try {
        if (!acceptsWriterCalls) {
          throw new AppendRejectedException(
              new ClosedException("The ownership has ended: log=" + getName()));
        }
        if (caller.isRefused) {
          throw new AppendRejectedException(
              new ClosedException("The request has already failed: log=" + getName()));
        }
        checkPendingCount(writerCalls.getCount());
        append.acceptedSequence = append.callWriter();
        caller.firstSequence = Math.min(caller.firstSequence, append.acceptedSequence);
        acceptedEndSequence = append.acceptedSequence + append.payloads.size();
        writerCalls.addCall(append);
      } catch (AppendRejectedException e) {
        append.result.completeExceptionally(e);
      }
    }
    return append.result;
  }

  @Override
  public CompletableFuture<Void> verifyOwnership() {
    synchronized (this) {
      if (!acceptsWriterCalls) {
        return CompletableFuture.failedFuture(new NotOwnerException(getName()));
      }
    }
    return startVerification();
  }

  /** See {@link OwnerGroup#submitRequest}. */
  <T extends @Nullable Object> CompletableFuture<T> submitRequest(RequestHandler<S, T> handler) {
    Request<T> request = new Request<>(handler);
    synchronized (this) {
      if (!acceptsRequests || scope.isClosed()) {
        return CompletableFuture.failedFuture(new NotOwnerException(getName()));
      }
      checkPendingCount(requests.getCount());
      requests.addCall(request);
    }
    serial.execute(request);
    return request.response;
  }

  void startState() {
    isStateServing = true;
    serial.invokeCallback(() -> replica.getState().startServing(this));
  }

  void stopState() {
    synchronized (this) {
      acceptsWriterCalls = false;
    }
    if (isStateServing) {
      isStateServing = false;
      replica.getState().stopServing();
    }
  }

  /**
   * Refuses new requests, and refuses new appends once the accepted requests have finished or timed
   * out. Then runs {@code callback} on the serial executor once no append or verification is
   * pending.
   */
  void drain(Runnable callback) {
    synchronized (this) {
      acceptsRequests = false;
    }
    scope.execute(
        () -> {
          onDrained = callback;
          checkDrained();
          if (onDrained != null) {
            scope.schedule(
                REQUEST_DRAIN_TIMEOUT_NANOS,
                () -> {
                  hasDrainTimedOut = true;
                  checkDrained();
                });
          }
        });
  }

  /** Fails the pending calls on {@code executor}, because the log's own tasks are blocked. */
  void abandonCalls(Executor executor) {
    isAbandoned = true;
    List<Request<?>> abandonedRequests;
    List<WriterCall<?>> abandonedCalls;
    synchronized (this) {
      acceptsWriterCalls = false;
      abandonedRequests = requests.listCalls();
      abandonedCalls = writerCalls.listCalls();
    }
    executor.execute(
        () -> {
          abandonedRequests.forEach(
              request -> request.response.completeExceptionally(createAbandonedFailure()));
          abandonedCalls.forEach(call -> call.result.completeExceptionally(call.createFailure()));
        });
  }

  /**
   * Frees half of the limit from requests whose handlers' futures have been incomplete for {@code
   * maxCheckCount} calls. A call does not count if appends are pending, and none has committed
   * since the previous one. Futures that never complete would otherwise fill the limit for good.
   */
  void expireRequests(int maxCheckCount, Executor executor) {
    List<CompletableFuture<?>> expired = new ArrayList<>();
    synchronized (this) {
      long endSequence = writer.getCommittedEndSequence();
      boolean isWaiting = endSequence == checkedEndSequence && endSequence < acceptedEndSequence;
      checkedEndSequence = endSequence;
      if (requests.getCount() == 0 || isWaiting) {
        return;
      }
      checkCount++;
      while (requests.getCount() > MAX_PENDING_COUNT / 2) {
        Request<?> oldest = requireNonNull(requests.getFirst());
        if (checkCount - oldest.startCheckCount <= maxCheckCount) {
          break;
        }
        requests.removeCall(oldest);
        expired.add(oldest.response);
      }
    }
    if (!expired.isEmpty()) {
      var failure =
          new UnavailableException(
              ("The handler's future has exceeded the callback timeout while over %d requests were"
                      + " pending, and the request may have taken effect: log=%s")
                  .formatted(MAX_PENDING_COUNT / 2, getName()));
      executor.execute(() -> expired.forEach(response -> response.completeExceptionally(failure)));
    }
  }

  private <T extends @Nullable Object> void runRequest(Request<T> request) {
    if (scope.isClosed() || !isStateServing) {
      finishRequest(request, null, new NotOwnerException(getName()));
      return;
    }
    synchronized (this) {
      request.startSequence = acceptedEndSequence;
      request.startCheckCount = checkCount;
    }
    CompletionStage<T> result;
    try {
      result =
          requireNonNull(
              request.handler.handleRequest(replica.getState(), request.caller),
              "handleRequest returned null");
    } catch (Throwable thrown) {
      // A handler does not change the state, so the log keeps serving.
      result = CompletableFuture.failedFuture(thrown);
    }
    result.whenComplete(request);
  }

  /** An exception of the handler is a response too, and may rest on an outdated state. */
  private <T extends @Nullable Object> void respondAfterProof(
      Request<T> request, @Nullable T value, @Nullable Throwable failure) {
    if (failure instanceof AppendRejectedException
        || failure instanceof OutcomeUnknownException
        || failure instanceof BackpressureException) {
      finishRequest(request, null, failure);
    } else if (!isStateIntact || isAbandoned) {
      finishRequest(request, null, createAbandonedFailure());
    } else if (committedEndSequence > request.startSequence) {
      finishRequest(request, value, failure);
    } else {
      var unused =
          startVerification()
              .whenComplete(
                  (verified, cause) ->
                      finishRequest(request, value, cause == null ? failure : cause));
    }
  }

  private <T extends @Nullable Object> void finishRequest(
      Request<T> request, @Nullable T value, @Nullable Throwable failure) {
    boolean isLastRequest;
    synchronized (this) {
      requests.removeCall(request);
      isLastRequest = !acceptsRequests && requests.getCount() == 0;
    }
    if (failure == null) {
      request.response.complete(value);
    } else {
      request.response.completeExceptionally(request.caller.translateFailure(failure));
    }
    if (isLastRequest) {
      scope.execute(this::checkDrained);
    }
  }

  private CompletableFuture<Void> startVerification() {
    WriterCall<Void> call = new WriterCall<>();
    synchronized (this) {
      writerCalls.addCall(call);
    }
    var unused =
        writer
            .verifyOwnership()
            .whenComplete(
                (verified, failure) -> serial.execute(() -> finishVerification(call, failure)));
    return call.result;
  }

  private void finishVerification(WriterCall<Void> call, @Nullable Throwable failure) {
    CompletableFuture<Void> result = call.result;
    Throwable cause = failure == null ? null : TaskScope.unwrapFailure(failure);
    if (cause instanceof UnavailableException) {
      result.completeExceptionally(cause);
    } else if (cause != null || scope.isClosed()) {
      result.completeExceptionally(new NotOwnerException(getName()));
    } else {
      result.complete(null);
    }
    finishWriterCall(call);
  }

  /** The stages of the result read the state, so it succeeds only if the state is current. */
  private void finishAppend(Append append, long sequence, @Nullable PuffinException failure) {
    CompletableFuture<Long> result = append.result;
    if (failure instanceof AppendRejectedException) {
      append.caller.recordRejection(sequence);
    }
    try {
      if (failure == null && !scope.isClosed() && sequence == replica.getNextSequence()) {
        isStateIntact = false;
        for (int index = 0; index < append.payloads.size(); index++) {
          replica.applyRecord(sequence + index, append.payloads.get(index));
        }
        isStateIntact = true;
        committedEndSequence = replica.getNextSequence();
        result.complete(sequence);
        onApplied.run();
      }
    } finally {
      if (!result.isDone()) {
        result.completeExceptionally(failure == null ? createUnknownOutcome(sequence) : failure);
      }
    }
    finishWriterCall(append);
  }

  private void finishWriterCall(WriterCall<?> call) {
    synchronized (this) {
      writerCalls.removeCall(call);
    }
    checkDrained();
  }

  private void checkDrained() {
    Runnable callback = onDrained;
    if (callback == null) {
      return;
    }
    synchronized (this) {
      if (requests.getCount() > 0 && !hasDrainTimedOut) {
        return;
      }
      acceptsWriterCalls = false;
      if (writerCalls.getCount() > 0) {
        return;
      }
    }
    onDrained = null;
    callback.run();
  }

  private void checkPendingCount(int pendingCount) {
    if (pendingCount >= MAX_PENDING_COUNT) {
      throw new QueueFullException(getName(), "maxPendingCallsPerLog", MAX_PENDING_COUNT);
    }
  }

  private Throwable createUnknownOutcome(long sequence) {
    return new OutcomeUnknownException(getName(), getEpoch(), sequence, null);
  }

  private Throwable createAbandonedFailure() {
    return new UnavailableException(
        "A callback of the log has blocked or thrown, and the request may have taken effect: log="
            + getName());
  }

  /** One request, which is also its own task and the callback of its handler's stage. */
  private final class Request<T extends @Nullable Object> extends PendingCalls.Call<Request<?>>
      implements Runnable, BiConsumer<T, @Nullable Throwable> {
    final RequestHandler<S, T> handler;
    final CompletableFuture<T> response = new CallbackFuture<>();
    final Caller caller = new Caller();

    // The values of acceptedEndSequence and checkCount at the call of the handler.
    long startSequence;
    long startCheckCount = Long.MAX_VALUE;

    Request(RequestHandler<S, T> handler) {
      this.handler = handler;
    }

    @Override
    public void run() {
      runRequest(this);
    }

    @Override
    public void accept(T value, @Nullable Throwable failure) {
      Throwable cause = failure == null ? null : TaskScope.unwrapFailure(failure);
      if (serial.isCurrent()) {
        respondAfterProof(this, value, cause);
      } else {
        serial.execute(() -> respondAfterProof(this, value, cause));
      }
    }
  }

  /** A verification or an append. */
  private class WriterCall<T extends @Nullable Object> extends PendingCalls.Call<WriterCall<?>> {
    final CompletableFuture<T> result = new CallbackFuture<>();

    /** Returns the failure of {@link #result} in case a callback blocks. */
    Throwable createFailure() {
      return createAbandonedFailure();
    }
  }

  /** One append, which is also the writer's callback and the task that applies its outcome. */
  private final class Append extends WriterCall<Long> implements AppendCallback, Runnable {
    final Caller caller;
    final List<byte[]> payloads;
    private final boolean isBatch;

    /** Written under the lock of {@code ServedLog.this}, possibly after the outcome. */
    long acceptedSequence;

    private long outcomeSequence;
    private @Nullable PuffinException outcomeFailure;

    Append(Caller caller, List<byte[]> payloads, boolean isBatch) {
      this.caller = caller;
      this.payloads = payloads;
      this.isBatch = isBatch;
    }

    /** Returns the first sequence. */
    long callWriter() {
      return isBatch
          ? writer.appendBatch(payloads, this)
          : writer.appendRecord(payloads.get(0), 0, payloads.get(0).length, this);
    }

    @Override
    public void handleOutcome(long sequence, @Nullable PuffinException failure) {
      outcomeSequence = sequence;
      outcomeFailure = failure;
      serial.execute(this);
    }

    @Override
    public void run() {
      finishAppend(this, outcomeSequence, outcomeFailure);
    }

    @Override
    Throwable createFailure() {
      return createUnknownOutcome(acceptedSequence);
    }
  }

  /** The log as one request or one background append uses it. Tracks that caller's appends. */
  private final class Caller implements OwnedLog {
    private static final long NO_SEQUENCE = Long.MAX_VALUE;

    // Guarded by ServedLog.this.
    /** The caller's first append that has committed or may commit. */
    long firstSequence = NO_SEQUENCE;

    /** True once the response has stated that the request had no effect. */
    boolean isRefused;

    @Override
    public String getName() {
      return ServedLog.this.getName();
    }

    @Override
    public long getEpoch() {
      return ServedLog.this.getEpoch();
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
      return startAppend(new Append(this, List.of(payload.clone()), /* isBatch= */ false));
    }

    @Override
    public CompletableFuture<Long> appendBatch(List<byte[]> payloads) {
      List<byte[]> copies = payloads.stream().map(byte[]::clone).toList();
      return startAppend(new Append(this, copies, /* isBatch= */ true));
    }

    @Override
    public CompletableFuture<Void> verifyOwnership() {
      return ServedLog.this.verifyOwnership();
    }

    /** A log has no gaps, so no append after the rejected {@code sequence} commits either. */
    void recordRejection(long sequence) {
      synchronized (ServedLog.this) {
        if (sequence == firstSequence) {
          firstSequence = NO_SEQUENCE;
        }
      }
    }

    /**
     * Returns the failure of the whole request. {@code failure} may describe only a later append,
     * or a request to another log.
     */
    Throwable translateFailure(Throwable failure) {
      boolean isRefusal =
          failure instanceof NotOwnerException
              || failure instanceof AppendRejectedException
              || failure instanceof BackpressureException;
      long sequence;
      synchronized (ServedLog.this) {
        sequence = firstSequence;
        isRefused = isRefusal && sequence == NO_SEQUENCE;
      }
      boolean isOtherAppendUnknown =
          failure instanceof OutcomeUnknownException unknown
              && !(unknown.getLogName().equals(getName()) && unknown.getSequence() == sequence);
      if (sequence == NO_SEQUENCE || !(isRefusal || isOtherAppendUnknown)) {
        return failure;
      }
      // As the cause, failure would add its own retry advice to the message.
      Throwable unknownOutcome = createUnknownOutcome(sequence);
      unknownOutcome.addSuppressed(failure);
      return unknownOutcome;
    }
  }
}
