package io.puffinwal.client.internal.consumer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.internal.reader.RecordPositions;
import io.puffinwal.client.internal.reader.RetainedSubscriber;
import io.puffinwal.client.internal.reader.RetainedSubscription;
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One tail of a consumer, which adds its pages to the buffer from the stream's event loop. It adds
 * none after its cancellation. Thread-safe.
 */
final class LogTail implements RetainedSubscriber {
  private final String logName;
  private final LogPosition startPosition;
  private final int slot;
  private final EventBuffer buffer;
  private final boolean endsAtCreation;
  private final Consumer<Throwable> onEnd;

  // Guarded by this.
  private Flow.@Nullable Subscription subscription;
  private boolean isCancelled;

  // Written only by the stream's event loop.
  private volatile MetadataEntry entry;
  private volatile LogPosition deliveredPosition;

  /** Written only by the consumer's event loop. */
  private volatile long pushEndSequence = Long.MAX_VALUE;

  /**
   * {@code entry} contains both positions. {@code deliveredPosition} is the previous tail's. With
   * {@code endsAtCreation}, the tail ends before the records of a log that was created again.
   */
  LogTail(
      String logName,
      int slot,
      MetadataEntry entry,
      LogPosition startPosition,
      LogPosition deliveredPosition,
      EventBuffer buffer,
      boolean endsAtCreation,
      Consumer<Throwable> onEnd) {
    this.logName = logName;
    this.slot = slot;
    this.entry = entry;
    this.startPosition = startPosition;
    this.deliveredPosition = deliveredPosition;
    this.buffer = buffer;
    this.endsAtCreation = endsAtCreation;
    this.onEnd = onEnd;
  }

  /** Returns the latest entry that contains the delivered records. */
  MetadataEntry getEntry() {
    return entry;
  }

  /** Returns the position after the last record that this tail or an earlier one has delivered. */
  LogPosition getDeliveredPosition() {
    return deliveredPosition;
  }

  long getNextSequence() {
    return Math.max(startPosition.sequence(), deliveredPosition.sequence());
  }

  /** Passes the next sequence to {@code action}, and adds no page until it returns. */
  synchronized boolean runBetweenPages(LongPredicate action) {
    return action.test(getNextSequence());
  }

  /**
   * Delivers the records below {@code endSequence}, and stops the pushes of later ones. See {@link
   * RetainedSubscription#resumeDelivery} for the other parameters.
   */
  synchronized void requestRecords(
      long endSequence, @Nullable Segment segment, long committedEndSequence) {
    boolean isAlreadyRequested = endSequence == pushEndSequence && segment == null;
    pushEndSequence = endSequence;
    if (!isAlreadyRequested
        && getNextSequence() < endSequence
        && subscription instanceof RetainedSubscription stream) {
      stream.resumeDelivery(segment, committedEndSequence);
    }
  }

  synchronized void cancel() {
    isCancelled = true;
    if (subscription != null) {
      subscription.cancel();
      buffer.removeStream(subscription);
    }
  }

  @Override
  public synchronized void onSubscribe(Flow.Subscription newSubscription) {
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
  public synchronized void setAssembling(boolean isAssembling) {
    if (!isCancelled) {
      buffer.setAssembling(requireNonNull(subscription), isAssembling);
    }
  }

  @Override
  public long getPushEndSequence() {
    return pushEndSequence;
  }

  @Override
  public synchronized void handleBacklog() {
    if (!isCancelled) {
      buffer.addBacklog(requireNonNull(subscription));
    }
  }

  @Override
  public LogPosition getStartPosition() {
    return startPosition;
  }

  @Override
  public synchronized void handleEntry(MetadataEntry newEntry) {
    if (!endsAtCreation || newEntry.creation().equals(entry.creation())) {
      entry = newEntry;
    } else {
      onError(new LogNotFoundException(logName));
    }
  }

  @Override
  public synchronized void onNext(List<LogRecord> records) {
    if (!isCancelled) {
      deliveredPosition = RecordPositions.getEndPosition(records);
      buffer.addPage(requireNonNull(subscription), slot, new LogPage(logName, records));
    }
  }

  @Override
  public synchronized void onError(Throwable cause) {
    if (!isCancelled) {
      cancel();
      onEnd.accept(cause);
    }
  }

  @Override
  public void onComplete() {
    onError(new IllegalStateException("A tail completed: log=" + logName));
  }
}
