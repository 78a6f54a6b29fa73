package io.puffinwal.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/** Runs an action in {@code onSubscribe}, and records how its stream ends. */
final class EndRecordingSubscriber implements Flow.Subscriber<List<LogRecord>> {
  /** Completes with the argument of {@code onError}, or with null after {@code onComplete}. */
  final CompletableFuture<Throwable> end = new CompletableFuture<>();

  private final Runnable action;

  EndRecordingSubscriber(Runnable action) {
    this.action = action;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    action.run();
  }

  @Override
  public void onNext(List<LogRecord> page) {}

  @Override
  public void onError(Throwable cause) {
    end.complete(cause);
  }

  @Override
  public void onComplete() {
    end.complete(null);
  }
}
