package io.puffinwal.client.internal.consumer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.internal.reader.RetainedSubscriber;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One tail of a consumer, which adds its pages to the buffer from the stream's event loop. */
final class LogTail implements RetainedSubscriber {
  private final String logName;
  private final PendingPages buffer;
  private final Consumer<Throwable> onEnd;
  private volatile Flow.@Nullable Subscription subscription;
  private volatile boolean isCancelled;

  /** Written only by the stream's event loop. */
  private volatile long nextSequence;

  LogTail(String logName, long startSequence, PendingPages buffer, Consumer<Throwable> onEnd) {
    this.logName = logName;
    this.buffer = buffer;
    this.onEnd = onEnd;
    nextSequence = startSequence;
  }

  long getNextSequence() {
    return nextSequence;
  }

  void cancel() {
    isCancelled = true;
    Flow.Subscription current = subscription;
    if (current != null) {
      current.cancel();
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    subscription = newSubscription;
    if (isCancelled) {
      newSubscription.cancel();
    }
  }

  @Override
  public boolean hasSpace() {
    return buffer.hasSpace();
  }

  @Override
  public void handleBacklog() {
    buffer.addBacklog(requireNonNull(subscription));
  }

  @Override
  public void onNext(List<LogRecord> records) {
    LogPage page = new LogPage(logName, records);
    nextSequence = page.getEndSequence();
    buffer.addPage(requireNonNull(subscription), page);
  }

  @Override
  public void onError(Throwable cause) {
    buffer.removeStream(requireNonNull(subscription));
    onEnd.accept(cause);
  }

  @Override
  public void onComplete() {
    onError(new IllegalStateException("A tail completed: log=" + logName));
  }
}
