package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.StreamPrefix;
import java.util.ArrayList;
import java.util.List;

/**
 * Empties a stream prefix, which the next checkpoint then releases. A pass either reads each live
 * chunk by itself, or loads the prefix into a buffer and compacts it one buffer at a time.
 */
final class CompactionPass {
  private final StoreContext context;
  private final ExtentLoader loader;
  private final StreamPrefix prefix;
  private final Runnable onComplete;

  /** The logs that still depend on the prefix after the current step, and their lowest offset. */
  private List<IndexedLog> remainingLogs;

  private long lowestOffset;

  CompactionPass(
      StoreContext context, ExtentLoader loader, StreamPrefix prefix, Runnable onComplete) {
    this.context = context;
    this.loader = loader;
    this.prefix = prefix;
    this.onComplete = onComplete;
    remainingLogs = context.table().listLogs();
  }

  /** {@code readAheadBytes} is the size of the buffer, or 0 for none. */
  void startPass(long readAheadBytes) {
    context.writer().setCompactingPrefix(prefix);
    if (readAheadBytes == 0) {
      compactBelow(prefix.endOffset(), this::finishPass);
    } else {
      ReadAheadBuffer buffer = loader.startReadAhead(prefix.stream());
      // This step moves nothing; it finds the logs and the offset to start with.
      compactBelow(0, () -> compactNextRange(buffer, readAheadBytes));
    }
  }

  private void compactNextRange(ReadAheadBuffer buffer, long readAheadBytes) {
    if (remainingLogs.isEmpty()) {
      finishPass();
      return;
    }
    long endOffset = Math.min(prefix.endOffset(), lowestOffset + readAheadBytes);
    buffer.loadRange(
        lowestOffset,
        endOffset,
        () -> compactBelow(endOffset, () -> compactNextRange(buffer, readAheadBytes)));
  }

  private void compactBelow(long endOffset, Runnable onCompacted) {
    List<IndexedLog> logs = remainingLogs;
    remainingLogs = new ArrayList<>();
    lowestOffset = prefix.endOffset();
    StreamPrefix part = new StreamPrefix(prefix.stream(), endOffset);
    new Compactor(context, loader, part, logs, this::recordRemainder, onCompacted).startWorkers();
  }

  private void recordRemainder(IndexedLog log) {
    boolean hasRemainder = false;
    for (int position = 0; position < log.getExtentCount(); position++) {
      Extent extent = log.getExtent(position);
      if (log.needsRelocation(extent, prefix)) {
        hasRemainder = true;
        lowestOffset = Math.min(lowestOffset, extent.getLowOffset());
      }
    }
    if (hasRemainder) {
      remainingLogs.add(log);
    }
  }

  private void finishPass() {
    loader.stopReadAhead();
    context.writer().setCompactingPrefix(StreamPrefix.EMPTY);
    onComplete.run();
  }
}
