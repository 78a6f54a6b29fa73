package io.puffinwal.client.internal.consumer;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.internal.reader.RecordPositions;
import io.puffinwal.client.internal.reader.RetainedSubscriber;
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One tail of a consumer, which adds its pages to the buffer from the stream's event loop. */
final class LogTail implements RetainedSubscriber {
  private final String logName;
  private final LogPosition startPosition;
  private final PendingPages buffer;
  private final Consumer<Throwable> onEnd;
  private volatile Flow.@Nullable Subscription subscription;
  private volatile boolean isCancelled;

  // Written only by the stream's event loop.
  private volatile MetadataEntry entry;
  private volatile LogPosition deliveredPosition;

  /** {@code entry} contains both positions. {@code deliveredPosition} is the previous tail's. */
  LogTail(
      String logName,
      MetadataEntry entry,
      LogPosition startPosition,
      LogPosition deliveredPosition,
      PendingPages buffer,
      Consumer<Throwable> onEnd) {
    this.logName = logName;
    this.entry = entry;
    this.startPosition = startPosition;
    this.deliveredPosition = deliveredPosition;
    this.buffer = buffer;
    this.onEnd = onEnd;
  }

  /** Returns the position after the last record that this tail or an earlier one has delivered. */
  LogPosition getDeliveredPosition() {
    return deliveredPosition;
  }

  /** Returns the position at {@code sequence}, or null if this tail has not reached it. */
  @Nullable LogPosition findPosition(long sequence) {
    return sequence <= Math.max(startPosition.sequence(), deliveredPosition.sequence())
        ? entry.findPosition(sequence)
        : null;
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
  public LogPosition getStartPosition() {
    return startPosition;
  }

  @Override
  public void handleEntry(MetadataEntry newEntry) {
    entry = newEntry;
  }

  @Override
  public void onNext(List<LogRecord> records) {
    deliveredPosition = RecordPositions.getEndPosition(records);
    buffer.addPage(requireNonNull(subscription), new LogPage(logName, records));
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
