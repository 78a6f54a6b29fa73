package io.puffinwal.storage.engine;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.storage.index.Extent;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Reads unreadable ranges again, one at a time, until they are readable, repaired or trimmed. A
 * transient error in every zone at once thus ends without a repair source.
 */
final class ReadRetrier {
  private static final long RETRY_DELAY_NANOS = 200_000_000;
  private static final int READ_BYTES = 256 << 10;

  private final StoreContext context;
  private final ReadBatcher reads;

  /** The first one is being read. */
  private final SequencedSet<IndexedLog> logs = new LinkedHashSet<>();

  ReadRetrier(StoreContext context, ReadBatcher reads) {
    this.context = context;
    this.reads = reads;
  }

  /** Does nothing unless {@code log} has an unreadable range. */
  void addLog(IndexedLog log) {
    if (log.findUnreadable(0) != null && logs.add(log) && logs.size() == 1) {
      context.scheduleStep(RETRY_DELAY_NANOS, () -> retryRange(0));
    }
  }

  private void retryRange(long startIndex) {
    IndexedLog log = logs.getFirst();
    Extent range = log.findUnreadable(startIndex);
    if (range != null) {
      reads.submitRead(
          new ReadBatcher.Request(
              log,
              range.firstIndex(),
              range.endIndex(),
              READ_BYTES,
              (records, _) -> scheduleNextRange(range, records)));
      return;
    }
    logs.removeFirst();
    if (!logs.isEmpty()) {
      context.executeStep(() -> retryRange(0));
    }
    addLog(log);
  }

  private void scheduleNextRange(Extent range, RecordBatch records) {
    boolean hasFailed = records.count() == 0;
    long nextIndex = hasFailed ? range.endIndex() : records.getEndIndex();
    context.scheduleStep(hasFailed ? RETRY_DELAY_NANOS : 0, () -> retryRange(nextIndex));
  }
}
