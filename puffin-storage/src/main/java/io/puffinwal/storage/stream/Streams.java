package io.puffinwal.storage.stream;

import io.puffinwal.storage.disk.Disk;
import java.util.List;

/** The streams of one store and the file pool that they share. */
public record Streams(DataStream journal, DataStream archive, FilePool pool) {
  /** Continues the streams at their block-aligned end offsets. Modifies no file. */
  public static Streams open(
      Disk disk,
      FailureLatch latch,
      List<String> fileNames,
      int fileBytes,
      long cacheBytes,
      long journalEndOffset,
      long archiveEndOffset) {
    FilePool pool = new FilePool(disk, latch, fileBytes, fileNames);
    StreamFiles journalFiles = new StreamFiles(StreamId.JOURNAL, fileBytes, fileNames);
    StreamFiles archiveFiles = new StreamFiles(StreamId.ARCHIVE, fileBytes, fileNames);
    return new Streams(
        new DataStream(journalFiles, pool, disk, latch, cacheBytes, journalEndOffset),
        new DataStream(archiveFiles, pool, disk, latch, 0, archiveEndOffset),
        pool);
  }

  public DataStream getStream(StreamId id) {
    return id == StreamId.JOURNAL ? journal : archive;
  }

  public long getUsedBytes() {
    return journal.getUsedBytes() + archive.getUsedBytes();
  }
}
