package io.puffinwal.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.storage.ReadCost;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * One read of consecutive records. The event loop creates it from the index root. One thread then
 * alternates {@link #selectLoads} and {@link #acceptLoads}, which expand nodes and verify chunks,
 * and the loop takes the result.
 */
final class RecordRead implements ChunkVerifier.Visitor {
  /** Bounds one round, and the disk requests after which a read returns what it has. */
  private static final int MAX_CHUNK_COUNT = 256;

  private static final int MAX_ROUND_BYTES = 8 << 20;

  private final IndexedLog log;
  private final long startIndex;
  private final int rewriteCount;
  private final long cachedOffset;
  private final ReadFindings findings = new ReadFindings();
  private final ByteBufAllocator allocator;
  private final ReadCost cost;

  /** Contiguous, and starts at {@link #nextIndex}. */
  private final ArrayDeque<Extent> pendingExtents = new ArrayDeque<>(4);

  /** The first pending extents, during a round. */
  private final List<Extent> roundExtents = new ArrayList<>();

  private List<Extent> loads = List.of();
  private ByteBuf data = Unpooled.EMPTY_BUFFER;

  // The verified records of the current chunk, which are adjacent and are copied together.
  private int verifiedEndOffset;
  private int verifiedBytes;

  private long nextIndex;
  private long remainingBytes;
  private int diskRequestCount;
  private boolean isLimitReached;

  /**
   * The range and size are as for {@link io.puffinwal.storage.LogStore#readRecords}.
   *
   * @param reader will perform the loads
   */
  RecordRead(ExtentReader reader, IndexedLog log, long startIndex, long endIndex, int maxBytes) {
    this.log = log;
    this.startIndex = startIndex;
    rewriteCount = log.rewriteCount;
    cachedOffset = reader.getCachedOffset();
    allocator = reader.disk().getAllocator();
    nextIndex = startIndex;
    remainingBytes = maxBytes;
    long index = startIndex;
    for (int position = log.findPosition(index);
        position < log.getExtentCount() && index < endIndex;
        position++) {
      Extent extent = log.getExtent(position);
      if (extent.firstIndex() > index) {
        break;
      }
      pendingExtents.add(extent.clipTo(index, endIndex));
      index = extent.endIndex();
    }
    cost = estimateCost(maxBytes);
  }

  private ReadCost estimateCost(int maxBytes) {
    long responseBytes = 0;
    long requestCount = 0;
    for (Extent extent : pendingExtents) {
      long limitBytes =
          responseBytes == 0
              ? Math.max(maxBytes, extent.meanRecordBytes())
              : maxBytes - responseBytes;
      long bytes = Math.min(extent.getRecordBytes(), limitBytes);
      if (bytes <= 0) {
        break;
      }
      responseBytes += bytes;
      if (extent.stream() == StreamId.ARCHIVE || extent.getLowOffset() < cachedOffset) {
        requestCount +=
            extent.level()
                + Math.ceilDiv(extent.estimateChunkCount() * bytes, extent.getRecordBytes());
      }
    }
    return new ReadCost((int) responseBytes, (int) Math.min(requestCount, MAX_CHUNK_COUNT));
  }

  ReadCost getCost() {
    return cost;
  }

  int getDiskRequestCount() {
    return diskRequestCount;
  }

  /**
   * Completes {@code reads} together, so that their disk requests are merged and parallel. Blocks.
   */
  static void performReads(List<RecordRead> reads, ExtentReader reader) {
    while (true) {
      List<Extent> extents = new ArrayList<>();
      for (RecordRead read : reads) {
        extents.addAll(read.selectLoads());
      }
      if (extents.isEmpty()) {
        return;
      }
      LoadedExtents loaded = reader.loadExtents(extents);
      int offset = 0;
      for (RecordRead read : reads) {
        offset += read.acceptLoads(loaded, offset);
      }
      reader.releaseContent(loaded.content());
    }
  }

  /** Returns the nodes among the next extents, or else those chunks. It is empty at the end. */
  private List<Extent> selectLoads() {
    roundExtents.clear();
    isLimitReached |= diskRequestCount >= MAX_CHUNK_COUNT && nextIndex > startIndex;
    List<Extent> nodes = new ArrayList<>();
    long maxBytes = Math.clamp(remainingBytes, 0, MAX_ROUND_BYTES);
    long recordBytes = 0;
    long chunkCount = 0;
    while (!isLimitReached
        && !pendingExtents.isEmpty()
        && recordBytes <= maxBytes
        && chunkCount < MAX_CHUNK_COUNT) {
      Extent extent = pendingExtents.remove();
      roundExtents.add(extent);
      recordBytes += extent.getRecordBytes();
      chunkCount += extent.estimateChunkCount();
      if (extent.isNode()) {
        nodes.add(extent);
      }
    }
    loads = nodes.isEmpty() ? roundExtents : nodes;
    return loads;
  }

  /**
   * Returns the length of this read's part of {@code loaded}, which starts at {@code startOffset}.
   */
  private int acceptLoads(LoadedExtents loaded, int startOffset) {
    int length = 0;
    for (Extent extent : loads) {
      length += extent.length();
      diskRequestCount +=
          extent.stream() == StreamId.ARCHIVE || extent.offset() < cachedOffset ? 1 : 0;
    }
    if (!loads.isEmpty() && loads.getFirst().isNode()) {
      expandNodes(loaded, startOffset + length);
    } else {
      collectRecords(loaded, startOffset);
    }
    return length;
  }

  private void expandNodes(LoadedExtents loaded, int endOffset) {
    int offset = endOffset;
    for (Extent extent : roundExtents.reversed()) {
      if (extent.isNode()) {
        offset -= extent.length();
        List<Extent> children = findings.decodeNode(log.getId(), extent, loaded, offset);
        if (children.isEmpty()) {
          pendingExtents.clear();
        }
        children.reversed().forEach(pendingExtents::addFirst);
      } else {
        pendingExtents.addFirst(extent);
      }
    }
  }

  private void collectRecords(LoadedExtents loaded, int startOffset) {
    ByteBuf view = Unpooled.wrappedBuffer(loaded.content());
    int offset = startOffset;
    for (Extent chunk : loads) {
      if (!findings.addIfUnreadable(chunk, loaded, offset) && !isLimitReached) {
        ChunkVerifier.verifyChunk(log.getId(), chunk, view, offset, this);
      }
      if (verifiedBytes > 0) {
        data.writeBytes(loaded.content(), verifiedEndOffset - verifiedBytes, verifiedBytes);
        verifiedBytes = 0;
      }
      offset += chunk.length();
    }
    isLimitReached |= !loads.isEmpty() && nextIndex < loads.getLast().endIndex();
  }

  @Override
  public void visitDamage(long damagedStartIndex, long damagedEndIndex) {
    findings.addDamage(damagedStartIndex, damagedEndIndex);
  }

  @Override
  public boolean visitRecord(long index, int offset, int recordBytes) {
    if (index != nextIndex) {
      return true;
    }
    if (index == startIndex) {
      data = allocator.buffer(cost.responseBytes());
    } else if (recordBytes > remainingBytes) {
      isLimitReached = true;
      return false;
    }
    verifiedEndOffset = offset + recordBytes;
    verifiedBytes += recordBytes;
    remainingBytes -= recordBytes;
    nextIndex++;
    return true;
  }

  /**
   * Returns true if the read must be repeated: the log may now have other records at these indexes,
   * or a failure may be due to the reuse of a file.
   */
  boolean isStale(boolean wereFilesReleased) {
    return rewriteCount != log.rewriteCount || (wereFilesReleased && !findings.isEmpty());
  }

  /** Reports the findings, and returns the records that are still stored. */
  RecordBatch takeRecords(DamageHandler damageHandler) {
    if (nextIndex > startIndex && log.clearUnreadable(startIndex, nextIndex)) {
      damageHandler.handleReadable(log);
    }
    findings.reportTo(damageHandler, log);
    return new RecordBatch(startIndex, (int) (nextIndex - startIndex), data)
        .slice(startIndex, log.findMissingIndex(startIndex));
  }

  void releaseRecords() {
    data.release();
  }
}
