package io.puffinwal.storage.stream;

import io.puffinwal.storage.disk.Disk.Read;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The existing files of one stream, by file number. */
public final class StreamFiles {
  private final StreamId id;
  private final int fileBytes;
  private final Long2ObjectSortedMap<String> names = new Long2ObjectAVLTreeMap<>();

  /** Selects the files of stream {@code id} from {@code fileNames}. */
  public StreamFiles(StreamId id, int fileBytes, List<String> fileNames) {
    this.id = id;
    this.fileBytes = fileBytes;
    for (String fileName : fileNames) {
      long fileNumber = id.parseFileNumber(fileName);
      if (fileNumber >= 0) {
        names.put(fileNumber, fileName);
      }
    }
  }

  public StreamId getId() {
    return id;
  }

  public int getFileBytes() {
    return fileBytes;
  }

  /** Returns a live view. */
  public LongSortedSet getFileNumbers() {
    return names.keySet();
  }

  public @Nullable String findFileName(long fileNumber) {
    return names.get(fileNumber);
  }

  /** Adds the reads of a stream range to {@code reads}, except for parts whose file is missing. */
  public void addReads(
      long offset, int length, byte[] destination, int destinationOffset, List<Read> reads) {
    for (int done = 0; done < length; ) {
      long fileOffset = (offset + done) % fileBytes;
      int partLength = (int) Math.min(length - done, fileBytes - fileOffset);
      String fileName = findFileName((offset + done) / fileBytes);
      if (fileName != null) {
        reads.add(
            new Read(fileName, fileOffset, partLength, destination, destinationOffset + done));
      }
      done += partLength;
    }
  }

  void addFile(long fileNumber) {
    names.put(fileNumber, id.getFileName(fileNumber));
  }

  String removeFile(long fileNumber) {
    return names.remove(fileNumber);
  }
}
