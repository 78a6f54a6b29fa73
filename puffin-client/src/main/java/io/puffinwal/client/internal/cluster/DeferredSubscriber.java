package io.puffinwal.client.internal.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/** A subscriber that queues its pages, so that they still count as read-ahead after delivery. */
public interface DeferredSubscriber<T> extends Flow.Subscriber<T> {
  /** Returns the subscriber that receives the queued pages. */
  default Flow.Subscriber<? super T> getTarget() {
    return this;
  }

  /**
   * Like {@link #onNext}. Runs {@code onDequeued}, on any thread, when the page leaves the queue.
   */
  void queuePage(T page, Runnable onDequeued);

  /**
   * Runs {@code onTurn}, on any thread, once all earlier turns of this subscriber's queue have
   * ended and no earlier callback blocks that queue. The turn lasts until {@code turnEnd}
   * completes.
   */
  void requestTurn(CompletableFuture<?> turnEnd, Runnable onTurn);

  /**
   * Runs {@code onThreadHeld}, on any thread, once the queue has a thread of the executor. The
   * queue keeps that thread until the pages that are queued now have left it. Requires a turn.
   */
  void holdThread(Runnable onThreadHeld);
}
