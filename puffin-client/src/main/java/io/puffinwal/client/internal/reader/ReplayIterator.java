package io.puffinwal.client.internal.reader;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.RecordIterator;
import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.cluster.DeferredSubscriber;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Flow;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over a replay. It requests a page only when it needs one, and keeps its charge until the
 * application has taken the last record. Only {@link #close} is thread-safe.
 */
public final class ReplayIterator implements RecordIterator {
  private final String logName;
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();

  /** Has one permit for each page, for the end of the stream and for each call of close. */
  private final Semaphore signals = new Semaphore(0);

  private volatile @Nullable List<LogRecord> receivedPage;

  /** Completes when the iterating thread has received the requested page. */
  private volatile CompletableFuture<Void> pageReceipt = new CompletableFuture<>();

  /** Completes when the application has taken the last record of that page. */
  private volatile CompletableFuture<Void> pageEnd = new CompletableFuture<>();

  private volatile @Nullable Throwable failure;
  private volatile @Nullable ClosedException closeCause;
  private Iterator<LogRecord> records = Collections.emptyIterator();
  private boolean isEnded;

  private ReplayIterator(String logName) {
    this.logName = logName;
  }

  /** Subscribes to {@code replay}. */
  public static RecordIterator startReplay(String logName, Flow.Publisher<List<LogRecord>> replay) {
    ReplayIterator iterator = new ReplayIterator(logName);
    replay.subscribe(iterator.new PageSubscriber());
    return iterator;
  }

  @Override
  public boolean hasNext() {
    if (closeCause == null && !isEnded && !records.hasNext()) {
      waitForPage();
    }
    if (closeCause != null) {
      throw closeCause;
    }
    if (isEnded && failure != null) {
      throw failure instanceof RuntimeException cause ? cause : new CompletionException(failure);
    }
    return !isEnded;
  }

  @Override
  public LogRecord next() {
    if (!hasNext()) {
      throw new NoSuchElementException("Replay has no further record: log=" + logName);
    }
    LogRecord record = records.next();
    if (!records.hasNext()) {
      records = Collections.emptyIterator();
      pageEnd.complete(null);
    }
    return record;
  }

  @Override
  public void close() {
    cancelReplay("Iterator is closed: log=" + logName + ".");
  }

  private void cancelReplay(String message) {
    closeCause = new ClosedException(message);
    var unused = subscription.thenAccept(Flow.Subscription::cancel);
    pageEnd.complete(null);
    signals.release();
  }

  private void waitForPage() {
    ApplicationCalls.checkNotIoThread("RecordIterator.hasNext", "replayRecords");
    pageReceipt = new CompletableFuture<>();
    pageEnd = new CompletableFuture<>();
    var unused = subscription.thenAccept(stream -> stream.request(1));
    try {
      signals.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      cancelReplay("Iterator is closed because its thread was interrupted: log=" + logName + ".");
    }
    List<LogRecord> page = receivedPage;
    receivedPage = null;
    isEnded = page == null;
    records = page == null ? Collections.emptyIterator() : page.iterator();
    pageReceipt.complete(null);
  }

  final class PageSubscriber implements DeferredSubscriber<List<LogRecord>> {
    @Override
    public void queuePage(List<LogRecord> page, Runnable onDequeued) {
      var unused = pageEnd.thenRun(onDequeued);
      onNext(page);
      if (closeCause != null) {
        // The close may have completed an earlier pageEnd.
        pageEnd.complete(null);
      }
    }

    /** An iterator has demand only while its thread waits. */
    @Override
    public void requestTurn(CompletableFuture<?> turnEnd, Runnable onTurn) {
      onTurn.run();
    }

    /** If the thread has taken the whole page by now, the page's charge has released the slot. */
    @Override
    public void holdThread(Runnable onThreadHeld) {
      var unused = pageReceipt.thenRun(onThreadHeld);
    }

    @Override
    public void onSubscribe(Flow.Subscription stream) {
      subscription.complete(stream);
    }

    @Override
    public void onNext(List<LogRecord> page) {
      receivedPage = page;
      signals.release();
    }

    @Override
    public void onError(Throwable cause) {
      failure = cause;
      signals.release();
    }

    @Override
    public void onComplete() {
      signals.release();
    }
  }
}
