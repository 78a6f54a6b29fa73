package io.puffinwal.client.internal.callback;

import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A consumer whose results pass through one {@link CallbackQueue}. Thread-safe. */
final class QueuedConsumer implements LogConsumer {
  private final LogConsumer consumer;
  private final CallbackQueue queue;

  // The latest poll, before and after the queue. Guarded by this.
  private CompletableFuture<List<LogPage>> source = CompletableFuture.completedFuture(List.of());
  private CompletableFuture<List<LogPage>> result = source;

  QueuedConsumer(LogConsumer consumer, CallbackQueue queue) {
    this.consumer = consumer;
    this.queue = queue;
  }

  @Override
  public ConsumerInfo getInfo() {
    return consumer.getInfo();
  }

  @Override
  public synchronized CompletableFuture<List<LogPage>> pollPages(Duration maxWait) {
    if (!result.isDone()) {
      return queue.wrapFuture(
          CompletableFuture.failedFuture(
              new IllegalStateException(
                  "An earlier pollPages call is pending: consumer=" + getInfo().name())));
    }
    source.complete(List.of());
    if (!hasUndeliveredPages()) {
      source = consumer.pollPages(maxWait);
    }
    result = queue.wrapFuture(source);
    return result;
  }

  @Override
  public CompletableFuture<Void> commitPages(List<LogPage> pages) {
    return queue.wrapFuture(consumer.commitPages(pages));
  }

  @Override
  public void close() {
    consumer.close();
  }

  /** Returns true if the application ended the latest poll while its pages were in the queue. */
  private boolean hasUndeliveredPages() {
    return !source.isCompletedExceptionally()
        && !source.join().isEmpty()
        && (result.isCompletedExceptionally() || !source.join().equals(result.join()));
  }
}
