package io.puffinwal.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Limits;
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
 *
 * <p>The cost is an estimate from mean record sizes. A read whose records turn out to exceed what
 * was reserved for it ends without a result, and states the {@link #getRequiredBytes}.
 */
final class RecordRead implements ChunkVerifier.Visitor {
  /** Bounds one round, and the disk requests after which a read returns what it has. */
  private static final int MAX_CHUNK_COUNT = 256;

  /** Bounds the loads of one round, for all reads of a task together. Holds the largest chunk. */
  private static final int MAX_ROUND_BYTES = Limits.MAX_RECORD_BYTES + LogUpdater.MAX_CHUNK_BYTES;

  /** The records may exceed twice their estimate by this much without a reservation. */
  private static final int TOLERANCE_BYTES = 16 << 10;

  static final int NO_RESERVATION = 0;

  private final IndexedLog log;
  private final long startIndex;
  private final int rewriteCount;
  private final long cachedOffset;
  private final ReadFindings findings = new ReadFindings();
  private final ByteBufAllocator allocator;
  private final ReadCost cost;
  private final int maxBytes;
  private final long allowedBytes;
  private final int initialBufferBytes;

  /** Contiguous, and starts at {@link #nextIndex}. */
  private final ArrayDeque<Extent> pendingExtents = new ArrayDeque<>(4);

  /** The first pending extents, during a round. */
  private final List<Extent> roundExtents = new ArrayList<>();

  private List<Extent> loads = List.of();
  private ByteBuf data = Unpooled.EMPTY_BUFFER;

  // The verified records of the current chunk, which are adjacent and are copied together.
  private int verifiedEndOffset;
  private int verifiedBytes;

  private int loadBytes;
  private int requiredBytes;
  private long nextIndex;
  private long remainingBytes;
  private int diskRequestCount;
  private boolean isLimitReached;

  /**
   * The range and size are as for {@link io.puffinwal.storage.LogStore#readRecords}.
   *
   * @param reader will perform the loads
   * @param reservedBytes at least {@code maxBytes}, or {@link #NO_RESERVATION}
   */
  RecordRead(
      ExtentReader reader,
      IndexedLog log,
      long startIndex,
      long endIndex,
      int maxBytes,
      int reservedBytes) {
    this.maxBytes = maxBytes;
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
    ReadCost estimate = estimateCost();
    initialBufferBytes = estimate.responseBytes();
    long toleratedBytes = 2L * estimate.responseBytes() + TOLERANCE_BYTES;
    allowedBytes = reservedBytes == NO_RESERVATION ? toleratedBytes : reservedBytes;
    cost =
        reservedBytes > toleratedBytes
            ? new ReadCost(reservedBytes, estimate.diskRequestCount())
            : estimate;
  }

  private ReadCost estimateCost() {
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

  /** Returns the reservation with which the read must be repeated, or 0 if it has a result. */
  int getRequiredBytes() {
    return requiredBytes;
  }

  int getDiskRequestCount() {
    return diskRequestCount;
  }

  /**
   * Completes {@code reads} together, so that their disk requests are merged and parallel. Blocks.
   */
  static void performReads(List<RecordRead> reads, ExtentReader reader) {
    ArrayDeque<RecordRead> pendingReads = new ArrayDeque<>(reads.size());
    reads.forEach(read -> read.enqueueUnlessComplete(pendingReads));
    while (!pendingReads.isEmpty()) {
      List<RecordRead> roundReads = new ArrayList<>();
      List<Extent> extents = new ArrayList<>();
      int roundBytes = 0;
      do {
        RecordRead read = pendingReads.remove();
        roundReads.add(read);
        extents.addAll(read.loads);
        roundBytes += read.loadBytes;
      } while (!pendingReads.isEmpty()
          && roundBytes + pendingReads.getFirst().loadBytes <= MAX_ROUND_BYTES);
      LoadedExtents loaded = reader.loadExtents(extents);
      int offset = 0;
      for (RecordRead read : roundReads) {
        read.acceptLoads(loaded, offset);
        offset += read.loadBytes;
        read.enqueueUnlessComplete(pendingReads);
      }
      reader.releaseContent(loaded.content());
    }
  }

  private void enqueueUnlessComplete(ArrayDeque<RecordRead> pendingReads) {
    selectLoads();
    loadBytes = 0;
    for (Extent extent : loads) {
      loadBytes += extent.length();
    }
    if (!loads.isEmpty()) {
      pendingReads.add(this);
    }
  }

  /** Selects the nodes among the next extents, or else those chunks, and nothing at the end. */
  private void selectLoads() {
    roundExtents.clear();
    isLimitReached |= diskRequestCount >= MAX_CHUNK_COUNT && nextIndex > startIndex;
    List<Extent> nodes = new ArrayList<>();
    long maxRecordBytes = Math.clamp(remainingBytes, 0, MAX_ROUND_BYTES);
    long recordBytes = 0;
    long extentBytes = 0;
    long chunkCount = 0;
    while (!isLimitReached
        && !pendingExtents.isEmpty()
        && recordBytes <= maxRecordBytes
        && chunkCount < MAX_CHUNK_COUNT
        && admitLoad(pendingExtents.getFirst(), recordBytes, extentBytes)) {
      Extent extent = pendingExtents.remove();
      roundExtents.add(extent);
      extentBytes += extent.length();
      recordBytes += extent.getRecordBytes();
      chunkCount += extent.estimateChunkCount();
      if (extent.isNode()) {
        nodes.add(extent);
      }
    }
    loads = nodes.isEmpty() ? roundExtents : nodes;
  }

  /**
   * Returns true if {@code extent} may follow the round's others, which have these sizes. A record
   * that is larger than an ordinary chunk is loaded only if the read can return it.
   */
  private boolean admitLoad(Extent extent, long roundRecordBytes, long roundExtentBytes) {
    boolean isLargeRecord =
        extent.length() > LogUpdater.MAX_CHUNK_BYTES
            && extent.getRecordCount() == 1
            && extent.isWholeChunk();
    if (roundExtents.isEmpty()) {
      return !isLargeRecord || admitRecord(extent.length());
    }
    return roundExtentBytes + extent.length() <= MAX_ROUND_BYTES
        && (!isLargeRecord || roundRecordBytes + extent.length() <= remainingBytes);
  }

  /** Returns true if the next record may be added to the result, and otherwise ends the read. */
  private boolean admitRecord(int recordBytes) {
    if (nextIndex > startIndex && recordBytes > remainingBytes) {
      isLimitReached = true;
    } else if (maxBytes - remainingBytes + recordBytes > allowedBytes) {
      requiredBytes = Math.max(maxBytes, recordBytes);
      isLimitReached = true;
    }
    return !isLimitReached;
  }

  /** This read's part of {@code loaded} starts at {@code startOffset}. */
  private void acceptLoads(LoadedExtents loaded, int startOffset) {
    for (Extent extent : loads) {
      diskRequestCount +=
          extent.stream() == StreamId.ARCHIVE || extent.offset() < cachedOffset ? 1 : 0;
    }
    if (loads.getFirst().isNode()) {
      expandNodes(loaded, startOffset + loadBytes);
    } else {
      collectRecords(loaded, startOffset);
    }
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
    isLimitReached |= nextIndex < loads.getLast().endIndex();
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
    if (!admitRecord(recordBytes)) {
      return false;
    }
    if (index == startIndex) {
      data = allocator.buffer(Math.max(initialBufferBytes, recordBytes));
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
