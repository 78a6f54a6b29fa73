package io.puffinwal.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.ExtentCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One read of consecutive records. Each round plans extents from the index root, expands nodes one
 * level at a time, then loads and verifies the chunks. A checksum failure or read error counts only
 * if neither the log nor the set of files changed during the round; otherwise the round is
 * repeated.
 */
final class RecordRead {
  private static final int MAX_ROUND_EXTENTS = 1024;
  private static final int MAX_ROUND_BYTES = 8 << 20;

  private final ExtentLoader loader;
  private final DamageHandler damageHandler;
  private final IndexedLog log;
  private final long startIndex;
  private final long endIndex;
  private final Consumer<RecordBatch> callback;
  private final List<ByteBuf> parts = new ArrayList<>(1);
  private long nextIndex;
  private long remainingBytes;
  private boolean isLimitReached;
  private long version;
  private boolean isRoundStale;

  /** The parameters are those of {@link io.puffinwal.storage.LogStore#readRecords}. */
  RecordRead(
      ExtentLoader loader,
      DamageHandler damageHandler,
      IndexedLog log,
      long startIndex,
      long endIndex,
      int maxBytes,
      Consumer<RecordBatch> callback) {
    this.loader = loader;
    this.damageHandler = damageHandler;
    this.log = log;
    this.startIndex = startIndex;
    this.endIndex = endIndex;
    this.callback = callback;
    nextIndex = startIndex;
    remainingBytes = maxBytes;
  }

  /** Reads the next records, or passes the result to the callback. */
  void startRound() {
    Plan plan = new Plan();
    if (!isLimitReached && nextIndex < endIndex) {
      int position = log.findPosition(nextIndex);
      while (position < log.getExtentCount() && plan.addExtent(log.getExtent(position))) {
        position++;
      }
    }
    if (plan.extents.isEmpty()) {
      finishRead();
      parts.forEach(part -> loader.releaseContent(part.array()));
    } else {
      version = loader.getVersion(log);
      loadPlan(plan);
    }
  }

  private void loadPlan(Plan plan) {
    if (plan.hasNodes) {
      loader.loadExtents(
          plan.extents.stream().filter(Extent::isNode).toList(),
          result -> expandNodes(plan.extents, result));
    } else {
      loader.loadExtents(plan.extents, result -> collectRecords(plan.extents, result));
    }
  }

  private void expandNodes(List<Extent> extents, LoadedExtents result) {
    byte[] content = result.content();
    isRoundStale = version != loader.getVersion(log);
    Plan plan = new Plan();
    int offset = 0;
    for (Extent extent : extents) {
      if (!extent.isNode()) {
        plan.addExtent(extent);
        continue;
      }
      if (reportIfUnreadable(extent, offset, result)) {
        break;
      }
      List<Extent> children;
      try {
        children =
            ExtentCodec.decodeNode(
                log.getId(), extent, Unpooled.wrappedBuffer(content, offset, extent.length()));
      } catch (MalformedDataException e) {
        loader.releaseContent(content);
        reportDamage(extent.firstIndex(), extent.endIndex());
        startRound();
        return;
      }
      children.forEach(plan::addExtent);
      offset += extent.length();
      if (plan.isFull()) {
        break;
      }
    }
    loader.releaseContent(content);
    loadPlan(plan);
  }

  private void collectRecords(List<Extent> chunks, LoadedExtents result) {
    isRoundStale = version != loader.getVersion(log);
    ByteBuf data = Unpooled.wrappedBuffer(result.content());
    RecordCollector collector = new RecordCollector(result.content());
    int offset = 0;
    for (Extent chunk : chunks) {
      if (!reportIfUnreadable(chunk, offset, result) && !isLimitReached) {
        ChunkVerifier.verifyChunk(log.getId(), chunk, data, offset, collector);
      }
      offset += chunk.length();
    }
    if (collector.collectedBytes > 0) {
      parts.add(data.writerIndex(collector.collectedBytes));
    } else {
      loader.releaseContent(result.content());
    }
    startRound();
  }

  /**
   * Returns true if the load of {@code extent} failed. The read ends when it reaches that extent.
   */
  private boolean reportIfUnreadable(Extent extent, int offset, LoadedExtents result) {
    Disk.ReadFailure failure = result.findFailure(offset, extent);
    if (failure != null && !isRoundStale) {
      damageHandler.handleUnreadable(log, extent, failure);
      isLimitReached |= extent.firstIndex() == nextIndex;
    }
    return failure != null;
  }

  private boolean acceptRecord(int recordBytes) {
    isLimitReached = recordBytes > remainingBytes && nextIndex > startIndex;
    if (!isLimitReached) {
      remainingBytes -= recordBytes;
      nextIndex++;
    }
    return !isLimitReached;
  }

  private void reportDamage(long damagedStartIndex, long damagedEndIndex) {
    if (!isRoundStale) {
      damageHandler.handleDamage(log, damagedStartIndex, damagedEndIndex);
    }
  }

  private void finishRead() {
    if (nextIndex == startIndex) {
      callback.accept(RecordBatch.createEmpty(startIndex));
      return;
    }
    if (log.clearUnreadable(startIndex, nextIndex)) {
      damageHandler.handleReadable(log);
    }
    ByteBuf data =
        parts.size() == 1
            ? parts.getFirst()
            : Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new));
    // Records may have been discarded while the disk was being read.
    callback.accept(
        new RecordBatch(startIndex, (int) (nextIndex - startIndex), data)
            .slice(startIndex, log.findMissingIndex(startIndex)));
  }

  /** Moves the verified records that the caller asked for to the start of the loaded content. */
  private final class RecordCollector implements ChunkVerifier.Visitor {
    private final byte[] content;
    private int collectedBytes;

    RecordCollector(byte[] content) {
      this.content = content;
    }

    @Override
    public void visitDamage(long damagedStartIndex, long damagedEndIndex) {
      reportDamage(damagedStartIndex, damagedEndIndex);
    }

    @Override
    public boolean visitRecord(long index, int offset, int recordBytes) {
      if (index == nextIndex && acceptRecord(recordBytes)) {
        if (offset != collectedBytes) {
          System.arraycopy(content, offset, content, collectedBytes, recordBytes);
        }
        collectedBytes += recordBytes;
      }
      return !isLimitReached;
    }
  }

  /** Contiguous extents from the next index on, until their size exceeds the remaining bytes. */
  private final class Plan {
    private final List<Extent> extents = new ArrayList<>();
    private long planEndIndex = nextIndex;
    private long recordBytes;
    private long loadedBytes;
    private boolean hasNodes;

    boolean isFull() {
      return planEndIndex >= endIndex
          || (recordBytes > remainingBytes && !extents.isEmpty())
          || loadedBytes >= MAX_ROUND_BYTES
          || extents.size() == MAX_ROUND_EXTENTS;
    }

    /** Returns false if the plan is full or does not continue with {@code extent}. */
    boolean addExtent(Extent extent) {
      if (isFull() || extent.firstIndex() > planEndIndex) {
        return false;
      }
      Extent clipped = extent.clipTo(planEndIndex, endIndex);
      extents.add(clipped);
      planEndIndex = clipped.endIndex();
      recordBytes += clipped.getRecordBytes();
      loadedBytes += clipped.length();
      hasNodes |= clipped.isNode();
      return true;
    }
  }
}
