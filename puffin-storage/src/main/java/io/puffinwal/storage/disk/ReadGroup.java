package io.puffinwal.storage.disk;

import static io.puffinwal.storage.disk.DirectIo.BLOCK_BYTES;

import io.puffinwal.storage.disk.Disk.Read;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Nearby, ascending reads of one file that share aligned direct I/O requests. */
final class ReadGroup {

  /** Transferring a gap up to this size costs less than another request. */
  private static final int MAX_GAP_BYTES = 32 << 10;

  /** A request occupies the device as long as transferring this many more bytes would. */
  private static final int REQUEST_COST_BYTES = 32 << 10;

  private static final int BUFFER_BYTES = 256 << 10;
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> DirectIo.allocateAlignedBuffer(BUFFER_BYTES));

  private final List<Read> reads;
  private volatile @Nullable IOException failure;

  private ReadGroup(List<Read> reads) {
    this.reads = reads;
  }

  static List<ReadGroup> groupReads(List<Read> unorderedReads) {
    List<Read> reads = new ArrayList<>(unorderedReads);
    reads.sort(Comparator.comparing(Read::fileName).thenComparingLong(Read::fileOffset));
    List<ReadGroup> groups = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= reads.size(); end++) {
      if (end == reads.size() || !canJoin(reads.get(start), reads.get(end - 1), reads.get(end))) {
        groups.add(new ReadGroup(reads.subList(start, end)));
        start = end;
      }
    }
    return groups;
  }

  private static boolean canJoin(Read first, Read previous, Read next) {
    long gapBytes = next.fileOffset() - getEndOffset(previous);
    return gapBytes >= 0
        && gapBytes <= MAX_GAP_BYTES
        && getEndOffset(next) - (first.fileOffset() & -BLOCK_BYTES) <= BUFFER_BYTES
        && next.fileName().equals(first.fileName());
  }

  private static long getEndOffset(Read read) {
    return read.fileOffset() + read.length();
  }

  /** Returns the reads of the completed {@code groups} that failed. */
  static List<Disk.ReadFailure> listFailures(List<ReadGroup> groups) {
    List<Disk.ReadFailure> failures = new ArrayList<>();
    for (ReadGroup group : groups) {
      IOException cause = group.failure;
      if (cause != null) {
        group.reads.forEach(read -> failures.add(new Disk.ReadFailure(read, cause)));
      }
    }
    return failures;
  }

  void setFailure(IOException cause) {
    failure = cause;
  }

  String getFileName() {
    return reads.getFirst().fileName();
  }

  /** Returns the device time of this group's largest request, as a number of bytes. */
  int getCostBytes() {
    long spanBytes = getEndOffset(reads.getLast()) - reads.getFirst().fileOffset();
    return REQUEST_COST_BYTES + Math.clamp(spanBytes, BLOCK_BYTES, BUFFER_BYTES);
  }

  void readFrom(FileChannel channel) throws IOException {
    ByteBuffer buffer = BUFFER.get();
    long endOffset = (getEndOffset(reads.getLast()) + BLOCK_BYTES - 1) & -BLOCK_BYTES;
    // A read that ends at a truncated file's unaligned end is short, but complete.
    for (long offset = reads.getFirst().fileOffset() & -BLOCK_BYTES;
        offset < getEndOffset(reads.getLast()); ) {
      buffer.clear().limit((int) Math.min(BUFFER_BYTES, endOffset - offset));
      int length = channel.read(buffer, offset);
      if (length <= 0) {
        throw new EOFException("File is truncated: offset=" + offset);
      }
      for (Read read : reads) {
        long start = Math.max(offset, read.fileOffset());
        long end = Math.min(offset + length, getEndOffset(read));
        if (start < end) {
          buffer.get(
              (int) (start - offset),
              read.destination(),
              read.destinationOffset() + (int) (start - read.fileOffset()),
              (int) (end - start));
        }
      }
      offset += length;
    }
  }
}
