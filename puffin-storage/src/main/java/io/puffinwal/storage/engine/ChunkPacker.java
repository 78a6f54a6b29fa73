package io.puffinwal.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.VarIntBuffer;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.ExtentCodec;
import io.puffinwal.storage.index.ExtentList;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Shrinks the index roots of a long replay, which cannot fold because it must not write (R20). It
 * keeps runs of journal chunks on the heap in their disk encoding, and puts a placeholder for each
 * in the root. Not thread-safe.
 *
 * <p>A placeholder is a node of {@link #PLACEHOLDER_LEVEL} that spans its chunks' offsets, and
 * whose length is its run's number. It can be clipped, but must be unpacked before it is read.
 */
final class ChunkPacker {
  private static final int PLACEHOLDER_LEVEL = 255;
  private static final int MIN_RUN_LENGTH = 8;
  private static final int MAX_RUN_LENGTH = 1024;

  /** The range of an extent's length. */
  private static final int MAX_RUN_COUNT = 1 << 24;

  private final LogTable table;
  private final ByteBuf encodedRun = new VarIntBuffer();
  private List<byte[]> runs = new ArrayList<>();
  private long remainingChunkCount;

  /** Packs nothing until the replay has added {@code maxUnpackedCount} chunks. */
  ChunkPacker(LogTable table, long maxUnpackedCount) {
    this.table = table;
    remainingChunkCount = maxUnpackedCount;
  }

  /** Adds a replayed chunk like {@link LogTable#putExtent}. */
  void putChunk(IndexedLog log, Extent chunk) {
    table.putExtent(log, chunk);
    if (--remainingChunkCount < 0 && runs.size() < MAX_RUN_COUNT) {
      packLastChunks(log);
    }
  }

  private void packLastChunks(IndexedLog log) {
    int endPosition = log.getExtentCount();
    int startPosition = endPosition;
    long firstIndex = log.getStoredEndIndex();
    long lowOffset = Long.MAX_VALUE;
    long endOffset = 0;
    long recordBytes = 0;
    while (startPosition > Math.max(0, endPosition - MAX_RUN_LENGTH)) {
      Extent chunk = log.getExtent(startPosition - 1);
      if (chunk.isNode() || chunk.stream() != StreamId.JOURNAL || chunk.endIndex() != firstIndex) {
        break;
      }
      startPosition--;
      firstIndex = chunk.firstIndex();
      lowOffset = Math.min(lowOffset, chunk.offset());
      endOffset = Math.max(endOffset, chunk.getEndOffset());
      recordBytes += chunk.getRecordBytes();
    }
    if (endPosition - startPosition < MIN_RUN_LENGTH) {
      return;
    }
    long endIndex = log.getStoredEndIndex();
    int meanRecordBytes = (int) Math.ceilDiv(recordBytes, endIndex - firstIndex);
    Extent placeholder =
        new Extent(
                firstIndex,
                endIndex,
                StreamId.JOURNAL,
                endOffset,
                runs.size(),
                PLACEHOLDER_LEVEL,
                0,
                meanRecordBytes)
            .withLowOffset(lowOffset);
    ExtentCodec.encodeExtents(log, startPosition, endPosition, encodedRun.clear());
    runs.add(ByteBufUtil.getBytes(encodedRun));
    log.replaceExtents(startPosition, endPosition, placeholder);
    if (endPosition - startPosition > MIN_RUN_LENGTH) {
      log.trimCapacity();
    }
    table.adjustLiveBytes(placeholder.getRecordBytes() - recordBytes);
  }

  /** Replaces each placeholder of {@code log} that {@code isSelected} accepts with its chunks. */
  void unpackChunks(IndexedLog log, Predicate<Extent> isSelected) {
    unpackChunks(log, isSelected, _ -> {});
  }

  private void unpackChunks(
      IndexedLog log, Predicate<Extent> isSelected, Consumer<IndexedLog> foldIndex) {
    if (runs.isEmpty()) {
      return;
    }
    // Inserting in the middle of the root would take quadratic time.
    ExtentList suffix = new ExtentList();
    for (int position = 0; position < log.getExtentCount(); position++) {
      Extent extent = log.getExtent(position);
      if (suffix.getExtentCount() > 0 || (isPlaceholder(extent) && isSelected.test(extent))) {
        suffix.putExtent(extent);
      }
    }
    log.replaceExtents(log.getExtentCount() - suffix.getExtentCount(), log.getExtentCount());
    for (int position = 0; position < suffix.getExtentCount(); position++) {
      Extent extent = suffix.getExtent(position);
      if (isPlaceholder(extent) && isSelected.test(extent)) {
        appendChunks(log, extent);
        foldIndex.accept(log);
      } else {
        log.putExtent(extent);
      }
    }
  }

  /** Unpacks all logs, and calls {@code foldIndex} after each run so that no root grows large. */
  void unpackAllChunks(Consumer<IndexedLog> foldIndex) {
    table.listLogs().forEach(log -> unpackChunks(log, _ -> true, foldIndex));
    runs = List.of();
  }

  private void appendChunks(IndexedLog log, Extent placeholder) {
    long startIndex = placeholder.firstIndex();
    long endIndex = placeholder.endIndex();
    ByteBuf run = Unpooled.wrappedBuffer(runs.get(placeholder.length()));
    table.adjustLiveBytes(-placeholder.getRecordBytes());
    for (Extent chunk : ExtentCodec.decodeExtents(run)) {
      if (chunk.endIndex() > startIndex && chunk.firstIndex() < endIndex) {
        Extent retainedPart = chunk.clipTo(startIndex, endIndex);
        log.putExtent(retainedPart);
        table.adjustLiveBytes(retainedPart.getRecordBytes());
      }
    }
  }

  private static boolean isPlaceholder(Extent extent) {
    return extent.level() == PLACEHOLDER_LEVEL;
  }
}
