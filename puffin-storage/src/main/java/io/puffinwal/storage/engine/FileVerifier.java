package io.puffinwal.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.StreamRanges;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Verifies the records and index nodes in suspect files. It descends only into nodes that span such
 * a file.
 */
final class FileVerifier {
  private static final int TASK_EXTENT_COUNT = 256;

  private static final int TASK_BYTES = 1 << 20;

  record Range(IndexedLog log, long startIndex, long endIndex) {}

  /** The files, and in addition the records of any file, that a start must verify. */
  record Suspects(Set<String> fileNames, List<Range> ranges) {}

  /** {@code isSuspect} selects all descendants of the extent, whatever their files. */
  private record Item(IndexedLog log, Extent extent, boolean isSuspect, ReadFindings findings) {}

  private final ExtentReader reader;
  private final BiConsumer<Runnable, Runnable> runTask;
  private final DamageHandler damageHandler;
  private final Executor nextStep;
  private final Iterator<IndexedLog> logs;
  private final StreamRanges suspectJournalFiles;
  private final StreamRanges suspectArchiveFiles;
  private final ArrayDeque<Item> pendingItems = new ArrayDeque<>();
  private final Runnable onComplete;

  /** {@code runTask} runs a blocking task, and then its completion. */
  private FileVerifier(
      StoreContext context,
      BiConsumer<Runnable, Runnable> runTask,
      Set<String> suspectFiles,
      DamageHandler damageHandler,
      Executor nextStep,
      Runnable onComplete) {
    this.runTask = runTask;
    reader = context.reader().withoutCache();
    this.damageHandler = damageHandler;
    this.nextStep = nextStep;
    this.onComplete = onComplete;
    logs = context.table().listLogs().iterator();
    int fileBytes = context.settings().fileBytes();
    suspectJournalFiles = selectFiles(StreamId.JOURNAL, suspectFiles, fileBytes);
    suspectArchiveFiles = selectFiles(StreamId.ARCHIVE, suspectFiles, fileBytes);
  }

  /** Verifies a store that nothing else uses yet. */
  static void verifyBlocking(StoreContext context, Suspects suspects, ChunkPacker packer) {
    if (suspects.fileNames().isEmpty() && suspects.ranges().isEmpty()) {
      return;
    }
    ArrayDeque<Runnable> steps = new ArrayDeque<>();
    FileVerifier verifier =
        new FileVerifier(
            context,
            (task, completion) -> steps.addAll(List.of(task, completion)),
            suspects.fileNames(),
            context.damageHandler(),
            steps::add,
            () -> {});
    for (IndexedLog log : context.table().listLogs()) {
      packer.unpackChunks(log, verifier.suspectJournalFiles::overlaps);
    }
    for (Range range : suspects.ranges()) {
      packer.unpackChunks(
          range.log(),
          extent ->
              extent.firstIndex() < range.endIndex() && extent.endIndex() > range.startIndex());
    }
    suspects.ranges().forEach(verifier::addRange);
    verifier.loadNextItems();
    while (!steps.isEmpty()) {
      steps.remove().run();
    }
  }

  /** Verifies a running store in the background. {@code reads} must bypass the cache. */
  static void startVerification(
      StoreContext context, ReadBatcher reads, Set<String> suspectFiles, Runnable onComplete) {
    ConfirmingHandler handler = new ConfirmingHandler(context, reads, new ArrayDeque<>());
    BiConsumer<Runnable, Runnable> runTask =
        (task, completion) ->
            context
                .tasks()
                .runTask(
                    () -> {
                      task.run();
                      return completion;
                    },
                    Runnable::run);
    new FileVerifier(context, runTask, suspectFiles, handler, handler::confirmRanges, onComplete)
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

  private void addRange(Range range) {
    IndexedLog log = range.log();
    for (int position = log.findPosition(range.startIndex());
        position < log.getExtentCount() && log.getExtent(position).firstIndex() < range.endIndex();
        position++) {
      addIfSuspect(log, log.getExtent(position).clipTo(range.startIndex(), range.endIndex()), true);
    }
  }

  private void addIfSuspect(IndexedLog log, Extent extent, boolean isSuspect) {
    if (isSuspect || suspectJournalFiles.overlaps(extent) || suspectArchiveFiles.overlaps(extent)) {
      pendingItems.push(new Item(log, extent, isSuspect, new ReadFindings()));
    }
  }

  private void loadNextItems() {
    for (int count = 0;
        count < TASK_EXTENT_COUNT && pendingItems.size() < TASK_EXTENT_COUNT && logs.hasNext();
        count++) {
      IndexedLog log = logs.next();
      for (int position = 0; position < log.getExtentCount(); position++) {
        addIfSuspect(log, log.getExtent(position), false);
      }
    }
    if (pendingItems.isEmpty() && !logs.hasNext()) {
      onComplete.run();
      return;
    }
    List<Item> items = new ArrayList<>();
    for (int bytes = 0;
        bytes < TASK_BYTES && items.size() < TASK_EXTENT_COUNT && !pendingItems.isEmpty(); ) {
      items.add(pendingItems.pop());
      bytes += items.getLast().extent().length();
    }
    if (items.isEmpty()) {
      nextStep.execute(this::loadNextItems);
      return;
    }
    runTask.accept(
        () -> verifyItems(items),
        () -> {
          items.forEach(item -> item.findings().reportTo(damageHandler, item.log()));
          nextStep.execute(this::loadNextItems);
        });
  }

  /** Blocks. Uses only the ids of the logs. */
  private void verifyItems(List<Item> items) {
    LoadedExtents loaded = reader.loadExtents(items.stream().map(Item::extent).toList());
    ByteBuf content = Unpooled.wrappedBuffer(loaded.content());
    int offset = 0;
    for (Item item : items) {
      Extent extent = item.extent();
      ReadFindings findings = item.findings();
      if (extent.isNode()) {
        findings
            .decodeNode(item.log().getId(), extent, loaded, offset)
            .forEach(child -> addIfSuspect(item.log(), child, item.isSuspect()));
      } else if (!findings.addIfUnreadable(extent, loaded, offset)) {
        ChunkVerifier.verifyChunk(item.log().getId(), extent, content, offset, findings::addDamage);
      }
      offset += extent.length();
    }
    reader.releaseContent(loaded.content());
  }

  /**
   * An item may have been trimmed or moved meanwhile, so only a read through the current index
   * counts.
   */
  private record ConfirmingHandler(
      StoreContext context, ReadBatcher reads, ArrayDeque<Range> ranges) implements DamageHandler {
    /** Reads the reported ranges one at a time, then runs {@code onConfirmed}. */
    void confirmRanges(Runnable onConfirmed) {
      while (!ranges.isEmpty()) {
        Range range = ranges.remove();
        long startIndex = range.log().findStoredIndex(range.startIndex());
        if (startIndex < range.endIndex()) {
          reads.submitRead(
              new ReadBatcher.Request(
                  range.log(),
                  startIndex,
                  range.endIndex(),
                  TASK_BYTES,
                  (records, _) -> {
                    ranges.push(new Range(range.log(), records.getEndIndex(), range.endIndex()));
                    context.executeStep(() -> confirmRanges(onConfirmed));
                  }));
          return;
        }
      }
      context.executeStep(onConfirmed);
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
