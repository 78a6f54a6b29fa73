package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.journal.JournalEntries.Gap;
import io.puffinwal.storage.stream.StreamFiles;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replays the journal from a checkpoint with blocking reads. A batch is known to have been durable
 * if a later header exists or the checkpoint includes it.
 *
 * <pre>
 * known durable  header, entries  data     result
 * yes            intact           any      applied; reads find damaged records
 * yes            damaged          any      a gap: state may be lost
 * no             intact           intact   applied
 * no             otherwise                 a torn write: discarded
 * </pre>
 */
public final class JournalScanner {
  private static final int MAX_WINDOW_BYTES = 4 << 20;

  /**
   * The outcome of a replay.
   *
   * @param endOffset where the next batch is to be written
   */
  public record Result(long endOffset, DiskMark mark, List<Gap> gaps, boolean hasTornWrite) {}

  private final Disk disk;
  private final StreamFiles files;
  private final Manifest manifest;
  private final int blockBytes;
  private byte[] window;
  private long windowOffset = Long.MAX_VALUE;

  public JournalScanner(Disk disk, StreamFiles files, Manifest manifest) {
    this.disk = disk;
    this.files = files;
    this.manifest = manifest;
    blockBytes = manifest.blockBytes();
    window = new byte[Math.min(MAX_WINDOW_BYTES, files.getFileBytes())];
  }

  /** Passes all entries from the checkpoint on to {@code handler}, and makes them durable. */
  public Result replayEntries(JournalEntries.Handler handler) throws IOException {
    Manifest.Checkpoint checkpoint = manifest.checkpoint();
    List<Gap> gaps = new ArrayList<>();
    DiskMark mark = checkpoint.mark();
    long appliedOffset = checkpoint.startOffset();
    long endOffset = appliedOffset;
    boolean hasTornWrite = false;
    BatchHeader lastHeader = null;
    for (BatchHeader header = findHeader(appliedOffset); header != null; ) {
      ByteBuf entries =
          Unpooled.wrappedBuffer(
              ByteBufUtil.getBytes(readRange(header.getEntryOffset(), header.entryBytes())));
      BatchHeader nextHeader = findHeader(header.getEndOffset(blockBytes));
      boolean wasDurable = nextHeader != null || header.offset() < checkpoint.endOffset();
      if (hasCrc(entries, header.entryCrc()) && (wasDurable || isDataIntact(header))) {
        if (header.offset() > appliedOffset) {
          gaps.add(new Gap(appliedOffset, header.offset()));
        }
        applyEntries(header, entries, handler);
        mark = header.mark().compareTo(mark) > 0 ? header.mark() : mark;
        appliedOffset = header.getEndOffset(blockBytes);
        endOffset = appliedOffset;
        lastHeader = header;
      } else {
        endOffset = header.offset();
        hasTornWrite = !wasDurable;
      }
      header = nextHeader;
    }
    endOffset = Math.max(endOffset, checkpoint.endOffset());
    if (endOffset > appliedOffset) {
      gaps.add(new Gap(appliedOffset, endOffset));
    }
    if (lastHeader != null) {
      syncFilesFrom(lastHeader.offset());
    }
    return new Result(endOffset, mark, gaps, hasTornWrite);
  }

  private static void applyEntries(
      BatchHeader header, ByteBuf entries, JournalEntries.Handler handler) throws IOException {
    try {
      JournalEntries.decodeEntries(entries, header.offset(), handler);
    } catch (MalformedDataException e) {
      throw new IOException(
          "Journal batch has a valid checksum but an invalid entry: offset=" + header.offset(), e);
    }
  }

  private void syncFilesFrom(long offset) throws IOException {
    for (long fileNumber : getFileNumbersFrom(offset).toLongArray()) {
      disk.syncFileBlocking(files.getId().getFileName(fileNumber));
    }
  }

  private LongSortedSet getFileNumbersFrom(long offset) {
    return files.getFileNumbers().tailSet(offset / files.getFileBytes());
  }

  /** Returns the first valid header at or after {@code startOffset}. */
  private @Nullable BatchHeader findHeader(long startOffset) {
    long fileBytes = files.getFileBytes();
    for (var fileNumbers = getFileNumbersFrom(startOffset).iterator(); fileNumbers.hasNext(); ) {
      long fileOffset = fileNumbers.nextLong() * fileBytes;
      for (long offset = Math.max(startOffset, fileOffset);
          offset < fileOffset + fileBytes;
          offset += blockBytes) {
        BatchHeader header =
            BatchHeader.decode(manifest.salt(), offset, readRange(offset, BatchHeader.SIZE_BYTES));
        if (header != null) {
          return header;
        }
      }
    }
    return null;
  }

  private boolean isDataIntact(BatchHeader header) {
    return hasCrc(readRange(header.getDataOffset(), header.dataBytes()), header.dataCrc());
  }

  private static boolean hasCrc(ByteBuf content, int expectedCrc) {
    return Wire.computeCrc32c(content, 0, content.readableBytes()) == expectedCrc;
  }

  /** Returns a view that is valid until the next call. Unreadable bytes are zero. */
  private ByteBuf readRange(long offset, int length) {
    if (offset < windowOffset || offset + length > windowOffset + window.length) {
      if (length > window.length) {
        window = new byte[length];
      }
      Arrays.fill(window, (byte) 0);
      windowOffset = offset;
      List<Disk.Read> reads = new ArrayList<>();
      // Separate reads are performed in parallel.
      int partBytes = MAX_WINDOW_BYTES / 8;
      for (int done = 0; done < window.length; done += partBytes) {
        files.addReads(
            offset + done, Math.min(partBytes, window.length - done), window, done, reads);
      }
      disk.readBlocking(reads);
    }
    return Unpooled.wrappedBuffer(window, (int) (offset - windowOffset), length);
  }
}
