package io.puffinwal.client.internal.consumer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.reader.LostRecordDetector;
import io.puffinwal.client.internal.reader.RetainedSubscriber;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One tail of a consumer, which adds its pages to the buffer from the stream's event loop. */
final class LogTail implements RetainedSubscriber {
  private final String logName;
  private final Cursors.Cursor storedCursor;
  private final PendingPages buffer;
  private final Consumer<Throwable> onEnd;
  private volatile Flow.@Nullable Subscription subscription;
  private volatile boolean isCancelled;

  /** Written only by the stream's event loop. */
  private volatile long nextSequence;

  /** Has the last record that this tail or an earlier one has delivered. */
  private final LostRecordDetector lossDetector;

  /** The delivered sequences of that record's epoch, for the consumer's event loop. */
  private volatile EpochHistory.Range deliveredRange = new EpochHistory.Range(0, 0, 0);

  /** {@code previous} is the log's last tail, which has ended. */
  LogTail(
      String logName,
      long startSequence,
      Cursors.Cursor storedCursor,
      @Nullable LogTail previous,
      PendingPages buffer,
      Consumer<Throwable> onEnd) {
    lossDetector =
        previous == null ? new LostRecordDetector() : previous.lossDetector.copyForRestart();
    if (previous != null) {
      deliveredRange = previous.deliveredRange;
    }
    this.storedCursor = storedCursor;
    this.logName = logName;
    this.buffer = buffer;
    this.onEnd = onEnd;
    nextSequence = startSequence;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns 0 unless {@code sequence} was delivered in the latest delivered epoch. */
  long findDeliveredEpoch(long sequence) {
    EpochHistory.Range range = deliveredRange;
    return range.contains(sequence) ? range.epoch() : 0;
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
        : null;
  }

  @Override
  public void onNext(List<LogRecord> records) {
    LogPage page = new LogPage(logName, records);
    long epoch = records.get(records.size() - 1).epoch();
    LogRecord first = records.get(records.get(0).epoch() == epoch ? 0 : records.size() - 1);
    long startSequence =
        epoch == lossDetector.getLastEpoch() ? deliveredRange.startSequence() : first.sequence();
    deliveredRange = new EpochHistory.Range(epoch, startSequence, page.getEndSequence());
    lossDetector.setLastRecord(records.get(records.size() - 1));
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
