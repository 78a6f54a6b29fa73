package io.puffinwal.client.internal.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A future that all callers of a method receive, so none of them may complete it. A copy for each
 * call would stay reachable from its source until that completes.
 */
public final class SharedFuture<T> extends ClientFuture<T> {
  /** {@code source} must not fail. */
  public static <T> CompletableFuture<T> followSource(CompletableFuture<T> source) {
    SharedFuture<T> future = new SharedFuture<>();
    var unused = source.thenAccept(future::setValue);
    return future;
  }

  private void setValue(T value) {
    super.complete(value);
  }

  @Override
  public boolean complete(@Nullable T value) {
    return false;
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    return false;
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return false;
  }

  @Override
  public CompletableFuture<T> orTimeout(long timeout, TimeUnit unit) {
    return copy().orTimeout(timeout, unit);
  }

  @Override
  public CompletableFuture<T> completeOnTimeout(T value, long timeout, TimeUnit unit) {
    return copy().completeOnTimeout(value, timeout, unit);
  }
}
