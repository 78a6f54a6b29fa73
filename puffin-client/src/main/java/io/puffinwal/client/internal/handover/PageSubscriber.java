package io.puffinwal.client.internal.handover;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.internal.cluster.ClientFuture;
import io.puffinwal.client.internal.reader.LossCheckingSubscriber;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a stream's pages to a handler until any thread stops it. It holds no lock during a handler
 * call, so stopping never blocks. Thread-safe.
 */
final class PageSubscriber implements Flow.Subscriber<List<LogRecord>>, LossCheckingSubscriber {
  private final Consumer<List<LogRecord>> pageHandler;
  private final CompletableFuture<Void> end = new ClientFuture<>();
  private volatile Consumer<MetadataEntry> lossCheck = entry -> {};

  // Guarded by this.
  private boolean isStopped;
  private boolean isDelivering;
  private @Nullable Throwable failure;

  PageSubscriber(Consumer<List<LogRecord>> pageHandler) {
    this.pageHandler = pageHandler;
  }

  /** Returns a future that completes after the last handler call, or has the first failure. */
  CompletableFuture<Void> getEnd() {
    return end;
  }

  synchronized boolean isStopped() {
    return isStopped;
  }

  /** Drops all further pages. A null {@code cause} is no failure. */
  void stopDelivery(@Nullable Throwable cause) {
    Throwable firstFailure;
    synchronized (this) {
      isStopped = true;
      failure = failure == null ? cause : failure;
      firstFailure = failure;
      if (isDelivering) {
        return;
      }
    }
    if (firstFailure == null) {
      end.complete(null);
    } else {
      end.completeExceptionally(firstFailure);
    }
  }

  /** Throws if {@code entry} proves the loss of a record before the stream's position. */
  void checkLoss(MetadataEntry entry) {
    lossCheck.accept(entry);
  }

  @Override
  public void setLossCheck(Consumer<MetadataEntry> newLossCheck) {
    lossCheck = newLossCheck;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    var unused = end.whenComplete((result, cause) -> subscription.cancel());
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(List<LogRecord> page) {
    synchronized (this) {
      if (isStopped) {
        return;
      }
      isDelivering = true;
    }
    try {
      pageHandler.accept(page);
    } catch (Throwable thrown) {
      stopDelivery(thrown);
    }
    synchronized (this) {
      isDelivering = false;
    }
    if (isStopped()) {
      stopDelivery(null);
    }
  }

  @Override
  public void onError(Throwable cause) {
    stopDelivery(cause);
  }

  @Override
  public void onComplete() {
    stopDelivery(null);
  }
}
