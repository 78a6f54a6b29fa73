package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.journal.JournalEntries.Gap;
import io.puffinwal.storage.stream.StreamFiles;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the journal from a checkpoint with blocking reads. A batch is known to have been durable
 * if a later header exists or the manifest includes it. A read error fails the replay.
 *
 * <pre>
 * known durable  header, entries, chain  data     result
 * yes            intact                  any      applied; damaged data makes its files suspect
 * yes            damaged                 any      a gap: state may be lost
 * no             intact                  intact   applied
 * no             otherwise                        a torn write: discarded
 * </pre>
 *
 * <p>A header is ignored if the manifest or a preceding header shows that a later process had taken
 * over the journal at its offset.
 */
public final class JournalScanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(JournalScanner.class);

  /**
   * The outcome of a replay.
   *
   * @param endOffset where the next batch is to be written
   * @param lastHeaderCrc what the next batch is chained to
   * @param startCount the highest that the manifest or any header has
   * @param suspectFiles the numbers of the files that overlap a gap or damaged data
   * @param hasFormat1Batch true if the replay includes a batch of format 1
   * @param hasCheckpointMark true if it includes a batch with the mark of the manifest's checkpoint
   */
  public record Result(
      long endOffset,
      DiskMark mark,
      List<Gap> gaps,
      boolean hasTornWrite,
      int lastHeaderCrc,
      int startCount,
      LongSortedSet suspectFiles,
      boolean hasFormat1Batch,
      boolean hasCheckpointMark) {}

  private final Disk disk;
  private final StreamFiles files;
  private final Manifest manifest;
  private final int blockBytes;
  private final JournalReader reader;

  public JournalScanner(RetryingReader diskReader, StreamFiles files, Manifest manifest) {
    disk = diskReader.disk();
    this.files = files;
    this.manifest = manifest;
    blockBytes = manifest.blockBytes();
    reader = new JournalReader(diskReader, files, manifest.checkpoint().startOffset());
  }

  /**
   * Passes all entries from the checkpoint on to {@code handler}, and makes them durable.
   *
   * @param excludedGaps ranges whose batches are not applied even if they are intact
   */
  public Result replayEntries(JournalEntries.Handler handler, List<Gap> excludedGaps)
      throws IOException {
    Manifest.Checkpoint checkpoint = manifest.checkpoint();
    long recordedEndOffset = Math.max(checkpoint.endOffset(), manifest.start().offset());
    List<Gap> gaps = new ArrayList<>();
    LongSortedSet suspectFiles = new LongAVLTreeSet();
    DiskMark mark = checkpoint.mark();
    long appliedOffset = checkpoint.startOffset();
    long endOffset = appliedOffset;
    long writtenOffset = recordedEndOffset;
    int startCount = manifest.start().count();
    boolean hasTornWrite = false;
    boolean hasFormat1Batch = false;
    boolean hasCheckpointMark = false;
    BatchHeader lastHeader = null;
    for (BatchHeader header = findNextHeader(null); header != null; ) {
      boolean isDataIntact =
          reader.computeCrc(header.getDataOffset(), header.dataBytes()) == header.dataCrc();
      ByteBuf entries = reader.copyRange(header.getEntryOffset(), header.entryBytes());
      BatchHeader nextHeader = findNextHeader(header);
      boolean wasDurable = nextHeader != null || header.offset() < recordedEndOffset;
      if (hasCrc(entries, header.entryCrc())
          && (wasDurable || isDataIntact)
          && (nextHeader == null || !nextHeader.contradictsBatch(header, blockBytes))
          && !containsOffset(excludedGaps, header.offset())) {
        if (header.offset() > appliedOffset) {
          gaps.add(new Gap(appliedOffset, header.offset()));
        }
        if (!tryApplyEntries(header, entries, handler)) {
          gaps.add(new Gap(header.offset(), header.getEndOffset(blockBytes)));
        }
        if (!isDataIntact) {
          addFileNumbers(header.getDataOffset(), header.getEntryOffset(), suspectFiles);
        }
        mark = header.mark().compareTo(mark) > 0 ? header.mark() : mark;
        appliedOffset = header.getEndOffset(blockBytes);
        endOffset = appliedOffset;
        lastHeader = header;
        hasFormat1Batch |= header.startCount() == Format1.START_COUNT;
        hasCheckpointMark |= header.mark().equals(checkpoint.mark());
      } else {
        endOffset = header.offset();
        hasTornWrite = !wasDurable;
      }
      writtenOffset = Math.max(writtenOffset, header.getEndOffset(blockBytes));
      startCount = Math.max(startCount, header.startCount());
      header = nextHeader;
    }
    endOffset = skipLostFiles(Math.max(endOffset, recordedEndOffset), writtenOffset, startCount);
    if (endOffset > appliedOffset) {
      gaps.add(new Gap(appliedOffset, endOffset));
    }
    gaps.forEach(gap -> addFileNumbers(gap.startOffset(), gap.endOffset(), suspectFiles));
    if (lastHeader != null) {
      syncFilesFrom(lastHeader.offset());
    }
    int lastHeaderCrc = lastHeader == null ? 0 : lastHeader.computeCrc();
    return new Result(
        endOffset,
        mark,
        gaps,
        hasTornWrite,
        lastHeaderCrc,
        startCount,
        suspectFiles,
        hasFormat1Batch,
        hasCheckpointMark);
  }

  /**
   * Returns the offset after the last missing or truncated file that may have held further batches,
   * or {@code endOffset}. The file of the next header exists before a batch or a start is written,
   * so every file up to that of {@code writtenOffset} has existed.
   */
  private long skipLostFiles(long endOffset, long writtenOffset, int startCount) {
    if (startCount == Format1.START_COUNT) {
      return files.findWritableOffset(endOffset);
    }
    long fileBytes = files.getFileBytes();
    for (long number = writtenOffset / fileBytes; number >= endOffset / fileBytes; number--) {
      if (!files.isComplete(number)) {
        return (number + 1) * fileBytes;
      }
    }
    return endOffset;
  }

  private void addFileNumbers(long startOffset, long endOffset, LongSortedSet fileNumbers) {
    LongStream.rangeClosed(
            startOffset / files.getFileBytes(), (endOffset - 1) / files.getFileBytes())
        .forEach(fileNumbers::add);
  }

  private static boolean containsOffset(List<Gap> gaps, long offset) {
    return gaps.stream().anyMatch(gap -> gap.startOffset() <= offset && offset < gap.endOffset());
  }

  /** An invalid entry makes its batch a gap, like a checksum mismatch. */
  private static boolean tryApplyEntries(
      BatchHeader header, ByteBuf entries, JournalEntries.Handler handler) {
    try {
      JournalEntries.decodeEntries(entries, header.offset(), handler);
      return true;
    } catch (MalformedDataException e) {
      LOGGER.warn(
          "Journal batch has a valid checksum but an invalid entry: offset={}", header.offset(), e);
      return false;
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

  /** Returns the first valid header after {@code previous}, or else from the checkpoint on. */
  private @Nullable BatchHeader findNextHeader(@Nullable BatchHeader previous) throws IOException {
    long startOffset =
        previous == null ? manifest.checkpoint().startOffset() : previous.getEndOffset(blockBytes);
    long fileBytes = files.getFileBytes();
    for (var fileNumbers = getFileNumbersFrom(startOffset).iterator(); fileNumbers.hasNext(); ) {
      long fileOffset = fileNumbers.nextLong() * fileBytes;
      for (long offset = Math.max(startOffset, fileOffset);
          offset < fileOffset + fileBytes;
          offset += blockBytes) {
        BatchHeader header =
            BatchHeader.decode(
                manifest.salt(), offset, reader.readRange(offset, BatchHeader.SIZE_BYTES));
        if (header != null && !isSuperseded(header, previous)) {
          return header;
        }
      }
    }
    return null;
  }

  private boolean isSuperseded(BatchHeader header, @Nullable BatchHeader previous) {
    return (previous != null && header.isOlderThan(previous))
        || header.mark().incarnation() < manifest.checkpoint().mark().incarnation()
        || (header.startCount() < manifest.start().count()
            && header.getEndOffset(blockBytes) > manifest.start().offset());
  }

  private static boolean hasCrc(ByteBuf content, int expectedCrc) {
    return Wire.computeCrc32c(content, 0, content.readableBytes()) == expectedCrc;
  }
}
