package io.puffinwal.backup.upload;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.SlotProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Buffers the events of one assignment, and uploads them on its own thread: at each progress event,
 * or earlier if they are large or old. Thread-safe.
 */
public final class ShardWorker {
  /** Is called on the worker's thread. */
  public interface Listener {
    void handleUpload(ShardUploader.Upload upload, long payloadBytes);

    /** The worker tries again. */
    void handleStoreFailure(IOException failure);

    /** The worker has stopped by itself. */
    void handleTermination(Throwable cause);
  }

  private static final int MAX_UPLOAD_BYTES = 48 << 20;

  /** The heap of an event or a record, besides the payload. */
  private static final int OVERHEAD_BYTES = 100;

  /** A commit needs a listing, which costs as much as an upload. A log's deletion waits for it. */
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(1500);

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);

  private record BufferedEvent(ConsumerEvent event, int sizeBytes) {}

  private final ShardUploader uploader;
  private final Semaphore freeBytes;
  private final long maxDelayNanos;
  private final Listener listener;
  private final Thread thread;
  private long lastCommitNanos = System.nanoTime() - COMMIT_INTERVAL.toNanos();

  private volatile boolean isRetrying;

  // Guarded by this. An event stays until it is stored.
  private final Queue<BufferedEvent> events = new ArrayDeque<>();
  private int bufferedBytes;
  private long firstEventNanos;
  private int dueEventCount;
  private boolean isStopped;

  /**
   * Creates a worker that {@link #start} starts.
   *
   * @param freeBytes shared by the workers of an instance
   * @param maxDelay the longest time that an event waits for a progress event
   */
  public ShardWorker(
      ShardUploader uploader, Semaphore freeBytes, Duration maxDelay, Listener listener) {
    this.uploader = uploader;
    this.freeBytes = freeBytes;
    this.listener = listener;
    maxDelayNanos = maxDelay.toNanos();
    thread = Thread.ofPlatform().daemon().name("puffin-backup-upload").unstarted(this::runUploads);
  }

  /** Returns the heap that {@code event} takes. */
  public static int computeSizeBytes(ConsumerEvent event) {
    return OVERHEAD_BYTES
        + (event instanceof LogPage page
            ? page.records().stream().mapToInt(next -> next.payload().length + OVERHEAD_BYTES).sum()
            : 0);
  }

  public void start() {
    thread.start();
  }

  /** Adds an event, for which the caller has acquired {@code sizeBytes} of the free bytes. */
  public synchronized void addEvent(ConsumerEvent event, int sizeBytes) {
    if (isStopped) {
      freeBytes.release(sizeBytes);
      return;
    }
    if (events.isEmpty()) {
      firstEventNanos = System.nanoTime();
      notifyAll();
    }
    events.add(new BufferedEvent(event, sizeBytes));
    bufferedBytes += sizeBytes;
    if (event instanceof SlotProgress || bufferedBytes >= MAX_UPLOAD_BYTES) {
      flushEvents();
    }
  }

  /** Starts the upload of the buffered events. */
  public synchronized void flushEvents() {
    dueEventCount = events.size();
    notifyAll();
  }

  /** Discards the buffered events. A running upload and its commit finish. */
  public synchronized void stop() {
    isStopped = true;
    notifyAll();
  }

  /** Returns true from a failed upload until its success, or the worker's end. */
  public boolean isRetrying() {
    return isRetrying;
  }

  public void waitForStop(Duration timeout) throws InterruptedException {
    thread.join(timeout);
  }

  private void runUploads() {
    try {
      Duration retryDelay = MIN_RETRY_DELAY;
      for (List<ConsumerEvent> due = waitForEvents(); !due.isEmpty(); due = waitForEvents()) {
        try {
          uploadEvents(due);
          isRetrying = false;
          retryDelay = MIN_RETRY_DELAY;
        } catch (IOException e) {
          isRetrying = true;
          listener.handleStoreFailure(e);
          Thread.sleep(retryDelay);
          retryDelay =
              Duration.ofNanos(Math.min(2 * retryDelay.toNanos(), MAX_RETRY_DELAY.toNanos()));
        }
      }
      commitCursors();
    } catch (Throwable e) {
      listener.handleTermination(e);
    } finally {
      isRetrying = false;
      stop();
      removeEvents(Integer.MAX_VALUE);
    }
  }

  private void uploadEvents(List<ConsumerEvent> due)
      throws IOException, DiscontinuityException, StaleUploadException {
    ShardUploader.Upload upload = uploader.uploadEvents(due);
    removeEvents(due.size());
    listener.handleUpload(
        upload,
        due.stream()
            .flatMap(
                event -> event instanceof LogPage page ? page.records().stream() : Stream.empty())
            .mapToLong(record -> record.payload().length)
            .sum());
    if (System.nanoTime() - lastCommitNanos >= COMMIT_INTERVAL.toNanos()) {
      commitCursors();
    }
  }

  private void commitCursors() throws DiscontinuityException, StaleUploadException {
    try {
      if (uploader.commitCursors()) {
        lastCommitNanos = System.nanoTime();
      }
    } catch (IOException e) {
      listener.handleStoreFailure(e);
    }
  }

  /** Returns the events of the next upload, or none once the worker is stopped. */
  private synchronized List<ConsumerEvent> waitForEvents() throws InterruptedException {
    while (!isStopped && dueEventCount == 0) {
      long delayNanos = maxDelayNanos - (System.nanoTime() - firstEventNanos);
      if (events.isEmpty()) {
        wait();
      } else if (delayNanos > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, delayNanos);
      } else {
        flushEvents();
      }
    }
    List<ConsumerEvent> due = new ArrayList<>();
    int dueBytes = 0;
    for (BufferedEvent buffered : events) {
      if (isStopped || dueBytes >= MAX_UPLOAD_BYTES) {
        break;
      }
      due.add(buffered.event);
      dueBytes += buffered.sizeBytes;
    }
    return due;
  }

  private synchronized void removeEvents(int maxCount) {
    int count = Math.min(maxCount, events.size());
    for (int index = 0; index < count; index++) {
      int sizeBytes = events.remove().sizeBytes;
      bufferedBytes -= sizeBytes;
      freeBytes.release(sizeBytes);
    }
    dueEventCount = Math.max(0, dueEventCount - count);
    firstEventNanos = System.nanoTime();
  }
}
