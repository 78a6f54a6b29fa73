package io.puffinwal.storage.disk;

import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One data directory of fixed-size files. Used by one thread. An asynchronous operation completes
 * on the event loop, never during the call, and is durable when it completes. Concurrent operations
 * complete in any order. The event loop never calls a blocking method.
 */
public interface Disk extends AutoCloseable {
  /** The number of tasks that {@link #runTask} runs at once. */
  int TASK_THREAD_COUNT = 20;

  /** Each class of writes has its own thread, so it never waits for the other. */
  enum IoClass {
    /** Group commits. */
    JOURNAL,
    /** The archive, the manifests and the node metadata. */
    MAINTENANCE
  }

  /** Receives the outcome of an asynchronous operation. */
  @FunctionalInterface
  interface Completion {
    /** {@code failure} is null on success. */
    void complete(@Nullable IOException failure);
  }

  /**
   * A read of {@code length} bytes at {@code fileOffset} into {@code destination}. It needs no
   * alignment.
   */
  @SuppressWarnings("ArrayRecordComponent") // An output parameter that is never compared.
  record Read(
      String fileName, long fileOffset, int length, byte[] destination, int destinationOffset) {}

  /** A read whose result is unknown: its destination range holds arbitrary bytes. */
  record ReadFailure(Read read, IOException cause) {}

  /** Returns the alignment of write offsets, write lengths and file sizes; a power of two. */
  int getBlockBytes();

  /** Returns the timings of the {@link IoClass#JOURNAL} writes. */
  WriteTimer.Timings getJournalTimings();

  /** Returns the thread-safe source of the buffers that hold the results of reads. */
  ByteBufAllocator getAllocator();

  /** Returns a zeroed buffer that {@link #write} accepts. */
  ByteBuffer allocateBuffer(int sizeBytes);

  /**
   * Like {@link #allocateBuffer}, for a caller that allocates many buffers of {@code sizeBytes} on
   * the append path. An implementation may keep spare buffers of that size.
   */
  default ByteBuffer allocatePage(int sizeBytes) {
    return allocateBuffer(sizeBytes);
  }

  /** Returns false if {@link #allocatePage} would now take page faults. */
  default boolean hasSparePage(int sizeBytes) {
    return true;
  }

  /**
   * Overwrites part of an existing file with the remaining bytes of {@code buffers}. A crash before
   * the completion may persist any subset of the bytes.
   */
  void write(
      String fileName, long offset, ByteBuffer[] buffers, IoClass ioClass, Completion completion);

  /**
   * Runs {@code task} on another thread, where it may call {@link #readBlocking}, {@link
   * #getUsableBytes} and {@link #allocatePage}. Its exception is thrown on the event loop.
   */
  <T> void runTask(Supplier<T> task, Consumer<T> completion);

  /**
   * Atomically creates a file that reads as {@code sizeBytes} zeros, and allocates its space.
   *
   * @param isPreallocated true to write the zeros, which takes time but makes later writes faster;
   *     one such operation runs at a time, and no other waits for it
   */
  void createFile(String fileName, long sizeBytes, boolean isPreallocated, Completion completion);

  /**
   * Atomically renames a file, replacing any file named {@code newName}. The directory may need
   * space for the new name.
   */
  void renameFile(String oldName, String newName, Completion completion);

  void deleteFile(String fileName, Completion completion);

  /** Returns the {@link FileCheck#stamps} from the time when this disk was opened. */
  Map<String, Long> getInitialStamps();

  /**
   * Reports the files that something else has changed since this disk was opened. A {@link
   * FileCheck.Change#MODIFIED} change is reported once.
   */
  void checkFiles(Consumer<FileCheck> completion);

  /** Returns the size in bytes of each file, by name. Blocks. */
  SortedMap<String, Long> listFiles() throws IOException;

  /** Returns the free space of the file system, or 0 if it is unknown. Blocks. */
  long getUsableBytes();

  /** Performs {@code reads}, in any order, and returns those that failed. Blocks. */
  List<ReadFailure> readBlocking(List<Read> reads);

  /** Like {@link #readBlocking}, but only the returned supplier blocks. It need not be called. */
  default Supplier<List<ReadFailure>> startReads(List<Read> reads) {
    return () -> readBlocking(reads);
  }

  /** Atomically and durably creates a file with {@code content}. Blocks. */
  void createFileBlocking(String fileName, byte[] content) throws IOException;

  /** Allocates the space of a file that may be sparse, without changing its content. Blocks. */
  void allocateFileBlocking(String fileName) throws IOException;

  /** Durably deletes a file. Blocks. */
  void deleteFileBlocking(String fileName) throws IOException;

  /** Makes durable whatever a killed process left in the file. Blocks. */
  void syncFileBlocking(String fileName) throws IOException;

  /** Releases the directory. Operations in progress may take effect, but never complete. */
  @Override
  void close();
}
