package io.puffinwal.gateway;

import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.puffinwal.client.ClosedException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The event loop and the memory of one call of any service. A call runs only on the event loop of
 * its connection, so its state needs no lock. Only the methods that queue a task are thread-safe.
 */
final class CallTracker extends ServerStreamTracer {
  static final int MAX_REQUEST_BYTES = 4 << 20;

  /** HTTP/2's window: the input that the transport buffers for a call that requests none. */
  static final int RECEIVE_WINDOW_BYTES = 1 << 20;

  private static final Context.Key<CallTracker> KEY = Context.key("puffin-call-tracker");

  /** The gRPC side of a call. */
  interface Transport {
    /** Returns true if nearly all responses have left the gateway. */
    boolean isReady();

    boolean isRequestingInput();

    /** Sends the status of {@code cause}, and cancels the call's handler. */
    void failCall(Throwable cause);
  }

  /** The service's side of a streaming call. */
  interface Handler {
    /** Returns the memory of the call outside the transport. */
    long getHeldBytes();

    /** Releases some of that memory, or returns false if only the call's end can do that. */
    boolean reduceMemory(Throwable cause);

    /** Ends the call as soon as that makes no outcome unknown. */
    void drainCall(Throwable cause);
  }

  private final CallerConnection connection = CallerConnection.getReadingConnection();
  private final MemoryBudget memory;
  private final MemoryBudget.Account account;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private Context.@Nullable CancellableContext context;
  private @Nullable Transport transport;
  private @Nullable Handler handler;
  private long partialRequestBytes;
  private long unsentBytes;
  private long chargedBytes;
  private int pendingOperationCount;
  private boolean isStreamClosed;

  CallTracker(MemoryBudget memory) {
    this.memory = memory;
    account = memory.new Account(connection, () -> executeTask(this::handleEviction));
  }

  static CallTracker getCurrentTracker() {
    return Objects.requireNonNull(KEY.get());
  }

  CallerConnection getConnection() {
    return connection;
  }

  void setTransport(Transport newTransport) {
    transport = newTransport;
  }

  void setHandler(Handler newHandler) {
    handler = newHandler;
  }

  /** Completes when the stream has closed and the call's operations have ended. */
  CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Queues {@code task}, which runs even after the call's end. An exception fails the call. */
  void executeTask(Runnable task) {
    connection.executeTask(() -> runTask(task));
  }

  /**
   * Like {@link #executeTask}, for a task that may send a page. A burst of them would otherwise all
   * run before the first eviction has released anything.
   */
  void executePacedTask(Runnable task) {
    connection.executeTask(() -> connection.executePacedTask(() -> runTask(task)));
  }

  /** Starts {@code operation}, and passes its result or failure to {@code onEnd} in a task. */
  <T> void runOperation(
      Supplier<CompletableFuture<T>> operation, BiConsumer<T, @Nullable Throwable> onEnd) {
    pendingOperationCount++;
    var _ =
        Failures.startOperation(operation)
            .whenComplete(
                (result, failure) ->
                    executeTask(
                        () -> {
                          pendingOperationCount--;
                          onEnd.accept(result, failure);
                        }));
  }

  /**
   * Like {@link #runOperation}, for an operation that no epoch fences, such as an open. The request
   * may have waited in the socket during a pause of the gateway, and would then undo what the
   * caller has done elsewhere since it gave the call up. So it starts only if the call is still
   * running after a round trip to the caller.
   */
  <T> void runIfStillRequested(
      Supplier<CompletableFuture<T>> operation, BiConsumer<T, @Nullable Throwable> onEnd) {
    pendingOperationCount++;
    Runnable start =
        () -> {
          pendingOperationCount--;
          boolean hasEnded = !connection.isOpen() || Objects.requireNonNull(context).isCancelled();
          runOperation(
              hasEnded
                  ? () -> CompletableFuture.failedFuture(new ClosedException("The call has ended"))
                  : operation,
              onEnd);
        };
    connection.runAfterRoundTrip(() -> executeTask(start));
  }

  /** Lets a running operation finish, and ends any other call as soon as possible. */
  void drainCall(Throwable cause) {
    if (handler != null) {
      handler.drainCall(cause);
    } else if (pendingOperationCount == 0) {
      failCall(cause);
    }
  }

  void failCall(Throwable cause) {
    if (transport != null) {
      transport.failCall(cause);
    }
  }

  /** Follows every change of the call's state. */
  void updateAccount() {
    long byteCount = isStreamClosed ? 0 : computeTransportBytes() + getHandlerBytes();
    if (byteCount != chargedBytes) {
      chargedBytes = byteCount;
      account.setChargedBytes(byteCount);
    }
    if (isStreamClosed && pendingOperationCount == 0) {
      termination.complete(null);
    }
  }

  @Override
  public Context filterContext(Context parent) {
    context = parent.withValue(KEY, this).withCancellation();
    return context;
  }

  /** gRPC's own limit would reset the stream without a status. */
  @Override
  public void inboundWireSize(long byteCount) {
    partialRequestBytes += byteCount;
    if (partialRequestBytes > MAX_REQUEST_BYTES) {
      failCall(
          new IllegalArgumentException(
              "The request is too large: requestBytes=%d or more, limit=%d"
                  .formatted(partialRequestBytes, MAX_REQUEST_BYTES)));
    }
    updateAccount();
  }

  @Override
  public void inboundMessageRead(int sequenceNumber, long wireBytes, long uncompressedBytes) {
    partialRequestBytes = 0;
  }

  @Override
  public void outboundWireSize(long byteCount) {
    unsentBytes += byteCount;
  }

  /** The task follows those that cancel the call's handler, which may start operations. */
  @Override
  public void streamClosed(Status status) {
    executeTask(() -> executeTask(() -> isStreamClosed = true));
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      failCall(e);
    }
    updateAccount();
  }

  private long computeTransportBytes() {
    if (transport == null) {
      return 0;
    }
    if (transport.isReady()) {
      unsentBytes = 0;
    }
    return unsentBytes
        + partialRequestBytes
        + (transport.isRequestingInput() ? 0 : RECEIVE_WINDOW_BYTES);
  }

  private long getHandlerBytes() {
    return handler == null ? 0 : handler.getHeldBytes();
  }

  private void handleEviction() {
    Throwable cause = memory.createFailure();
    if (chargedBytes == 0
        || (handler != null
            && handler.getHeldBytes() > computeTransportBytes()
            && handler.reduceMemory(cause))) {
      account.finishEviction();
      chargedBytes = 0;
    } else {
      abortCall(cause);
    }
  }

  /** A status waits behind the unsent responses, so only a written reset releases those. */
  private void abortCall(Throwable cause) {
    long byteCount = chargedBytes;
    failCall(cause);
    if (!memory.addResettingBytes(byteCount) && connection.isSocketFull()) {
      connection.closeSocket();
    }
    // Each task follows the write that gRPC has queued before it: the status, then the reset.
    executeTask(
        () -> {
          // gRPC resets the stream of a call that has timed out.
          Objects.requireNonNull(context).cancel(new TimeoutException(cause.getMessage()));
          executeTask(() -> connection.runAfterWrites(() -> memory.addResettingBytes(-byteCount)));
        });
  }
}
