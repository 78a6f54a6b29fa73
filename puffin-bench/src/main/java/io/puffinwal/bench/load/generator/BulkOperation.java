package io.puffinwal.bench.load.generator;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Applies an asynchronous operation to many logs with bounded concurrency. */
record BulkOperation(int concurrency, Duration timeout) {
  /**
   * Returns when every item has succeeded or has been passed to {@code failureHandler}. After one
   * operation has exceeded {@code timeout}, the items not yet started fail too, so that an
   * unreachable service costs one timeout and not one per log.
   */
  <T> void applyToAll(
      List<T> items,
      Function<T, CompletableFuture<?>> operation,
      BiConsumer<T, Throwable> failureHandler)
      throws InterruptedException {
    var permits = new Semaphore(concurrency);
    var timedOut = new AtomicBoolean();
    for (T item : items) {
      permits.acquire();
      CompletableFuture<?> result =
          timedOut.get()
              ? CompletableFuture.failedFuture(
                  new TimeoutException("an earlier operation timed out"))
              : operation.apply(item).copy();
      var _ =
          result
              .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
              .whenComplete(
                  (_, failure) -> {
                    if (failure instanceof TimeoutException) {
                      timedOut.set(true);
                    }
                    if (failure != null) {
                      failureHandler.accept(item, failure);
                    }
                    permits.release();
                  });
    }
    permits.acquire(concurrency);
  }
}
