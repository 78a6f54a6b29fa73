package io.puffinwal.backup.read;

import io.puffinwal.backup.format.Block;
import io.puffinwal.backup.format.LogIndex;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.StoredRecord;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.client.LogRecord;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Reads consecutive records of one log, and requests the next blocks early. Not thread-safe. */
public final class LogScanner {
  private static final int MAX_PENDING_COUNT = 32;
  private static final int MAX_PENDING_BYTES = 4 << 20;

  private record PendingBlock(Block block, Future<List<StoredRecord>> records) {}

  private final ShardReader reader;
  private final String logName;
  private final long endSequence;
  private final Queue<PendingBlock> pendingBlocks = new ArrayDeque<>();
  private long nextSequence;
  private Iterator<StoredRecord> records = Collections.emptyIterator();

  // The next block to request. The view is null before the first request and after a failure.
  private @Nullable ShardView plannedView;
  private int runIndex;
  private int blockIndex;
  private long requestedSequence;

  /** Requests no block that starts at or after {@code endSequence}. */
  public LogScanner(ShardReader reader, String logName, long startSequence, long endSequence) {
    this.reader = reader;
    this.logName = logName;
    this.endSequence = endSequence;
    nextSequence = startSequence;
  }

  public boolean hasNextRecord() {
    return nextSequence < endSequence;
  }

  public LogRecord readRecord() throws IOException {
    return readStoredRecord().record();
  }

  StoredRecord readStoredRecord() throws IOException {
    if (!records.hasNext()) {
      records = reader.runQuery(this::readBlock).iterator();
    }
    nextSequence++;
    return records.next();
  }

  private List<StoredRecord> readBlock(ShardView view) throws IOException {
    boolean isPlanned = view.equals(plannedView);
    plannedView = null;
    if (!isPlanned) {
      pendingBlocks.clear();
      runIndex = view.findFirstRun(logName, tail -> tail.getEndSequence() > nextSequence);
      blockIndex = 0;
      requestedSequence = nextSequence;
    }
    requestBlocks(view);
    PendingBlock next = pendingBlocks.poll();
    if (next == null || next.block.startSequence() > nextSequence) {
      throw createAbsenceFailure(view);
    }
    List<StoredRecord> block = ConcurrentRequests.waitForResult(next.records);
    plannedView = view;
    return block.subList((int) (nextSequence - next.block.startSequence()), block.size());
  }

  private void requestBlocks(ShardView view) throws IOException {
    int pendingBytes = pendingBlocks.stream().mapToInt(next -> next.block.decodedBytes()).sum();
    while (requestedSequence < endSequence
        && runIndex < view.getCatalog().runs().size()
        && pendingBlocks.size() < MAX_PENDING_COUNT
        && pendingBytes < MAX_PENDING_BYTES) {
      Manifest manifest = view.scanManifest(runIndex);
      LogIndex log = manifest.findLog(logName);
      if (log == null || blockIndex == log.blocks().size()) {
        runIndex++;
        blockIndex = 0;
        continue;
      }
      Block block = log.blocks().get(blockIndex++);
      if (block.endSequence() > requestedSequence) {
        pendingBlocks.add(
            new PendingBlock(
                block,
                ConcurrentRequests.startRequest(
                    reader.getStore(), () -> manifest.readBlock(block))));
        pendingBytes += block.decodedBytes();
        requestedSequence = block.endSequence();
      }
    }
  }

  private IOException createAbsenceFailure(ShardView view) throws IOException {
    if (view.getExpiryMillis() > 0) {
      return new IOException(
          "The record has expired during the read: log=%s sequence=%d"
              .formatted(logName, nextSequence));
    }
    return new DamagedObjectException(
        view.getShard().getUploadDirectory(),
        "with log=%s sequence=%d is missing".formatted(logName, nextSequence));
  }
}
