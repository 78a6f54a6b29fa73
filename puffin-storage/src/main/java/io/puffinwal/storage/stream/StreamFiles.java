package io.puffinwal.storage.stream;

import io.puffinwal.storage.disk.Disk.Read;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The existing files of one stream, by file number. Any thread may call {@link #addReads}. */
public final class StreamFiles {
  private final StreamId id;
  private final int fileBytes;
  private final LongSortedSet fileNumbers = new LongAVLTreeSet();
  private final Map<Long, String> names = new ConcurrentHashMap<>();
  private final Map<Long, Long> truncatedSizes = new ConcurrentHashMap<>();
  private final Long2ObjectSortedMap<Fingerprint> fingerprints = new Long2ObjectAVLTreeMap<>();

  /** Selects the files of stream {@code id} from {@code fileSizes}, which lists the directory. */
  public StreamFiles(StreamId id, int fileBytes, Map<String, Long> fileSizes) {
    this.id = id;
    this.fileBytes = fileBytes;
    fileSizes.forEach(
        (fileName, sizeBytes) -> {
          long fileNumber = id.parseFileNumber(fileName);
          if (fileNumber >= 0) {
            fileNumbers.add(fileNumber);
            names.put(fileNumber, fileName);
            if (sizeBytes < fileBytes) {
              truncatedSizes.put(fileNumber, sizeBytes);
            }
          }
        });
  }

  public StreamId getId() {
    return id;
  }

  public int getFileBytes() {
    return fileBytes;
  }

  /** Returns a live view. */
  public LongSortedSet getFileNumbers() {
    return fileNumbers;
  }

  public @Nullable String findFileName(long fileNumber) {
    return names.get(fileNumber);
  }

  /** Returns true if the file exists and is not truncated. Only such a file is written. */
  public boolean isComplete(long fileNumber) {
    return names.containsKey(fileNumber) && !truncatedSizes.containsKey(fileNumber);
  }

  /** Returns {@code offset}, or the start of the next file if it is inside an incomplete one. */
  public long findWritableOffset(long offset) {
    return isComplete(offset / fileBytes) ? offset : Math.ceilDiv(offset, fileBytes) * fileBytes;
  }

  /**
   * Adds the reads of a stream range to {@code reads}. Parts that no file has are zeroed, because
   * an earlier copy of them in {@code destination} would pass its checksum.
   */
  public void addReads(
      long offset, int length, byte[] destination, int destinationOffset, List<Read> reads) {
    for (int done = 0; done < length; ) {
      long fileOffset = (offset + done) % fileBytes;
      int partLength = (int) Math.min(length - done, fileBytes - fileOffset);
      String fileName = findFileName((offset + done) / fileBytes);
      long sizeBytes = truncatedSizes.getOrDefault((offset + done) / fileBytes, (long) fileBytes);
      int readLength = fileName == null ? 0 : Math.clamp(sizeBytes - fileOffset, 0, partLength);
      int start = destinationOffset + done;
      if (fileName != null && readLength > 0) {
        reads.add(new Read(fileName, fileOffset, readLength, destination, start));
      }
      Arrays.fill(destination, start + readLength, start + partLength, (byte) 0);
      done += partLength;
    }
  }

  List<Fingerprint> listFingerprints() {
    return List.copyOf(fingerprints.values());
  }

  void setFingerprint(Fingerprint fingerprint) {
    fingerprints.put(fingerprint.blockOffset() / fileBytes, fingerprint);
  }

  void addFile(long fileNumber) {
    truncatedSizes.remove(fileNumber);
    fileNumbers.add(fileNumber);
    names.put(fileNumber, id.getFileName(fileNumber));
  }

  public String removeFile(long fileNumber) {
    truncatedSizes.remove(fileNumber);
    fingerprints.remove(fileNumber);
    fileNumbers.remove(fileNumber);
    names.remove(fileNumber);
    return id.getFileName(fileNumber);
  }
}
