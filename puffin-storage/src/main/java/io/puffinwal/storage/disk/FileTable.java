package io.puffinwal.storage.disk;

import static java.util.Objects.requireNonNull;

import io.puffinwal.protocol.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The files of one directory: their open channels, and the attributes that they have unless another
 * process changes them. A channel outlives its file's name, so a successful write does not show
 * that a restart will find the bytes. Thread-safe.
 */
final class FileTable {
  private record Attributes(long inode, long sizeBytes, long changeTimeNanos) {
    long computeStamp(String fileName) {
      long hash = Wire.mixBits(Wire.mixBits(fileName.hashCode()) + inode);
      return Wire.mixBits(Wire.mixBits(hash + sizeBytes) + changeTimeNanos);
    }
  }

  private static final class Entry {
    final AtomicInteger startedWriteCount = new AtomicInteger();
    final AtomicInteger finishedWriteCount = new AtomicInteger();
    volatile @Nullable FileChannel channel;
    Attributes attributes;

    /** The writes that had finished before {@link #attributes} were read. */
    int observedWriteCount;

    Entry(Attributes attributes) {
      this.attributes = attributes;
    }
  }

  private final Path directory;
  private final Set<OpenOption> openOptions;
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();

  /** Records the attributes of the existing files {@code fileNames}. */
  FileTable(Path directory, Set<String> fileNames, Set<OpenOption> openOptions) throws IOException {
    this.openOptions = openOptions;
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
      channel = FileChannel.open(directory.resolve(fileName), openOptions);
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

  /** Allocates the space of the file's holes. */
  synchronized void allocateSpace(String fileName) throws IOException {
    Entry entry = getEntry(fileName);
    SpaceAllocator.allocateHoles(
        directory.resolve(fileName), entry.attributes.sizeBytes(), SpaceAllocator::allocateSpace);
    entry.attributes = readAttributes(fileName);
  }

  /** Renames a file, and adds it to the table if it is new. Does not sync the directory. */
  synchronized void moveFile(String oldName, String newName) throws IOException {
    Files.move(
        directory.resolve(oldName), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    Entry entry = entries.remove(oldName);
    closeChannel(entries.put(newName, entry != null ? entry : new Entry(readAttributes(newName))));
    if (entry != null) {
      // A rename changes the inode like a write.
      entry.startedWriteCount.incrementAndGet();
      entry.finishedWriteCount.incrementAndGet();
    }
  }

  /** Does not sync the directory. */
  void deleteFile(String fileName) throws IOException {
    synchronized (this) {
      closeChannel(entries.remove(fileName));
    }
    Files.delete(directory.resolve(fileName));
  }

  /** Returns the stamps of the attributes that were read last. */
  synchronized Map<String, Long> getStamps() {
    Map<String, Long> stamps = new HashMap<>();
    entries.forEach((name, entry) -> stamps.put(name, entry.attributes.computeStamp(name)));
    return stamps;
  }

  /** See {@link Disk#checkFiles}. Blocks. */
  FileCheck checkFiles() {
    Map<String, FileCheck.Change> changes = new TreeMap<>();
    for (String fileName : entries.keySet()) {
      FileCheck.Change change = findChange(fileName);
      if (change != null) {
        changes.put(fileName, change);
      }
    }
    return new FileCheck(changes, getStamps());
  }

  private synchronized FileCheck.@Nullable Change findChange(String fileName) {
    Entry entry = entries.get(fileName);
    if (entry == null) {
      return null;
    }
    int finishedWriteCount = entry.finishedWriteCount.get();
    Attributes expected = entry.attributes;
    Attributes actual;
    try {
      actual = readAttributes(fileName);
    } catch (NoSuchFileException e) {
      return FileCheck.Change.MISSING;
    } catch (IOException e) {
      return FileCheck.Change.INACCESSIBLE;
    }
    if (actual.inode() != expected.inode()) {
      return FileCheck.Change.REPLACED;
    }
    if (actual.sizeBytes() != expected.sizeBytes()) {
      return FileCheck.Change.RESIZED;
    }
    boolean hasOwnWrites = entry.startedWriteCount.get() != entry.observedWriteCount;
    entry.attributes = actual;
    entry.observedWriteCount = finishedWriteCount;
    return hasOwnWrites || actual.equals(expected) ? null : FileCheck.Change.MODIFIED;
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

  private Attributes readAttributes(String fileName) throws IOException {
    Map<String, Object> values =
        Files.readAttributes(directory.resolve(fileName), "unix:ino,size,ctime");
    return new Attributes(
        (Long) requireNonNull(values.get("ino")),
        (Long) requireNonNull(values.get("size")),
        ((FileTime) requireNonNull(values.get("ctime"))).to(TimeUnit.NANOSECONDS));
  }
}
