package io.puffinwal.cli.log;

import io.puffinwal.client.LogRecord;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** Hands a record stream to one consumer thread, which may block, with bounded prefetch. */
public final class BlockingRecordStream implements AutoCloseable {
  private static final int PREFETCH_BATCH_COUNT = 4;

  /** Each signal returns a batch, returns the empty list at the end, or throws the failure. */
  private final BlockingQueue<Supplier<List<LogRecord>>> signals = new LinkedBlockingQueue<>();

  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();

  /** Subscribes to {@code publisher}. */
  public BlockingRecordStream(Flow.Publisher<List<LogRecord>> publisher) {
    publisher.subscribe(new QueueingSubscriber());
  }

  /** Returns the next records, or an empty list at the end. Throws the stream's failure. */
  public List<LogRecord> takeRecords() throws InterruptedException {
    List<LogRecord> records = signals.take().get();
    subscription.join().request(1);
    return records;
  }

  @Override
  public void close() {
    subscription.join().cancel();
  }

  private final class QueueingSubscriber implements Flow.Subscriber<List<LogRecord>> {
    @Override
    public void onSubscribe(Flow.Subscription newSubscription) {
      subscription.complete(newSubscription);
      newSubscription.request(PREFETCH_BATCH_COUNT);
    }

    @Override
    public void onNext(List<LogRecord> records) {
      signals.add(() -> records);
    }

    @Override
    public void onError(Throwable failure) {
      signals.add(
          () -> {
            throw failure instanceof RuntimeException e ? e : new IllegalStateException(failure);
          });
    }

    @Override
    public void onComplete() {
      signals.add(List::of);
    }
  }
}
