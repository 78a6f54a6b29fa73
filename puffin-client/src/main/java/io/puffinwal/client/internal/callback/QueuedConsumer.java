package io.puffinwal.client.internal.callback;

import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.internal.cluster.DeferredPolls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A consumer whose results pass through one {@link CallbackQueue}. Thread-safe. */
final class QueuedConsumer implements LogConsumer {
  private final LogConsumer consumer;
  private final CallbackQueue queue;

  QueuedConsumer(LogConsumer consumer, CallbackQueue queue) {
    this.consumer = consumer;
    this.queue = queue;
    ((DeferredPolls) consumer).setPollExecutor(queue::addCallback);
  }

  @Override
  public ConsumerInfo getInfo() {
    return consumer.getInfo();
  }

  @Override
  public CompletableFuture<List<LogPage>> pollPages(Duration maxWait, long maxBytes) {
    return consumer.pollPages(maxWait, maxBytes);
  }

  @Override
  public CompletableFuture<Void> commitPages(List<LogPage> pages) {
    return queue.wrapFuture(consumer.commitPages(pages));
  }

  @Override
  public void close() {
    consumer.close();
  }
}
