package io.puffinwal.client.internal.reader;

import io.puffinwal.client.internal.cluster.DeferredSubscriber;
import java.util.concurrent.Flow;

/**
 * How pages reach the application. Each mode has its own reserve slots, because a callback may
 * iterate while the executor's slots wait for that callback's thread.
 */
enum DeliveryMode {
  /** The event loop calls the subscriber. */
  DIRECT,
  EXECUTOR,
  ITERATOR;

  static DeliveryMode ofSubscriber(Flow.Subscriber<?> subscriber) {
    if (subscriber instanceof ReplayIterator.PageSubscriber) {
      return ITERATOR;
    }
    return subscriber instanceof DeferredSubscriber ? EXECUTOR : DIRECT;
  }
}
