package io.puffinwal.gateway;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The response side of a streaming call, and the queue of its tasks. Tasks run one at a time and in
 * order, so a call's state needs no lock. Only {@link #executeTask} is thread-safe.
 */
abstract class StreamingCall<ResponseT> {
  /** A response takes no further element once it has this size, so it stays below 4 MiB. */
  static final int TARGET_RESPONSE_BYTES = 1 << 20;

  final ServerCallStreamObserver<ResponseT> responses;

  private final Executor tasks;
  private boolean hasEnded;

  StreamingCall(StreamObserver<ResponseT> observer, Executor executor) {
    responses = (ServerCallStreamObserver<ResponseT>) observer;
    tasks = MoreExecutors.newSequentialExecutor(executor);
    responses.setOnReadyHandler(() -> executeTask(this::advanceUnlessEnded));
    responses.setOnCancelHandler(() -> executeTask(this::markEnded));
  }

  /** Sends what the transport has room for, and asks for further input if nothing is waiting. */
  abstract void advanceCall();

  /** Runs once, when the call has ended for any reason. */
  abstract void releaseResources();

  /** Queues {@code task}, which runs even after the call's end. An exception fails the call. */
  final void executeTask(Runnable task) {
    tasks.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            failCall(e);
          }
        });
  }

  /** Starts {@code operation}, and passes its result or failure to {@code handler} in a task. */
  final <T> void runOperation(
      Supplier<CompletableFuture<T>> operation, BiConsumer<T, @Nullable Throwable> handler) {
    var _ =
        Failures.startOperation(operation)
            .whenComplete((result, failure) -> executeTask(() -> handler.accept(result, failure)));
  }

  final boolean hasEnded() {
    return hasEnded;
  }

  final void advanceUnlessEnded() {
    if (!hasEnded) {
      advanceCall();
    }
  }

  final void completeCall() {
    if (!hasEnded) {
      markEnded();
      responses.onCompleted();
    }
  }

  final void failCall(Throwable cause) {
    if (!hasEnded) {
      markEnded();
      responses.onError(Failures.encodeStatus(cause));
    }
  }

  private void markEnded() {
    if (!hasEnded) {
      hasEnded = true;
      releaseResources();
    }
  }
}
