package io.puffinwal.storage.engine;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.StreamRanges;
import io.puffinwal.storage.stream.PageBuffer;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Relocates a journal range in which chunks are dense. It loads the range with large requests, one
 * buffer at a time, and relocates each buffer's records from memory.
 */
final class SequentialRelocation {
  private static final long MAX_BORROWED_BYTES = 4L << 30;

  /** Up to this distance between chunks, reading all bytes is faster than a request per chunk. */
  private static final long MAX_SPACING_BYTES = 24 << 10;

  private final StoreContext context;
  private final List<IndexedLog> logs;
  private final long bufferBytes;
  private final LongSupplier maxUsedBytes;
  private final Consumer<Relocation.Outcome> onComplete;
  private final List<Extent> unreadableExtents = new ArrayList<>();

  /** {@code maxUsedBytes} is as for {@link Relocation}. */
  SequentialRelocation(
      StoreContext context,
      List<IndexedLog> logs,
      long bufferBytes,
      LongSupplier maxUsedBytes,
      Consumer<Relocation.Outcome> onComplete) {
    this.context = context;
    this.logs = logs;
    this.bufferBytes = bufferBytes;
    this.maxUsedBytes = maxUsedBytes;
    this.onComplete = onComplete;
  }

  static boolean isDense(long rangeBytes, long chunkCount) {
    return rangeBytes <= chunkCount * MAX_SPACING_BYTES;
  }

  /** Returns the size of a buffer that may be allocated in addition to the cache. */
  static long getDefaultBufferBytes(StoreSettings settings) {
    return Math.min(16 << 20, settings.capacityBytes() / 16);
  }

  /** Returns how much of the cache a buffer for {@code rangeBytes} should take in addition. */
  static long computeBorrowedBytes(StoreSettings settings, long rangeBytes) {
    return Math.clamp(
        rangeBytes - getDefaultBufferBytes(settings),
        0,
        Math.min(settings.cacheBytes() / 2, MAX_BORROWED_BYTES));
  }

  void relocateRange(long startOffset, long endOffset) {
    long cachedOffset =
        Math.clamp(context.streams().journal().getCachedOffset(), startOffset, endOffset);
    long loadEndOffset = Math.min(cachedOffset, startOffset + bufferBytes);
    long partEndOffset = loadEndOffset == cachedOffset ? endOffset : loadEndOffset;
    StreamRanges part = StreamRanges.ofRange(StreamId.JOURNAL, startOffset, partEndOffset);
    PageBuffer buffer = new PageBuffer(context.streams().pages(), bufferBytes, startOffset);
    Consumer<Relocation.Outcome> finishPart =
        outcome -> {
          buffer.releasePages();
          unreadableExtents.addAll(outcome.unreadableExtents());
          if (outcome.isOutOfSpace() || partEndOffset == endOffset) {
            onComplete.accept(new Relocation.Outcome(outcome.isOutOfSpace(), unreadableExtents));
          } else {
            relocateRange(partEndOffset, endOffset);
          }
        };
    Relocation relocation =
        new Relocation(context, context.reader().withReadAhead(buffer), logs, part, maxUsedBytes);
    new JournalLoader(context, buffer, loadEndOffset, () -> relocation.startRelocation(finishPart))
        .advanceLoad();
  }
}
