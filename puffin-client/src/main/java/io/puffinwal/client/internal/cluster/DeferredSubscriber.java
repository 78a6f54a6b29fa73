package io.puffinwal.client.internal.cluster;

import java.util.concurrent.Flow;

/** A subscriber that queues its pages, so that they still count as read-ahead after delivery. */
public interface DeferredSubscriber<T> extends Flow.Subscriber<T> {
  /**
   * Like {@link #onNext}. Runs {@code onDequeued}, on any thread, when the page leaves the queue.
   */
  void queuePage(T page, Runnable onDequeued);
}
