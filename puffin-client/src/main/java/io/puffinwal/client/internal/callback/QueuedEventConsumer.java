package io.puffinwal.client.internal.callback;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.EventConsumer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An event consumer whose results pass through one {@link CallbackQueue}. Thread-safe. */
final class QueuedEventConsumer implements EventConsumer {
  private final EventConsumer consumer;
  private final CallbackQueue queue;
  private final QueuedPolls<ConsumerEvent> polls;

  QueuedEventConsumer(EventConsumer consumer, CallbackQueue queue) {
    this.consumer = consumer;
    this.queue = queue;
    polls = new QueuedPolls<>(consumer.getInfo().name(), consumer::pollEvents, queue);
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
  public CompletableFuture<List<ConsumerEvent>> pollEvents(Duration maxWait) {
    return polls.startPoll(maxWait);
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
