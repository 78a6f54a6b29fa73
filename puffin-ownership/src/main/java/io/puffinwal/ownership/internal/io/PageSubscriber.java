package io.puffinwal.ownership.internal.io;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.LogRecord;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the pages of a stream to a handler in a {@link TaskScope}, and requests each page after
 * the previous one is handled. Thread-safe.
 */
public final class PageSubscriber implements Flow.Subscriber<List<LogRecord>> {
  private final TaskScope scope;
  private final Consumer<List<LogRecord>> onPage;
  private final Consumer<Throwable> onFailure;
  private volatile Flow.@Nullable Subscription subscription;

  public PageSubscriber(
      TaskScope parent, Consumer<List<LogRecord>> onPage, Consumer<Throwable> onFailure) {
    scope = parent.createChild();
    this.onPage = onPage;
    this.onFailure = onFailure;
  }

  /** Ends the stream. No handler call starts afterwards. */
  public void cancel() {
    scope.close();
    Flow.Subscription current = subscription;
    if (current != null) {
      current.cancel();
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    subscription = newSubscription;
    if (scope.isClosed()) {
      newSubscription.cancel();
    } else {
      newSubscription.request(1);
    }
  }

  @Override
  public void onNext(List<LogRecord> page) {
    scope.execute(
        () -> {
          onPage.accept(page);
          requireNonNull(subscription).request(1);
        });
  }

  @Override
  public void onError(Throwable failure) {
    scope.execute(() -> onFailure.accept(failure));
  }

  @Override
  public void onComplete() {}
}
