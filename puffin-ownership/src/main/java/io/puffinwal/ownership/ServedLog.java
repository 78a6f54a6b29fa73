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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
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
 */
@SuppressWarnings("CollectionUndefinedEquality") // Futures are keys by identity.
final class ServedLog<S extends LogState> implements OwnedLog {
  /** Limits the pending requests, and separately the pending appends and verifications. */
  static final int MAX_PENDING_COUNT = 4096;

  private final LogWriter writer;
  private final LogReplica<S> replica;
  private final SerialExecutor serial;
  private final TaskScope scope;
  private final Runnable onApplied;

  // Confined to the serial executor.
  private boolean isStateServing;

  /** False during {@code applyRecord}, and for good if it throws. */
  private boolean isStateIntact = true;

  private @Nullable Runnable onDrained;

  /** The end of the appends that have committed in this ownership. */
  private long committedEndSequence;

  // Guarded by this. Each future maps to its failure in case a callback blocks.
  private final Map<CompletableFuture<?>, Supplier<Throwable>> requests = new LinkedHashMap<>();
  private final Map<CompletableFuture<?>, Supplier<Throwable>> writerCalls = new LinkedHashMap<>();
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
  public CompletableFuture<Long> appendRecord(byte[] payload) {
    byte[] copy = payload.clone();
    return startAppend(
        List.of(copy), callback -> writer.appendRecord(copy, 0, copy.length, callback));
  }

  @Override
  public CompletableFuture<Long> appendBatch(List<byte[]> payloads) {
    List<byte[]> copies = payloads.stream().map(byte[]::clone).toList();
    return startAppend(copies, callback -> writer.appendBatch(copies, callback));
  }

  /** {@code append} passes {@code payloads} to the writer, and returns the first sequence. */
  private CompletableFuture<Long> startAppend(
      List<byte[]> payloads, ToLongFunction<AppendCallback> append) {
    CompletableFuture<Long> result = new CallbackFuture<>();
    synchronized (this) {
      try {
        if (!acceptsWriterCalls) {
          throw new AppendRejectedException(
              new ClosedException("The ownership has ended: log=" + getName()));
        }
        checkPendingCount(writerCalls);
        long sequence =
            append.applyAsLong(
                (appended, failure) ->
                    serial.execute(() -> finishAppend(appended, payloads, failure, result)));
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
      checkPendingCount(requests);
      requests.put(response, this::createAbandonedFailure);
    }
    serial.execute(() -> runRequest(handler, response));
    return response;
  }

  void startState() {
    isStateServing = true;
    replica.getState().startServing(this);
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
   * Refuses new requests, starts the accepted ones, and then refuses new appends. Runs {@code
   * callback} on the serial executor once no append or verification is pending.
   */
  void drain(Runnable callback) {
    synchronized (this) {
      acceptsRequests = false;
    }
    scope.execute(
        () -> {
          synchronized (this) {
            acceptsWriterCalls = false;
          }
          onDrained = callback;
          checkDrained();
        });
  }

  /** Fails the pending calls, because the tasks that would complete them are blocked. */
  void abandonCalls() {
    Map<CompletableFuture<?>, Supplier<Throwable>> abandoned = new LinkedHashMap<>();
    synchronized (this) {
      acceptsWriterCalls = false;
      abandoned.putAll(requests);
      abandoned.putAll(writerCalls);
    }
    abandoned.forEach((future, failure) -> future.completeExceptionally(failure.get()));
  }

  private <T extends @Nullable Object> void runRequest(
      RequestHandler<S, T> handler, CompletableFuture<T> response) {
    if (scope.isClosed() || !isStateServing) {
      finishRequest(response, null, new NotOwnerException(getName()));
      return;
    }
    long startSequence;
    synchronized (this) {
      startSequence = acceptedEndSequence;
    }
    CompletionStage<T> result;
    try {
      result = handler.handleRequest(replica.getState(), this).thenApply(value -> value);
    } catch (RuntimeException | AssertionError e) {
      result = CompletableFuture.failedFuture(e);
    } catch (Error e) {
      finishRequest(response, null, e);
      throw e;
    }
    result.whenComplete(
        (value, failure) -> {
          Throwable cause = failure == null ? null : TaskScope.unwrapFailure(failure);
          Runnable respond = () -> respondAfterProof(startSequence, response, value, cause);
          if (serial.isCurrent()) {
            respond.run();
          } else {
            serial.execute(respond);
          }
        });
  }

  /** An exception of the handler is a response too, and may rest on an outdated state. */
  private <T extends @Nullable Object> void respondAfterProof(
      long startSequence,
      CompletableFuture<T> response,
      @Nullable T value,
      @Nullable Throwable failure) {
    if (failure instanceof AppendRejectedException
        || failure instanceof OutcomeUnknownException
        || failure instanceof BackpressureException) {
      finishRequest(response, null, failure);
    } else if (!isStateIntact) {
      finishRequest(response, null, createAbandonedFailure());
    } else if (committedEndSequence > startSequence) {
      finishRequest(response, value, failure);
    } else {
      var unused =
          startVerification()
              .whenComplete(
                  (verified, cause) ->
                      finishRequest(response, value, cause == null ? failure : cause));
    }
  }

  private <T extends @Nullable Object> void finishRequest(
      CompletableFuture<T> response, @Nullable T value, @Nullable Throwable failure) {
    synchronized (this) {
      requests.remove(response);
    }
    if (failure == null) {
      response.complete(value);
    } else {
      response.completeExceptionally(failure);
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
      if (callback == null || !writerCalls.isEmpty()) {
        return;
      }
    }
    onDrained = null;
    callback.run();
  }

  private void checkPendingCount(Map<CompletableFuture<?>, Supplier<Throwable>> calls) {
    if (calls.size() >= MAX_PENDING_COUNT) {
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
}
