package io.puffinwal.storage.disk;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The files of one directory: their open channels, and the attributes that they have unless another
 * process changes them. A channel outlives its file's name, so a successful write does not show
 * that a restart will find the bytes. Thread-safe.
 */
final class FileTable {
  private static final class Entry {
    final AtomicInteger startedWriteCount = new AtomicInteger();
    final AtomicInteger finishedWriteCount = new AtomicInteger();
    volatile @Nullable FileChannel channel;
    BasicFileAttributes attributes;

    /** The writes that had finished before {@link #attributes} were read. */
    int observedWriteCount;

    Entry(BasicFileAttributes attributes) {
      this.attributes = attributes;
    }
  }

  private final Path directory;
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();

  /** Records the attributes of the existing files {@code fileNames}. */
  FileTable(Path directory, Set<String> fileNames) throws IOException {
    this.directory = directory;
    for (String fileName : fileNames) {
      entries.put(fileName, new Entry(readAttributes(fileName)));
    }
  }

  FileChannel getChannel(String fileName) throws IOException {
    FileChannel channel = getEntry(fileName).channel;
    return channel != null ? channel : openChannel(fileName);
  }

  private synchronized FileChannel openChannel(String fileName) throws IOException {
    Entry entry = getEntry(fileName);
    FileChannel channel = entry.channel;
    if (channel == null) {
      channel = FileChannel.open(directory.resolve(fileName), READ, WRITE, DSYNC, DirectIo.OPTION);
      entry.channel = channel;
    }
    return channel;
  }

  /** Writes durably. One thread at a time may write to a file. */
  void writeFully(String fileName, long offset, ByteBuffer[] buffers) throws IOException {
    Entry entry = getEntry(fileName);
    entry.startedWriteCount.incrementAndGet();
    FileChannel channel = getChannel(fileName).position(offset);
    while (buffers[buffers.length - 1].hasRemaining()) {
      channel.write(buffers);
    }
    entry.finishedWriteCount.incrementAndGet();
  }

  /** Renames a file, and adds it to the table if it is new. Does not sync the directory. */
  synchronized void moveFile(String oldName, String newName) throws IOException {
    Files.move(
        directory.resolve(oldName), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    Entry entry = entries.remove(oldName);
    closeChannel(entries.put(newName, entry != null ? entry : new Entry(readAttributes(newName))));
  }

  /** Does not sync the directory. */
  void deleteFile(String fileName) throws IOException {
    synchronized (this) {
      closeChannel(entries.remove(fileName));
    }
    Files.delete(directory.resolve(fileName));
  }

  /** See {@link Disk#findChangedFiles}. Blocks. */
  List<FileChange> findChangedFiles() {
    List<FileChange> changes = new ArrayList<>();
    for (String fileName : entries.keySet()) {
      FileChange.Kind kind = findChange(fileName);
      if (kind != null) {
        changes.add(new FileChange(fileName, kind));
      }
    }
    return changes;
  }

  private synchronized FileChange.@Nullable Kind findChange(String fileName) {
    Entry entry = entries.get(fileName);
    if (entry == null) {
      return null;
    }
    int finishedWriteCount = entry.finishedWriteCount.get();
    BasicFileAttributes expected = entry.attributes;
    BasicFileAttributes actual;
    try {
      actual = readAttributes(fileName);
    } catch (NoSuchFileException e) {
      return FileChange.Kind.MISSING;
    } catch (IOException e) {
      return FileChange.Kind.INACCESSIBLE;
    }
    if (!Objects.equals(actual.fileKey(), expected.fileKey())) {
      return FileChange.Kind.REPLACED;
    }
    if (actual.size() != expected.size()) {
      return FileChange.Kind.RESIZED;
    }
    boolean hasOwnWrites = entry.startedWriteCount.get() != entry.observedWriteCount;
    entry.attributes = actual;
    entry.observedWriteCount = finishedWriteCount;
    return hasOwnWrites || actual.lastModifiedTime().equals(expected.lastModifiedTime())
        ? null
        : FileChange.Kind.MODIFIED;
  }

  void closeChannels() throws IOException {
    for (Entry entry : entries.values()) {
      closeChannel(entry);
    }
  }

  private static void closeChannel(@Nullable Entry entry) throws IOException {
    FileChannel channel = entry == null ? null : entry.channel;
    if (channel != null) {
      channel.close();
    }
  }

  private Entry getEntry(String fileName) throws NoSuchFileException {
    Entry entry = entries.get(fileName);
    if (entry == null) {
      throw new NoSuchFileException(directory.resolve(fileName).toString());
    }
    return entry;
  }

  private BasicFileAttributes readAttributes(String fileName) throws IOException {
    return Files.readAttributes(directory.resolve(fileName), BasicFileAttributes.class);
  }
}
