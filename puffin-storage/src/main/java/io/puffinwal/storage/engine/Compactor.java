package io.puffinwal.storage.engine;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.ExtentCodec;
import io.puffinwal.storage.index.StreamPrefix;
import io.puffinwal.storage.stream.DataStream;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Moves every live record in a stream prefix to the archive, log by log. It follows the index and
 * never parses a file, so a damaged file cannot stop it. An unreadable extent is left for a later
 * pass, and keeps its files.
 */
final class Compactor {
  private static final int WORKER_COUNT = 32;
  private static final int READ_BYTES = 256 << 10;
  private static final int FLUSH_BYTES = 512 << 10;
  private static final int STEP_LOG_COUNT = 32;
  private static final int STEP_LOAD_COUNT = 4;

  private final StoreContext context;
  private final ExtentLoader loader;
  private final StreamPrefix prefix;
  private final Iterator<IndexedLog> logs;
  private final Consumer<IndexedLog> onLogComplete;
  private final Runnable onComplete;
  private int activeWorkerCount = WORKER_COUNT;

  Compactor(
      StoreContext context,
      ExtentLoader loader,
      StreamPrefix prefix,
      List<IndexedLog> logs,
      Consumer<IndexedLog> onLogComplete,
      Runnable onComplete) {
    this.context = context;
    this.loader = loader;
    this.prefix = prefix;
    this.logs = logs.iterator();
    this.onLogComplete = onLogComplete;
    this.onComplete = onComplete;
  }

  void startWorkers() {
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      context.scheduleStep(StoreContext.STEP_DELAY_NANOS, () -> compactNextLog(0));
    }
  }

  /** {@code loadCount} counts this worker's loads since it last paused. */
  private void compactNextLog(int loadCount) {
    for (int count = 0; count < STEP_LOG_COUNT; count++) {
      if (!logs.hasNext()) {
        if (--activeWorkerCount == 0) {
          onComplete.run();
        }
        return;
      }
      IndexedLog log = logs.next();
      if (findFirstOverlap(log) < log.getExtentCount()) {
        compactLog(log, loadCount);
        return;
      }
      onLogComplete.accept(log);
    }
    context.scheduleStep(StoreContext.STEP_DELAY_NANOS, () -> compactNextLog(0));
  }

  private int findFirstOverlap(IndexedLog log) {
    int position = 0;
    while (position < log.getExtentCount()
        && !log.needsRelocation(log.getExtent(position), prefix)) {
      position++;
    }
    return position;
  }

  private void compactLog(IndexedLog log, int loadCount) {
    if (loadCount >= STEP_LOAD_COUNT) {
      context.scheduleStep(StoreContext.STEP_DELAY_NANOS, () -> compactLog(log, 0));
      return;
    }
    int position = findFirstOverlap(log);
    if (position == log.getExtentCount()) {
      context.writer().foldIndex(log);
      onLogComplete.accept(log);
      compactNextLog(loadCount);
      return;
    }
    long startIndex = log.getExtent(position).firstIndex();
    long endIndex = startIndex;
    for (long bytes = 0; position < log.getExtentCount() && bytes < READ_BYTES; position++) {
      Extent extent = log.getExtent(position);
      if (extent.firstIndex() != endIndex || !log.needsRelocation(extent, prefix)) {

        break;
      }
      if (extent.isNode()) {
        unfoldNode(log, extent, loadCount);
        return;
      }
      endIndex = extent.endIndex();
      bytes += extent.getRecordBytes();
    }
    new RecordRead(
            loader,
            context.damageHandler(),
            log,
            startIndex,
            endIndex,
            2 * READ_BYTES,
            records -> relocateRecords(log, records, loadCount))
        .startRound();
  }

  /** Replaces {@code node} in the index root with its children. */
  private void unfoldNode(IndexedLog log, Extent node, int loadCount) {
    loader.loadExtents(
        List.of(node),
        result -> {
          // The node may have been clipped or discarded during the load.
          int position = log.findPosition(node.firstIndex());
          Extent current = position < log.getExtentCount() ? log.getExtent(position) : null;
          if (current != null
              && current.offset() == node.offset()
              && current.stream() == node.stream()) {
            replaceWithChildren(log, current, result);
          }
          loader.releaseContent(result.content());
          compactLog(log, loadCount + 1);
        });
  }

  private void replaceWithChildren(IndexedLog log, Extent node, ExtentLoader.Result result) {
    Disk.ReadFailure failure = result.findFailure(0, node);
    if (failure != null) {
      context.damageHandler().handleUnreadable(log, node, failure);
      return;
    }
    if (log.clearUnreadable(node.firstIndex(), node.endIndex())) {
      context.damageHandler().handleReadable(log);
    }
    try {
      for (Extent child :
          ExtentCodec.decodeNode(log.getId(), node, Unpooled.wrappedBuffer(result.content()))) {
        context.table().putExtent(log, child);
      }
    } catch (MalformedDataException e) {
      context.damageHandler().handleDamage(log, node.firstIndex(), node.endIndex());
    }
  }

  private void relocateRecords(IndexedLog log, RecordBatch records, int loadCount) {
    context.writer().relocateRecords(log, records);
    DataStream archive = context.streams().archive();
    if (archive.getEndOffset() - archive.getDurableOffset() >= FLUSH_BYTES) {
      archive.flush(() -> compactLog(log, STEP_LOAD_COUNT));
    } else {
      compactLog(log, loadCount + 1);
    }
  }
}
