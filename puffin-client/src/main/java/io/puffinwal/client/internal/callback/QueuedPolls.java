package io.puffinwal.client.internal.callback;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The polls of one consumer, whose results pass through a {@link CallbackQueue}. Thread-safe. */
final class QueuedPolls<E> {
  private final String consumerName;
  private final Function<Duration, CompletableFuture<List<E>>> pollSource;
  private final CallbackQueue queue;

  // The latest poll, before and after the queue. Guarded by this.
  private CompletableFuture<List<E>> source = CompletableFuture.completedFuture(List.of());
  private CompletableFuture<List<E>> result = source;

  QueuedPolls(
      String consumerName,
      Function<Duration, CompletableFuture<List<E>>> pollSource,
      CallbackQueue queue) {
    this.consumerName = consumerName;
    this.pollSource = pollSource;
    this.queue = queue;
  }

  synchronized CompletableFuture<List<E>> startPoll(Duration maxWait) {
    if (!result.isDone()) {
      return queue.wrapFuture(
          CompletableFuture.failedFuture(
              new IllegalStateException("An earlier poll is pending: consumer=" + consumerName)));
    }
    source.complete(List.of());
    if (!hasUndeliveredResult()) {
      source = pollSource.apply(maxWait);
    }
    result = queue.wrapFuture(source);
    return result;
  }

  /** Returns true if the application ended the latest poll while its result was in the queue. */
  private boolean hasUndeliveredResult() {
    return !source.isCompletedExceptionally()
        && !source.join().isEmpty()
        && (result.isCompletedExceptionally() || !source.join().equals(result.join()));
  }
}
