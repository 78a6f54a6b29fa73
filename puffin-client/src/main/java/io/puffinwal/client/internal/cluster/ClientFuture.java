package io.puffinwal.client.internal.cluster;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The class of every future that the client returns, and of their dependent stages. Waiting on an
 * I/O thread or in a queued callback throws instead of deadlocking. Completing on an I/O thread
 * never throws. The client stores no state in a returned future, so the application may complete or
 * cancel it, unless it is a {@link SharedFuture}.
 */
public class ClientFuture<T> extends CompletableFuture<T> {
  @Override
  public final <U> CompletableFuture<U> newIncompleteFuture() {
    return new ClientFuture<>();
  }

  @Override
  public final T join() {
    checkMayBlock();
    return super.join();
  }

  @Override
  public final T get() throws InterruptedException, ExecutionException {
    checkMayBlock();
    return super.get();
  }

  @Override
  public final T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkMayBlock();
    return super.get(timeout, unit);
  }

  /**
   * Like {@code get}, but allowed in a queued callback. Only for a future that an I/O thread
   * completes directly, and a caller on another thread.
   */
  public final T waitForIoThread(long timeoutNanos)
      throws InterruptedException, ExecutionException, TimeoutException {
    return super.get(timeoutNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public boolean complete(@Nullable T value) {
    return setResult(value, null);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    return setResult(null, requireNonNull(failure));
  }

  /**
   * The superclass throws if it cannot allocate a result or wrap the exception of a stage. A
   * repeated call runs the remaining stages.
   */
  private boolean setResult(@Nullable T value, @Nullable Throwable failure) {
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        return (failure == null ? super.complete(value) : super.completeExceptionally(failure))
            || isRetry;
      } catch (Throwable thrown) {
        if (!ApplicationCalls.isIoThread()) {
          throw thrown;
        } else if (thrown instanceof OutOfMemoryError) {
          HeapBackoff.delayRetry();
        } else {
          ApplicationCalls.logThrowable("A stage threw an exception: future={}", this, thrown);
        }
      } finally {
        ApplicationCalls.clearInterrupt();
      }
    }
  }

  private void checkMayBlock() {
    if (!isDone() && (ApplicationCalls.isIoThread() || ApplicationCalls.isInQueuedCallback())) {
      throw new IllegalStateException(
          ("Waiting for an incomplete future on an I/O thread or in a callback would deadlock the client: thread=%s."
                  + " The operation continues. Use thenCompose, or wait on another thread.")
              .formatted(Thread.currentThread().getName()));
    }
  }
}
