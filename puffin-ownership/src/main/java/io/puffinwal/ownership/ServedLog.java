package io.puffinwal.ownership;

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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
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
@SuppressWarnings("CollectionUndefinedEquality") // Futures are keys by identity.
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
  private final PendingRequests requests = new PendingRequests();

  /** Each future maps to its failure in case a callback blocks. */
  private final Map<CompletableFuture<?>, Supplier<Throwable>> writerCalls = new LinkedHashMap<>();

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

  /** {@code append} passes {@code payloads} to the writer, and returns the first sequence. */
  private CompletableFuture<Long> startAppend(
      Caller caller, List<byte[]> payloads, ToLongFunction<AppendCallback> append) {
    CompletableFuture<Long> result = new CallbackFuture<>();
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
        checkPendingCount(writerCalls.size());
        long sequence =
            append.applyAsLong(
                (appended, failure) ->
                    serial.execute(
                        () -> {
                          if (failure instanceof AppendRejectedException) {
                            caller.recordRejection(appended);
                          }
                          finishAppend(appended, payloads, failure, result);
                        }));
        caller.firstSequence = Math.min(caller.firstSequence, sequence);
        acceptedEndSequence = sequence + payloads.size();
        writerCalls.put(result, () -> createUnknownOutcome(sequence));
      } catch (AppendRejectedException e) {
        result.completeExceptionally(e);
      }
    }
    return result;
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
    CompletableFuture<T> response = new CallbackFuture<>();
    synchronized (this) {
      if (!acceptsRequests || scope.isClosed()) {
        return CompletableFuture.failedFuture(new NotOwnerException(getName()));
      }
      checkPendingCount(requests.getCount());
      requests.addRequest(response);
    }
    serial.execute(() -> runRequest(handler, response));
    return response;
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
    Map<CompletableFuture<?>, Supplier<Throwable>> abandoned = new LinkedHashMap<>();
    synchronized (this) {
      acceptsWriterCalls = false;
      requests
          .listResponses()
          .forEach(response -> abandoned.put(response, this::createAbandonedFailure));
      abandoned.putAll(writerCalls);
    }
    executor.execute(
        () -> abandoned.forEach((future, failure) -> future.completeExceptionally(failure.get())));
  }

  /**
   * Frees half of the limit from requests whose handlers' futures have been incomplete for {@code
   * maxCheckCount} calls. A call does not count if appends are pending, and none has committed
   * since the previous one.
   */
  void expireRequests(int maxCheckCount, Executor executor) {
    List<CompletableFuture<?>> expired;
    synchronized (this) {
      long endSequence = writer.getCommittedEndSequence();
      boolean isWaiting = endSequence == checkedEndSequence && endSequence < acceptedEndSequence;
      checkedEndSequence = endSequence;
      if (requests.getCount() == 0 || isWaiting) {
        return;
      }
      expired = requests.removeExpired(maxCheckCount, MAX_PENDING_COUNT / 2);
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

  private <T extends @Nullable Object> void runRequest(
      RequestHandler<S, T> handler, CompletableFuture<T> response) {
    Caller caller = new Caller();
    if (scope.isClosed() || !isStateServing) {
      finishRequest(caller, response, null, new NotOwnerException(getName()));
      return;
    }
    long startSequence;
    synchronized (this) {
      startSequence = acceptedEndSequence;
      requests.startRequest(response);
    }
    CompletionStage<T> result;
    try {
      result = handler.handleRequest(replica.getState(), caller).thenApply(value -> value);
    } catch (Throwable thrown) {
      // A handler does not change the state, so the log keeps serving.
      result = CompletableFuture.failedFuture(thrown);
    }
    result.whenComplete(
        (value, failure) -> {
          Throwable cause = failure == null ? null : TaskScope.unwrapFailure(failure);
          Runnable respond = () -> respondAfterProof(caller, startSequence, response, value, cause);
          if (serial.isCurrent()) {
            respond.run();
          } else {
            serial.execute(respond);
          }
        });
  }

  /** An exception of the handler is a response too, and may rest on an outdated state. */
  private <T extends @Nullable Object> void respondAfterProof(
      Caller caller,
      long startSequence,
      CompletableFuture<T> response,
      @Nullable T value,
      @Nullable Throwable failure) {
    if (failure instanceof AppendRejectedException
        || failure instanceof OutcomeUnknownException
        || failure instanceof BackpressureException) {
      finishRequest(caller, response, null, failure);
    } else if (!isStateIntact || isAbandoned) {
      finishRequest(caller, response, null, createAbandonedFailure());
    } else if (committedEndSequence > startSequence) {
      finishRequest(caller, response, value, failure);
    } else {
      var unused =
          startVerification()
              .whenComplete(
                  (verified, cause) ->
                      finishRequest(caller, response, value, cause == null ? failure : cause));
    }
  }

  private <T extends @Nullable Object> void finishRequest(
      Caller caller,
      CompletableFuture<T> response,
      @Nullable T value,
      @Nullable Throwable failure) {
    boolean isLastRequest;
    synchronized (this) {
      requests.removeRequest(response);
      isLastRequest = !acceptsRequests && requests.getCount() == 0;
    }
    if (failure == null) {
      response.complete(value);
    } else {
      response.completeExceptionally(caller.translateFailure(failure));
    }
    if (isLastRequest) {
      scope.execute(this::checkDrained);
    }
  }

  private CompletableFuture<Void> startVerification() {
    CompletableFuture<Void> result = new CallbackFuture<>();
    synchronized (this) {
      writerCalls.put(result, this::createAbandonedFailure);
    }
    var unused =
        writer
            .verifyOwnership()
            .whenComplete(
                (verified, failure) -> serial.execute(() -> finishVerification(result, failure)));
    return result;
  }

  private void finishVerification(CompletableFuture<Void> result, @Nullable Throwable failure) {
    Throwable cause = failure == null ? null : TaskScope.unwrapFailure(failure);
    if (cause instanceof UnavailableException) {
      result.completeExceptionally(cause);
    } else if (cause != null || scope.isClosed()) {
      result.completeExceptionally(new NotOwnerException(getName()));
    } else {
      result.complete(null);
    }
    finishWriterCall(result);
  }

  /** The stages of {@code result} read the state, so it succeeds only if the state is current. */
  private void finishAppend(
      long sequence,
      List<byte[]> payloads,
      @Nullable PuffinException failure,
      CompletableFuture<Long> result) {
    try {
      if (failure == null && !scope.isClosed() && sequence == replica.getNextSequence()) {
        isStateIntact = false;
        payloads.forEach(payload -> replica.applyRecord(replica.getNextSequence(), payload));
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
    finishWriterCall(result);
  }

  private void finishWriterCall(CompletableFuture<?> result) {
    synchronized (this) {
      writerCalls.remove(result);
    }
    checkDrained();
  }

  private void checkDrained() {
    Runnable callback = onDrained;
    synchronized (this) {
      if (callback == null || !(requests.getCount() == 0 || hasDrainTimedOut)) {
        return;
      }
      acceptsWriterCalls = false;
      if (!writerCalls.isEmpty()) {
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
      byte[] copy = payload.clone();
      return startAppend(
          this, List.of(copy), callback -> writer.appendRecord(copy, 0, copy.length, callback));
    }

    @Override
    public CompletableFuture<Long> appendBatch(List<byte[]> payloads) {
      List<byte[]> copies = payloads.stream().map(byte[]::clone).toList();
      return startAppend(this, copies, callback -> writer.appendBatch(copies, callback));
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
