package io.puffinwal.ownership.internal.io;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.TruncatedException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tails the messages of a log, through truncations, deletions and outages. Confined to its scope.
 */
public final class MessageFollower {
  /** The range that {@link #queryRange} reports for a log that does not exist. */
  public static final LogRange ABSENT = new LogRange(0, 0, 0);

  /** Receives the content of the log. */
  public interface Listener {
    /** May throw {@link IllegalArgumentException} for a malformed message, which is skipped. */
    void handleMessage(Message message);

    /** Reports that truncated records were skipped. */
    default void handleGap() {}
  }

  private static final Logger LOG = LoggerFactory.getLogger(MessageFollower.class);
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final int PAGE_BYTES = 1 << 20;
  private static final long UNKNOWN_SEQUENCE = -1;

  private final TaskScope scope;
  private final LogReader reader;
  private final boolean startsAtEnd;
  private final Listener listener;
  private MessageAssembler assembler = new MessageAssembler();
  private long nextSequence = UNKNOWN_SEQUENCE;
  private @Nullable PageSubscriber tail;

  /** Starts to follow the log from its end if {@code startsAtEnd}, else from its first record. */
  public MessageFollower(
      TaskScope parent, LogReader reader, boolean startsAtEnd, Listener listener) {
    scope = parent.createChild();
    this.reader = reader;
    this.startsAtEnd = startsAtEnd;
    this.listener = listener;
    startTail();
  }

  /** Returns the sequence after the last record that was received or skipped. */
  public long getNextSequence() {
    return nextSequence;
  }

  /**
   * Asks a quorum for the log's range, and delivers the messages in it before it calls {@code
   * onRange}. A tail alone can lag for seconds if its node is cut off from the writer.
   */
  public void queryRange(Consumer<LogRange> onRange, Consumer<Throwable> onFailure) {
    Consumer<Throwable> onReadFailure =
        failure -> {
          if (failure instanceof LogNotFoundException) {
            onRange.accept(ABSENT);
          } else if (failure instanceof TruncatedException) {
            queryRange(onRange, onFailure);
          } else {
            onFailure.accept(failure);
          }
        };
    scope.handleResult(
        reader.getRange(),
        range -> {
          skipToRange(range);
          if (tail == null) {
            subscribeTail();
          }
          readRemainder(range, onRange, onReadFailure);
        },
        onReadFailure);
  }

  public void close() {
    scope.close();
    cancelTail();
  }

  private void startTail() {
    if (tail == null) {
      Runnable retry = () -> scope.schedule(RETRY_DELAY_NANOS, this::startTail);
      queryRange(
          range -> {
            if (range.equals(ABSENT)) {
              retry.run();
            }
          },
          failure -> retry.run());
    }
  }

  private void subscribeTail() {
    tail = new PageSubscriber(scope, this::acceptRecords, this::handleTailFailure);
    reader.tailRecords(nextSequence).subscribe(tail);
  }

  private void cancelTail() {
    if (tail != null) {
      tail.cancel();
      tail = null;
    }
  }

  private void handleTailFailure(Throwable failure) {
    cancelTail();
    if (failure instanceof ClosedException) {
      // The log may have lost records that were delivered.
      nextSequence = UNKNOWN_SEQUENCE;
    }
    scope.schedule(failure instanceof TruncatedException ? 0 : RETRY_DELAY_NANOS, this::startTail);
  }

  private void skipToRange(LogRange range) {
    if (nextSequence < range.startSequenceInclusive()) {
      nextSequence = startsAtEnd ? range.endSequenceExclusive() : range.startSequenceInclusive();
      assembler = new MessageAssembler();
      cancelTail();
      listener.handleGap();
    }
  }

  private void readRemainder(
      LogRange range, Consumer<LogRange> onRange, Consumer<Throwable> onFailure) {
    if (nextSequence >= range.endSequenceExclusive()) {
      onRange.accept(range);
    } else if (nextSequence == UNKNOWN_SEQUENCE) {
      queryRange(onRange, onFailure);
    } else {
      scope.handleResult(
          reader.readRecords(nextSequence, range.endSequenceExclusive(), PAGE_BYTES),
          records -> {
            acceptRecords(records);
            readRemainder(range, onRange, onFailure);
          },
          onFailure);
    }
  }

  /** The tail and the reads overlap, so a record may arrive twice. */
  private void acceptRecords(List<LogRecord> records) {
    for (LogRecord record : records) {
      if (record.sequence() == nextSequence && !scope.isClosed()) {
        nextSequence++;
        try {
          Message message = assembler.addRecord(record.payload());
          if (message != null) {
            listener.handleMessage(message);
          }
        } catch (IllegalArgumentException e) {
          LOG.error(
              "Skipped a record that no group member of this release wrote: log={} sequence={}",
              reader.getName(),
              record.sequence(),
              e);
        }
      }
    }
  }
}
