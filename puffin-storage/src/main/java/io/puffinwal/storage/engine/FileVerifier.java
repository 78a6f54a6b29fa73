package io.puffinwal.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.ExtentCodec;
import io.puffinwal.storage.index.StreamRanges;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Verifies the records and index nodes in suspect files. It descends only into nodes that span such
 * a file.
 */
final class FileVerifier {
  private static final int STEP_EXTENT_COUNT = 256;
  private static final int STEP_LOG_COUNT = 256;
  private static final int STEP_BYTES = 1 << 20;

  private record Range(IndexedLog log, long startIndex, long endIndex) {}

  private record Item(IndexedLog log, Extent extent) {}

  private final ExtentLoader loader;
  private final DamageHandler damageHandler;
  private final Executor nextStep;
  private final Iterator<IndexedLog> logs;
  private final StreamRanges suspectJournalFiles;
  private final StreamRanges suspectArchiveFiles;
  private final ArrayDeque<Item> pendingItems = new ArrayDeque<>();
  private final Runnable onComplete;

  private FileVerifier(
      StoreContext context,
      ExtentLoader loader,
      Set<String> suspectFiles,
      DamageHandler damageHandler,
      Executor nextStep,
      Runnable onComplete) {
    this.loader = loader;
    this.damageHandler = damageHandler;
    this.nextStep = nextStep;
    this.onComplete = onComplete;
    logs = context.table().listLogs().iterator();
    int fileBytes = context.settings().fileBytes();
    suspectJournalFiles = selectFiles(StreamId.JOURNAL, suspectFiles, fileBytes);
    suspectArchiveFiles = selectFiles(StreamId.ARCHIVE, suspectFiles, fileBytes);
  }

  /** Verifies a store that nothing else uses yet. {@code loader} must block. */
  static void verifyBlocking(StoreContext context, ExtentLoader loader, Set<String> suspectFiles) {
    ArrayDeque<Runnable> steps = new ArrayDeque<>();
    new FileVerifier(context, loader, suspectFiles, context.damageHandler(), steps::add, () -> {})
        .loadNextItems();
    while (!steps.isEmpty()) {
      steps.remove().run();
    }
  }

  /** Verifies a running store in the background. {@code loader} must bypass the cache. */
  static void startVerification(
      StoreContext context, ExtentLoader loader, Set<String> suspectFiles, Runnable onComplete) {
    ConfirmingHandler handler = new ConfirmingHandler(context, loader, new ArrayDeque<>());
    new FileVerifier(context, loader, suspectFiles, handler, handler::confirmRanges, onComplete)
        .loadNextItems();
  }

  private static StreamRanges selectFiles(StreamId stream, Set<String> fileNames, int fileBytes) {
    long[] numbers =
        fileNames.stream()
            .mapToLong(stream::parseFileNumber)
            .filter(number -> number >= 0)
            .sorted()
            .toArray();
    return StreamRanges.ofFiles(stream, numbers, fileBytes);
  }

  private void addUnlessTrusted(IndexedLog log, Extent extent) {
    if (suspectJournalFiles.overlaps(extent) || suspectArchiveFiles.overlaps(extent)) {
      pendingItems.push(new Item(log, extent));
    }
  }

  private void loadNextItems() {
    for (int count = 0;
        count < STEP_LOG_COUNT && pendingItems.size() < STEP_EXTENT_COUNT && logs.hasNext();
        count++) {
      IndexedLog log = logs.next();
      for (int position = 0; position < log.getExtentCount(); position++) {
        addUnlessTrusted(log, log.getExtent(position));
      }
    }
    if (pendingItems.isEmpty() && !logs.hasNext()) {
      onComplete.run();
      return;
    }
    List<Item> items = new ArrayList<>();
    for (int bytes = 0;
        bytes < STEP_BYTES && items.size() < STEP_EXTENT_COUNT && !pendingItems.isEmpty(); ) {
      items.add(pendingItems.pop());
      bytes += items.getLast().extent().length();
    }
    loader.loadExtents(
        items.stream().map(Item::extent).toList(), result -> verifyItems(items, result));
  }

  private void verifyItems(List<Item> items, LoadedExtents result) {
    int offset = 0;
    for (Item item : items) {
      Extent extent = item.extent();
      Disk.ReadFailure failure = result.findFailure(offset, extent);
      if (failure == null) {
        verifyExtent(
            item.log(), extent, Unpooled.wrappedBuffer(result.content(), offset, extent.length()));
      } else {
        damageHandler.handleUnreadable(item.log(), extent, failure);
      }
      offset += extent.length();
    }
    loader.releaseContent(result.content());
    nextStep.execute(this::loadNextItems);
  }

  private void verifyExtent(IndexedLog log, Extent extent, ByteBuf content) {
    if (!extent.isNode()) {
      ChunkVerifier.verifyChunk(
          log.getId(),
          extent,
          content,
          0,
          (start, end) -> damageHandler.handleDamage(log, start, end));
      return;
    }
    try {
      ExtentCodec.decodeNode(log.getId(), extent, content)
          .forEach(child -> addUnlessTrusted(log, child));
    } catch (MalformedDataException e) {
      damageHandler.handleDamage(log, extent.firstIndex(), extent.endIndex());
    }
  }

  /**
   * An item may have been trimmed or moved meanwhile, so only a read through the current index
   * counts.
   */
  private record ConfirmingHandler(
      StoreContext context, ExtentLoader loader, ArrayDeque<Range> ranges)
      implements DamageHandler {
    /** Reads the reported ranges one at a time, then runs {@code onConfirmed}. */
    void confirmRanges(Runnable onConfirmed) {
      while (!ranges.isEmpty()) {
        Range range = ranges.remove();
        long startIndex = range.log().findStoredIndex(range.startIndex());
        if (startIndex < range.endIndex()) {
          new RecordRead(
                  loader,
                  context.damageHandler(),
                  range.log(),
                  startIndex,
                  range.endIndex(),
                  STEP_BYTES,
                  records -> {
                    ranges.push(new Range(range.log(), records.getEndIndex(), range.endIndex()));
                    context.scheduleStep(0, () -> confirmRanges(onConfirmed));
                  })
              .startRound();
          return;
        }
      }
      context.scheduleStep(StoreContext.STEP_DELAY_NANOS, onConfirmed);
    }

    @Override
    public void handleDamage(IndexedLog log, long startIndex, long endIndex) {
      Range last = ranges.peekLast();
      boolean isAdjacent = last != null && last.log().equals(log) && last.endIndex() == startIndex;
      ranges.add(
          new Range(log, isAdjacent ? ranges.removeLast().startIndex() : startIndex, endIndex));
    }

    @Override
    public void handleUnreadable(IndexedLog log, Extent extent, Disk.ReadFailure failure) {
      handleDamage(log, extent.firstIndex(), extent.endIndex());
    }

    @Override
    public void handleReadable(IndexedLog log) {}
  }
}
