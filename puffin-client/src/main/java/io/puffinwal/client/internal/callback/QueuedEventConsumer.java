package io.puffinwal.client.internal.callback;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.internal.cluster.DeferredPolls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An event consumer whose results pass through one {@link CallbackQueue}. Thread-safe. */
final class QueuedEventConsumer implements EventConsumer {
  private final EventConsumer consumer;
  private final CallbackQueue queue;

  QueuedEventConsumer(EventConsumer consumer, CallbackQueue queue) {
    this.consumer = consumer;
    this.queue = queue;
    ((DeferredPolls) consumer).setPollExecutor(queue::addCallback);
  }

  @Override
  public ConsumerInfo getInfo() {
    return consumer.getInfo();
  }

  @Override
  public void assignSlot(int slot, long token) {
    consumer.assignSlot(slot, token);
  }

  @Override
  public void revokeSlot(int slot) {
    consumer.revokeSlot(slot);
  }

  @Override
  public CompletableFuture<List<ConsumerEvent>> pollEvents(Duration maxWait, long maxBytes) {
    return consumer.pollEvents(maxWait, maxBytes);
  }

  @Override
  public CompletableFuture<Void> commitEvents(List<? extends ConsumerEvent> events) {
    return queue.wrapFuture(consumer.commitEvents(events));
  }

  @Override
  public void close() {
    consumer.close();
  }
}
