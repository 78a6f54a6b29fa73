package io.puffinwal.client.internal.consumer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.reader.LostRecordDetector;
import io.puffinwal.client.internal.reader.RetainedSubscriber;
import io.puffinwal.client.internal.reader.RetainedSubscription;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.metadatalog.Creation;
import io.puffinwal.protocol.metadatalog.EpochHistory;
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
  private final Cursors.Cursor storedCursor;
  private final int slot;
  private final EventBuffer buffer;
  private final @Nullable Creation creation;
  private final Consumer<Throwable> onEnd;

  // Guarded by this.
  private Flow.@Nullable Subscription subscription;
  private boolean isCancelled;

  /** Written only by the stream's event loop. */
  private volatile long nextSequence;

  /** Written only by the consumer's event loop. */
  private volatile long pushEndSequence = Long.MAX_VALUE;

  /** Has the last record that this tail or an earlier one has delivered. */
  private final LostRecordDetector lossDetector;

  /** The delivered sequences of that record's epoch, for the consumer's event loop. */
  private volatile EpochHistory.Range deliveredRange = new EpochHistory.Range(0, 0, 0);

  /**
   * {@code previous} is the log's last tail, which has ended. With a {@code creation}, the tail
   * ends before the records of a log that was created again.
   */
  LogTail(
      String logName,
      int slot,
      long startSequence,
      Cursors.Cursor storedCursor,
      @Nullable LogTail previous,
      EventBuffer buffer,
      @Nullable Creation creation,
      Consumer<Throwable> onEnd) {
    lossDetector =
        previous == null ? new LostRecordDetector() : previous.lossDetector.copyForRestart();
    if (previous != null) {
      deliveredRange = previous.deliveredRange;
    }
    this.storedCursor = storedCursor;
    this.logName = logName;
    this.slot = slot;
    this.buffer = buffer;
    this.creation = creation;
    this.onEnd = onEnd;
    nextSequence = startSequence;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Passes the next sequence to {@code action}, and adds no page until it returns. */
  synchronized boolean runBetweenPages(LongPredicate action) {
    return action.test(nextSequence);
  }

  /** Returns 0 unless {@code sequence} was delivered in the latest delivered epoch. */
  long findDeliveredEpoch(long sequence) {
    EpochHistory.Range range = deliveredRange;
    return range.contains(sequence) ? range.epoch() : 0;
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
        && nextSequence < endSequence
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
  public @Nullable PuffinException findLossFailure(MetadataEntry entry) {
    long committedSequence = storedCursor.sequence() - 1;
    if (storedCursor.contradictsEpoch(entry.findEpoch(committedSequence))) {
      return new ClosedException(
          "Consumer stopped, because its log has lost a committed record and assigns its sequence again: logName=%s sequence=%d. Register another consumer with the same prefix, to receive all stored records. Only then drop this one, which releases its held records."
              .formatted(logName, committedSequence));
    }
    return lossDetector.detectLoss(entry)
        ? new ClosedException(
            "Consumer stopped, because its log has lost a delivered record and assigns its sequence again: logName=%s sequence=%d epoch=%d. Register another consumer with the same prefix, to receive all stored records. Only then drop this one, which releases its held records."
                .formatted(logName, lossDetector.getLastSequence(), lossDetector.getLastEpoch()))
        : findCreationFailure(entry);
  }

  private @Nullable PuffinException findCreationFailure(MetadataEntry entry) {
    return creation == null || creation.equals(entry.creation())
        ? null
        : new LogNotFoundException(logName);
  }

  @Override
  public synchronized void onNext(List<LogRecord> records) {
    if (isCancelled) {
      return;
    }
    LogPage page = new LogPage(logName, records);
    long epoch = records.get(records.size() - 1).epoch();
    LogRecord first = records.get(records.get(0).epoch() == epoch ? 0 : records.size() - 1);
    long startSequence =
        epoch == lossDetector.getLastEpoch() ? deliveredRange.startSequence() : first.sequence();
    deliveredRange = new EpochHistory.Range(epoch, startSequence, page.getEndSequence());
    lossDetector.setLastRecord(records.get(records.size() - 1));
    nextSequence = page.getEndSequence();
    buffer.addPage(requireNonNull(subscription), slot, page);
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
