package io.puffinwal.storage.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.Disk.Read;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * An append-only sequence of bytes, stored in files of equal size. Appended bytes are readable at
 * once. One write is in progress at a time, so they become durable in order.
 *
 * <p>Used on the event loop, with two exceptions. Any thread may call {@link #addReads}. One other
 * thread may append while the loop neither appends nor calls {@link #flush}.
 */
public final class DataStream {
  /** A group commit may have to wait for one archive write at the device. */
  private static final int MAX_ARCHIVE_WRITE_BYTES = 1 << 20;

  private record Flush(long endOffset, Runnable onDurable) {}

  private final StreamFiles files;
  private final FilePool pool;
  private final Disk disk;
  private final FailureLatch latch;
  private final PageBuffer buffer;
  private final ByteBuf zeros;
  private final int zeroBlockCrc;
  private final int fileBytes;
  private final ArrayDeque<Flush> flushes = new ArrayDeque<>();

  /** Covers the sources of appends, which unlike the pages are in the processor's cache. */
  private final CRC32C appendedCrc = new CRC32C();

  private long nextFileNumber;
  private long releasedBytes;
  private long writtenBytes;
  private boolean isWriting;
  private boolean isPaused;

  DataStream(
      StreamFiles files,
      FilePool pool,
      PagePool pages,
      Disk disk,
      FailureLatch latch,
      long cacheBytes,
      long endOffset) {
    this.files = files;
    this.pool = pool;
    this.disk = disk;
    this.latch = latch;
    fileBytes = files.getFileBytes();
    buffer = new PageBuffer(pages, cacheBytes, endOffset);
    zeros = Unpooled.wrappedBuffer(new byte[disk.getBlockBytes()]);
    zeroBlockCrc = Fingerprint.computeZeroBlockCrc(disk.getBlockBytes());
    nextFileNumber = endOffset / fileBytes;
    releasedBytes =
        (nextFileNumber - files.getFileNumbers().headSet(nextFileNumber).size()) * fileBytes;
  }

  public StreamId getId() {
    return files.getId();
  }

  /** Returns the offset of the first file that has not been released, or the end offset. */
  public long getStartOffset() {
    var fileNumbers = files.getFileNumbers();
    return fileNumbers.isEmpty() ? getEndOffset() : fileNumbers.firstLong() * fileBytes;
  }

  public boolean hasFile(long fileNumber) {
    return files.findFileName(fileNumber) != null;
  }

  public long getEndOffset() {
    return buffer.getEndOffset();
  }

  public long getDurableOffset() {
    return buffer.getDurableOffset();
  }

  /** Returns the bytes below the end offset whose files have not been released. */
  public long getUsedBytes() {
    return getEndOffset() - releasedBytes;
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  public boolean isWriting() {
    return isWriting;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** A paused stream finishes its write in progress, and starts no other. */
  public void setPaused(boolean newIsPaused) {
    boolean isResumed = isPaused && !newIsPaused;
    isPaused = newIsPaused;
    if (isResumed && !latch.isStopped()) {
      continueWriting();
    }
  }

  /** Returns the offset of the appended bytes. */
  public long appendBytes(ByteBuf source, int sourceIndex, int length) {
    long offset = getEndOffset();
    if (getId() == StreamId.JOURNAL) {
      appendedCrc.update(source.nioBuffer(sourceIndex, length));
    }
    buffer.appendBytes(source, sourceIndex, length);
    return offset;
  }

  /** Returns the CRC32C of the journal's appends since the previous call, except those of zeros. */
  public int takeAppendedCrc() {
    int crc = (int) appendedCrc.getValue();
    appendedCrc.reset();
    return crc;
  }

  /** Appends at most one block of zeros. */
  public void appendZeros(int length) {
    buffer.appendBytes(zeros, 0, length);
  }

  /** Overwrites unflushed bytes within one block. */
  public void setBytes(long offset, ByteBuf source) {
    buffer.setBytes(offset, source);
  }

  /** Returns the CRC32C of the unflushed range [startOffset, endOffset). */
  private int computeCrc32c(long startOffset, long endOffset) {
    CRC32C crc = new CRC32C();
    for (ByteBuffer slice : buffer.sliceRange(startOffset, endOffset)) {
      crc.update(slice);
    }
    return (int) crc.getValue();
  }

  /**
   * Pads the stream to a block boundary and writes it. {@code onDurable} runs during this call if
   * everything is durable already.
   */
  public void flush(Runnable onDurable) {
    appendZeros((int) -getEndOffset() & (disk.getBlockBytes() - 1));
    flushes.add(new Flush(getEndOffset(), onDurable));
    prepareFiles(getReservedBytes(), false);
    continueWriting();
  }

  /**
   * Runs {@code onDurable} once all earlier flushes are complete, which may be during this call.
   */
  public void runAfterFlushes(Runnable onDurable) {
    if (flushes.isEmpty()) {
      onDurable.run();
    } else {
      flushes.add(new Flush(flushes.getLast().endOffset(), onDurable));
    }
  }

  /** Requests the files up to {@code lookaheadBytes} after the end offset. */
  public void prepareFiles(long lookaheadBytes, boolean isPreallocationAllowed) {
    while (nextFileNumber * fileBytes < getEndOffset() + lookaheadBytes) {
      long fileNumber = nextFileNumber++;
      if (!files.isComplete(fileNumber)) {
        pool.acquireFile(
            getId().getFileName(fileNumber),
            isPreallocationAllowed,
            () -> {
              files.addFile(fileNumber);
              continueWriting();
            });
      }
    }
  }

  /**
   * Returns the bytes after a flush whose file must exist before it is written. The file of the
   * journal's next header thus always exists, and its absence is a loss, not the journal's end.
   */
  private int getReservedBytes() {
    return getId() == StreamId.JOURNAL ? 1 : 0;
  }

  private boolean hasFilesFor(Flush flush) {
    long endOffset = flush.endOffset() + getReservedBytes();
    for (long offset = getDurableOffset();
        offset < endOffset;
        offset = (offset | (fileBytes - 1)) + 1) {
      if (!files.isComplete(offset / fileBytes)) {
        return false;
      }
    }
    return true;
  }

  private void continueWriting() {
    while (!flushes.isEmpty()
        && flushes.element().endOffset() <= getDurableOffset()
        && hasFilesFor(flushes.element())) {
      flushes.remove().onDurable().run();
    }
    if (isWriting || isPaused || flushes.isEmpty() || latch.isStopped()) {
      return;
    }
    long start = getDurableOffset();
    String fileName = files.findFileName(start / fileBytes);
    if (fileName == null || !hasFilesFor(flushes.element())) {
      return;
    }
    int maxBytes =
        getId() == StreamId.JOURNAL ? fileBytes : Math.min(fileBytes, MAX_ARCHIVE_WRITE_BYTES);
    long end = Math.min(flushes.getLast().endOffset(), (start | (maxBytes - 1)) + 1);
    isWriting = true;

    disk.write(
        fileName,
        start % fileBytes,
        buffer.sliceRange(start, end),
        getId().getWriteClass(),
        latch.createCompletion(
            () -> {
              isWriting = false;
              writtenBytes += end - start;
              recordFingerprint(start, end);
              buffer.setDurableOffset(end);
              continueWriting();
            }));
  }

  /** Prefers a block that is not zero, because zeros also match a file that was never written. */
  private void recordFingerprint(long startOffset, long endOffset) {
    int blockBytes = disk.getBlockBytes();
    for (long offset = endOffset - blockBytes; offset >= startOffset; offset -= blockBytes) {
      int crc = computeCrc32c(offset, offset + blockBytes);
      if (crc != zeroBlockCrc || offset % fileBytes == 0) {
        files.setFingerprint(new Fingerprint(getId(), offset, crc));
        return;
      }
    }
  }

  /**
   * Copies the buffered part of a range to {@code destination} and adds the rest to {@code reads}.
   * Parts that do not exist are zeroed.
   *
   * @param isCacheAllowed false to read every durable byte from the disk
   */
  public void addReads(
      long offset,
      int length,
      byte[] destination,
      int destinationOffset,
      boolean isCacheAllowed,
      List<Read> reads) {

    while (true) {
      long bufferedOffset = isCacheAllowed ? buffer.getStartOffset() : getDurableOffset();
      int diskLength = Math.clamp(bufferedOffset - offset, 0, length);
      boolean isBeyondEnd = offset + length > getEndOffset();
      if (isBeyondEnd) {
        Arrays.fill(destination, destinationOffset, destinationOffset + length, (byte) 0);
      }
      // The copy fails if the event loop evicts a page meanwhile.
      if (diskLength == length
          || isBeyondEnd
          || buffer.tryCopyBytes(
              offset + diskLength,
              length - diskLength,
              destination,
              destinationOffset + diskLength)) {
        files.addReads(offset, diskLength, destination, destinationOffset, reads);
        return;
      }
    }
  }

  /** Sets how much of the stream's end stays in memory. Evicted pages return to the pool. */
  public void setCacheBytes(long cacheBytes) {
    buffer.setRetainedBytes(cacheBytes);
  }

  /** Limits the memory tier independently of {@link #setCacheBytes}. */
  public void setCacheGrowthLimitBytes(long sizeBytes) {
    buffer.setGrowthLimitBytes(sizeBytes);
  }

  /** Returns the offset from which the stream is in memory. */
  public long getCachedOffset() {
    return buffer.getStartOffset();
  }

  /** Returns the numbers of the files that end at or below {@code offset}, in ascending order. */
  public long[] listFilesBelow(long offset) {
    return files.getFileNumbers().headSet(offset / fileBytes).toLongArray();
  }

  List<Fingerprint> listFingerprints() {
    return files.listFingerprints();
  }

  /** Returns a durable file that nothing refers to any more to the pool. */
  public void releaseFile(long fileNumber) {
    releasedBytes += fileBytes;
    pool.releaseFile(files.removeFile(fileNumber));
    // The memory tier grows only to the retained span. Another thread may append to the archive.
    if (getId() == StreamId.JOURNAL) {
      buffer.evictPagesBelow(Math.min(getStartOffset(), getDurableOffset()));
    }
  }
}
