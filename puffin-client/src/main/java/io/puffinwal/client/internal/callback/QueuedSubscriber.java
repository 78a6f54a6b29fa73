package io.puffinwal.client.internal.callback;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.cluster.DeferredSubscriber;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;

/**
 * Passes a stream's signals through a {@link CallbackQueue}. It requests one page at a time, so
 * unbounded demand does not fill that queue. Thread-safe.
 */
final class QueuedSubscriber<T> implements DeferredSubscriber<T>, Flow.Subscription {
  private final CallbackQueue queue;
  private final Flow.Subscriber<? super T> subscriber;
  private volatile Flow.@Nullable Subscription upstream;
  private volatile boolean isEnded;

  // Used only by the queue's callbacks.
  private long demand;

  QueuedSubscriber(CallbackQueue queue, Flow.Subscriber<? super T> subscriber) {
    this.queue = queue;
    this.subscriber = requireNonNull(subscriber);
  }

  @Override
  public Flow.Subscriber<? super T> getTarget() {
    return subscriber;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    upstream = subscription;
    queueSignal(() -> subscriber.onSubscribe(this));
  }

  @Override
  public void queuePage(T page, Runnable onDequeued) {
    queue.addCallback(onDequeued);
    onNext(page);
  }

  @Override
  public void requestTurn(CompletableFuture<?> turnEnd, Runnable onTurn) {
    queue.requestTurn(turnEnd, onTurn);
  }

  @Override
  public void holdThread(Runnable onThreadHeld) {
    queue.holdThread(onThreadHeld);
  }

  @Override
  public void onNext(T page) {
    queueSignal(
        () -> {
          subscriber.onNext(page);
          // Only now, so that a blocked subscriber holds no reserve slot that other streams need.
          if (--demand > 0) {
            requireNonNull(upstream).request(1);
          }
        });
  }

  @Override
  public void onError(Throwable cause) {
    queueEnd(() -> subscriber.onError(cause));
  }

  @Override
  public void onComplete() {
    queueEnd(subscriber::onComplete);
  }

  @Override
  public void request(long count) {
    queueSignal(
        () -> {
          if (demand == 0 || count < 1) {
            // The stream reports an invalid count.
            requireNonNull(upstream).request(Math.min(count, 1));
          }
          demand += Math.min(Math.max(count, 0), Long.MAX_VALUE - demand);
        });
  }

  @Override
  public void cancel() {
    isEnded = true;
    requireNonNull(upstream).cancel();
  }

  private void queueEnd(Runnable signal) {
    queue.addCallback(
        () -> {
          if (!isEnded) {
            isEnded = true;
            signal.run();
          }
        });
  }

  /** A subscriber that throws receives its own exception in {@code onError}. */
  private void queueSignal(Runnable signal) {
    queue.addCallback(
        () -> {
          try {
            if (!isEnded) {
              signal.run();
            }
          } catch (Throwable thrown) {
            ApplicationCalls.logThrowable(
                "Subscriber threw an exception: class={}", subscriber.getClass(), thrown);
            cancel();
            subscriber.onError(thrown);
          }
        });
  }
}
