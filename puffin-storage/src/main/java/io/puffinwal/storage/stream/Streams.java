package io.puffinwal.storage.stream;

import io.puffinwal.storage.disk.Disk;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The streams of one store and the pools that they share. */
public record Streams(DataStream journal, DataStream archive, FilePool pool, PagePool pages) {
  /** Continues the streams at their block-aligned end offsets. Modifies no file. */
  public static Streams open(
      Disk disk,
      FailureLatch latch,
      Map<String, Long> fileSizes,
      StreamFiles journalFiles,
      StreamFiles archiveFiles,
      long cacheBytes,
      long journalEndOffset,
      long archiveEndOffset) {
    FilePool pool = new FilePool(disk, latch, journalFiles.getFileBytes(), fileSizes);
    PagePool pages = new PagePool(disk, journalFiles.getFileBytes());
    return new Streams(
        new DataStream(journalFiles, pool, pages, disk, latch, cacheBytes, journalEndOffset),
        new DataStream(
            archiveFiles,
            pool,
            pages,
            disk,
            latch,
            0,
            archiveFiles.findWritableOffset(archiveEndOffset)),
        pool,
        pages);
  }

  public DataStream getStream(StreamId id) {
    return id == StreamId.JOURNAL ? journal : archive;
  }

  public long getUsedBytes() {
    return journal.getUsedBytes() + archive.getUsedBytes();
  }

  /** Returns the fingerprints of the durable content of all files. */
  public List<Fingerprint> listFingerprints() {
    return Stream.of(journal, archive)
        .flatMap(stream -> stream.listFingerprints().stream())
        .toList();
  }
}
