package io.puffinwal.storage.engine;

import io.netty.buffer.Unpooled;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.PageBuffer;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Serves all pending cold reads with one circular, sequential scan of the journal, whose records
 * stay unsorted. Used only on the event loop.
 */
final class SharedScan {
  /**
   * Replaces sorted runs. It writes each record once, but a read takes a scan of the whole journal,
   * so it is off except for the comparison in journal/sorted-runs.md.
   */
  static final boolean IS_ENABLED = Boolean.getBoolean("puffin.storage.sharedScan");

  private static final int PART_BYTES = 8 << 20;
  private static final int PART_COUNT = 4;

  private record PendingRead(RecordRead read, Runnable onComplete) {}

  private final StoreContext context;
  private final TaskRunner tasks;
  private final List<PendingRead> pendingReads = new ArrayList<>();
  private long scanOffset;
  private boolean isScanning;

  SharedScan(StoreContext context, TaskRunner tasks) {
    this.context = context;
    this.tasks = tasks;
  }

  void addRead(RecordRead read, Runnable onComplete) {
    pendingReads.add(new PendingRead(read, onComplete));
    if (!isScanning) {
      isScanning = true;
      context.executeStep(this::loadNextWindow);
    }
  }

  /** Skips to the next offset that a read needs, and loads the window's parts in parallel. */
  private void loadNextWindow() {
    long[] offsets =
        pendingReads.stream().mapToLong(pending -> pending.read().getNextOffset()).toArray();
    isScanning = offsets.length > 0;
    if (!isScanning) {
      return;
    }
    long startOffset =
        Arrays.stream(offsets)
            .filter(offset -> offset >= scanOffset)
            .min()
            .orElseGet(() -> Arrays.stream(offsets).min().orElseThrow());
    long endOffset = context.streams().journal().getEndOffset();
    List<Extent> parts = new ArrayList<>();
    for (scanOffset = startOffset; parts.size() < PART_COUNT && scanOffset < endOffset; ) {
      parts.add(
          Extent.ofChunk(
              0,
              1,
              StreamId.JOURNAL,
              scanOffset,
              (int) Math.min(PART_BYTES, endOffset - scanOffset)));
      scanOffset = parts.getLast().getEndOffset();
    }
    SortedMap<Extent, LoadedExtents> loadedParts =
        new TreeMap<>(Comparator.comparingLong(Extent::offset));
    for (Extent part : parts) {
      tasks.runTask(
          () -> context.reader().loadExtents(List.of(part)),
          loaded -> {
            loadedParts.put(part, loaded);
            if (loadedParts.size() == parts.size()) {
              List<RecordRead> reads = pendingReads.stream().map(PendingRead::read).toList();
              tasks.runTask(() -> advanceReads(reads, loadedParts), _ -> finishWindow());
            }
          });
    }
  }

  private List<RecordRead> advanceReads(
      List<RecordRead> reads, SortedMap<Extent, LoadedExtents> parts) {
    PageBuffer window =
        new PageBuffer(
            context.streams().pages(), (long) PART_COUNT * PART_BYTES, parts.firstKey().offset());
    parts.forEach(
        (part, loaded) -> {
          if (loaded.failures().isEmpty() && window.getEndOffset() == part.offset()) {
            window.appendBytes(Unpooled.wrappedBuffer(loaded.content()), 0, part.length());
          }
          context.reader().releaseContent(loaded.content());
        });
    reads.forEach(
        read -> read.setWindow(parts.firstKey().offset(), parts.lastKey().getEndOffset()));
    RecordRead.performReads(reads, context.reader().withReadAhead(window));
    window.releasePages();
    return reads;
  }

  private void finishWindow() {
    List<PendingRead> completeReads =
        pendingReads.stream().filter(pending -> pending.read().isComplete()).toList();
    pendingReads.removeIf(pending -> pending.read().isComplete());
    context.visitInSteps(
        completeReads,
        pending -> pending.onComplete().run(),
        () -> context.executeStep(this::loadNextWindow));
  }
}
