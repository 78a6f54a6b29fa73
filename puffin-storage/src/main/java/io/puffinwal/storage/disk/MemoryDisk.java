package io.puffinwal.storage.disk;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic in-memory device with fault injection. It outlives the processes that {@link
 * #open} it. Not thread-safe.
 */
public final class MemoryDisk {
  private static final ByteBufAllocator HEAP_ALLOCATOR =
      new UnpooledByteBufAllocator(/* preferDirect= */ false, /* disableLeakDetector= */ true);
  private static final long MAX_HANDOFF_NANOS = 200_000;

  /** A copy of all files. */
  public static final class Snapshot {
    private final Map<String, byte[]> files;

    private Snapshot(Map<String, byte[]> files) {
      this.files = files;
    }
  }

  /** An operation in progress. */
  private interface Operation {
    void apply() throws IOException;

    /** Applies what a crash during the operation leaves behind. */
    default void applyPartially(RandomGenerator random) throws IOException {
      if (random.nextBoolean()) {
        apply();
      }
    }
  }

  private record UnreadableRange(String fileName, long startOffset, long endOffset) {
    boolean overlapsRange(String otherFileName, long offset, int length) {
      return fileName.equals(otherFileName) && offset < endOffset && startOffset < offset + length;
    }
  }

  private final List<UnreadableRange> unreadableRanges = new ArrayList<>();
  private final Map<String, Long> stamps = new TreeMap<>();
  private final Map<String, Long> holeBytesByFile = new TreeMap<>();
  private final RandomGenerator random;
  private final int blockBytes;
  private final List<Operation> pendingOperations = new ArrayList<>();

  /** Writes that restore the previous content of ranges that are readable but not durable. */
  private final List<Write> undoWrites = new ArrayList<>();

  private Map<String, byte[]> files = new TreeMap<>();
  private long minLatencyNanos = 50_000;
  private long maxLatencyNanos = 500_000;
  private long bytesPerSecond = Long.MAX_VALUE;
  private long volumeBytes = 1L << 50;
  private int maxFileCount = Integer.MAX_VALUE;
  private @Nullable List<Runnable> stalledCompletions;
  private @Nullable List<Runnable> stalledReadResults;
  private long readCount;
  private boolean isNextWriteFailing;
  private int failingReadCount;
  private int failingRenameCount;
  private @Nullable Handle openHandle;

  /** {@code blockBytes} is a power of two of at least 64. */
  public MemoryDisk(RandomGenerator random, int blockBytes) {
    this.random = random;
    this.blockBytes = blockBytes;
  }

  /** Attaches a process that runs on {@code loop}, and kills the previous one. */
  public Disk open(EventLoop loop) {
    killProcess();
    Handle handle = new Handle(loop);
    openHandle = handle;
    return handle;
  }

  /** Sets the range of the duration of operations that start from now on. */
  public void setLatency(Duration minimum, Duration maximum) {
    minLatencyNanos = minimum.toNanos();
    maxLatencyNanos = maximum.toNanos();
  }

  /** Limits the writes, which then share one queue. */
  public void setBytesPerSecond(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
  }

  /** Completes no asynchronous operation until {@link #resumeOperations}. */
  public void stallOperations() {
    if (stalledCompletions == null) {
      stalledCompletions = new ArrayList<>();
    }
  }

  public void resumeOperations() {
    List<Runnable> completions = stalledCompletions;
    stalledCompletions = null;
    if (completions != null) {
      completions.forEach(Runnable::run);
    }
  }

  /** Completes no task that reads until {@link #resumeReads}. Writes are unaffected. */
  public void stallReads() {
    if (stalledReadResults == null) {
      stalledReadResults = new ArrayList<>();
    }
  }

  public void resumeReads() {
    List<Runnable> results = stalledReadResults;
    stalledReadResults = null;
    if (results != null) {
      results.forEach(Runnable::run);
    }
  }

  /** Limits the files' total size, as other programs' files do. Existing files are unaffected. */
  public void setVolumeBytes(long sizeBytes) {
    volumeBytes = sizeBytes;
  }

  /** Limits the number of files, as a lack of inodes does. The free space does not show it. */
  public void setMaxFileCount(int fileCount) {
    maxFileCount = fileCount;
  }

  /** Makes the next {@code renameCount} renames fail, as if the directory could not grow. */
  public void failNextRenames(int renameCount) {
    failingRenameCount = renameCount;
  }

  /**
   * Frees the space of a file's trailing zeros, as a sparse copy does. A write then allocates it.
   */
  public void makeSparse(String fileName) {
    byte[] content = getContent(fileName);
    int length = content.length;
    while (length > 0 && content[length - 1] == 0) {
      length--;
    }
    holeBytesByFile.put(fileName, (long) content.length - length);
  }

  /** Changes a file's stamp, as another program's write does. Other files have no stamp. */
  public void touchFile(String fileName) {
    stamps.put(fileName, random.nextLong());
  }

  /** Makes the next write report an I/O error. It stays readable, but is not durable. */
  public void failNextWrite() {
    isNextWriteFailing = true;
  }

  /**
   * Makes the next {@code readCount} ranges that are read, retries included, report an I/O error.
   */
  public void failNextReads(int readCount) {
    failingReadCount = readCount;
  }

  /** Fails every read that overlaps the range, until a write overlaps it or the file is renamed. */
  public void setUnreadable(String fileName, long offset, long length) {
    unreadableRanges.add(new UnreadableRange(fileName, offset, offset + length));
  }

  /** Ends the effects of {@link #failNextReads} and {@link #setUnreadable}. */
  public void clearReadFaults() {
    failingReadCount = 0;
    unreadableRanges.clear();
  }

  /** Unlinks a file. An attached process's later writes to it succeed, and are lost. */
  public void deleteFile(String fileName) {
    files.remove(fileName);
  }

  /** Shortens a file. An attached process's later writes to it succeed, and are lost. */
  public void truncateFile(String fileName, int sizeBytes) {
    replaceFile(fileName, Arrays.copyOf(getContent(fileName), sizeBytes));
  }

  /**
   * Like {@link #deleteFile}, followed by the creation of a file with a copy of {@code content}.
   */
  public void replaceFile(String fileName, byte[] content) {
    files.put(fileName, content.clone());
  }

  /** Detaches the process. Its writes in progress may become readable without being durable. */
  public void killProcess() {
    openHandle = null;
    for (Operation operation : pendingOperations) {
      if (operation instanceof Write write) {
        recordUndo(write);
      }
      applyPartially(operation);
    }
    pendingOperations.clear();
  }

  /** Detaches the process, and drops, reorders or tears every write that is not durable. */
  public void losePower() {
    killProcess();
    undoWrites.reversed().forEach(this::applyPartially);
    undoWrites.clear();
  }

  /** Flips one random bit of a random file. Returns its name, or null if there is no file. */
  public @Nullable String flipRandomBit() {
    if (files.isEmpty()) {
      return null;
    }
    String fileName = listFiles().get(random.nextInt(files.size()));
    byte[] content = getContent(fileName);
    content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(8));
    return fileName;
  }

  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  /** Returns the file's mutable content. */
  public byte[] getContent(String fileName) {
    byte[] content = files.get(fileName);
    if (content == null) {
      throw new IllegalArgumentException("No such file: fileName=" + fileName);
    }
    return content;
  }

  public long getTotalBytes() {
    return files.values().stream().mapToLong(content -> content.length).sum()
        - holeBytesByFile.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Copies the files without the operations in progress, which is a valid crash image. */
  public Snapshot createSnapshot() {
    return new Snapshot(copyFiles(files));
  }

  /** Detaches the process and rolls the device back to {@code snapshot}. */
  public void restoreSnapshot(Snapshot snapshot) {
    erase();
    files = copyFiles(snapshot.files);
  }

  /** Detaches the process and deletes all files. */
  public void erase() {
    losePower();
    files.clear();
    clearReadFaults();
  }

  private static Map<String, byte[]> copyFiles(Map<String, byte[]> source) {
    Map<String, byte[]> copy = new TreeMap<>();
    source.forEach((fileName, content) -> copy.put(fileName, content.clone()));
    return copy;
  }

  private void applyPartially(Operation operation) {
    try {
      operation.applyPartially(random);
    } catch (IOException expected) {
      // An interrupted operation has no caller that could receive the failure.
    }
  }

  private void recordUndo(Write write) {
    byte[] oldBytes =
        Arrays.copyOfRange(write.content, write.offset, write.offset + write.bytes.length);
    undoWrites.add(new Write(write.content, write.fileName, write.offset, oldBytes));
  }

  private byte[] removeFile(String fileName) throws IOException {
    byte[] content = files.remove(fileName);
    if (content == null) {
      throw new NoSuchFileException(fileName);
    }
    undoWrites.removeIf(undo -> undo.fileName.equals(fileName));
    holeBytesByFile.remove(fileName);
    return content;
  }

  private final class Write implements Operation {
    private final byte[] content;
    private final String fileName;
    private final int offset;
    private final byte[] bytes;

    Write(byte[] content, String fileName, int offset, byte[] bytes) {
      this.content = content;
      this.fileName = fileName;
      this.offset = offset;
      this.bytes = bytes;
    }

    @Override
    public void apply() {
      copyRange(0, bytes.length);
    }

    @Override
    public void applyPartially(RandomGenerator random) {
      switch (random.nextInt(4)) {
        case 0 -> apply();
        case 1 -> copyRange(0, random.nextInt(bytes.length));
        case 2 -> {
          for (int start = 0; start < bytes.length; start += blockBytes) {
            copyRange(start, random.nextBoolean() ? blockBytes : 0);
          }
        }
        default -> {}
      }
    }

    private void copyRange(int start, int length) {
      System.arraycopy(bytes, start, content, offset + start, length);
    }
  }

  private final class Handle implements Disk {
    private final EventLoop loop;
    private final WriteTimer journalTimer;

    /** When the disk will have transferred the writes that it has accepted. */
    private long transferEndNanos;

    /** The files as this process left them. An array's identity stands for an inode. */
    private final Map<String, byte[]> openFiles = new TreeMap<>(files);

    private final Map<String, Long> initialStamps = new TreeMap<>(stamps);
    private Map<String, Long> checkedStamps = initialStamps;

    Handle(EventLoop loop) {
      this.loop = loop;
      journalTimer = new WriteTimer(loop::getNanoTime);
      transferEndNanos = loop.getNanoTime();
    }

    @Override
    public int getBlockBytes() {
      return blockBytes;
    }

    @Override
    public WriteTimer.Timings getJournalTimings() {
      return journalTimer.getTimings();
    }

    @Override
    public ByteBuffer allocateBuffer(int sizeBytes) {
      return ByteBuffer.allocate(sizeBytes);
    }

    @Override
    public void write(
        String fileName,
        long offset,
        ByteBuffer[] buffers,
        IoClass ioClass,
        Completion completion) {
      if (!isOpen()) {
        return;
      }
      int length = Arrays.stream(buffers).mapToInt(ByteBuffer::remaining).sum();
      byte[] content = Objects.requireNonNull(openFiles.get(fileName), fileName);
      if (offset % blockBytes != 0
          || length % blockBytes != 0
          || offset + length > content.length) {
        throw new IllegalArgumentException(
            "Write is unaligned or extends the file: fileName=%s offset=%d length=%d"
                .formatted(fileName, offset, length));
      }
      ByteBuffer joined = ByteBuffer.allocate(length);
      Arrays.stream(buffers).forEach(joined::put);
      Write write = new Write(content, fileName, (int) offset, joined.array());
      if (isNextWriteFailing || !tryAllocateFile(fileName)) {
        isNextWriteFailing = false;
        submit(() -> failWrite(write), completion);
        return;
      }
      if (ioClass == IoClass.JOURNAL) {
        journalTimer.startWrite();
      }
      submit(
          write,
          failure -> {
            if (ioClass == IoClass.JOURNAL) {
              journalTimer.finishWrite();
            }
            undoWrites.removeIf(undo -> undo.fileName.equals(fileName));
            unreadableRanges.removeIf(range -> range.overlapsRange(fileName, offset, length));
            completion.complete(failure);
          });
    }

    private void failWrite(Write write) throws IOException {
      recordUndo(write);
      write.apply();
      throw new IOException("Injected write failure: fileName=" + write.fileName);
    }

    @Override
    public ByteBufAllocator getAllocator() {
      return HEAP_ALLOCATOR;
    }

    @Override
    public void createFile(
        String fileName, long sizeBytes, boolean isPreallocated, Completion completion) {
      submit(
          () -> {
            if (sizeBytes > getUsableBytes() || listFiles().size() >= maxFileCount) {
              throw new IOException("No space left on device: fileName=" + fileName);
            }
            putFile(fileName, new byte[Math.toIntExact(sizeBytes)]);
          },
          completion);
    }

    @Override
    public long getUsableBytes() {
      return Math.max(0, volumeBytes - getTotalBytes());
    }

    /** The loop runs other tasks both before {@code task} and before {@code completion}. */
    @Override
    public <T> void runTask(Supplier<T> task, Consumer<T> completion) {
      submit(
          () -> {},
          _ -> {
            long previousReadCount = readCount;
            T result = task.get();
            Runnable deliverResult =
                () ->
                    loop.schedule(
                        random.nextLong(MAX_HANDOFF_NANOS),
                        () -> {
                          if (isOpen()) {
                            completion.accept(result);
                          }
                        });
            if (stalledReadResults != null && readCount != previousReadCount) {
              stalledReadResults.add(deliverResult);
            } else {
              deliverResult.run();
            }
          });
    }

    private void putFile(String fileName, byte[] content) {
      files.put(fileName, content);
      openFiles.put(fileName, content);
    }

    @Override
    public void renameFile(String oldName, String newName, Completion completion) {
      submit(
          () -> {
            if (failingRenameCount > 0) {
              failingRenameCount--;
              throw new IOException("No space left on device: fileName=" + newName);
            }
            holeBytesByFile.put(newName, holeBytesByFile.getOrDefault(oldName, 0L));
            holeBytesByFile.remove(newName, 0L);
            files.put(newName, removeFile(oldName));
            openFiles.put(newName, Objects.requireNonNull(openFiles.remove(oldName), oldName));
          },
          completion);
    }

    @Override
    public void deleteFile(String fileName, Completion completion) {
      submit(() -> deleteFileBlocking(fileName), completion);
    }

    @Override
    public void deleteFileBlocking(String fileName) throws IOException {
      removeFile(fileName);
      openFiles.remove(fileName);
    }

    @Override
    public void allocateFileBlocking(String fileName) throws IOException {
      if (!tryAllocateFile(fileName)) {
        throw new IOException("No space left on device: fileName=" + fileName);
      }
    }

    private boolean tryAllocateFile(String fileName) {
      holeBytesByFile.computeIfPresent(
          fileName, (_, holeBytes) -> holeBytes > getUsableBytes() ? holeBytes : null);
      return !holeBytesByFile.containsKey(fileName);
    }

    @Override
    public Map<String, Long> getInitialStamps() {
      return initialStamps;
    }

    @Override
    public void checkFiles(Consumer<FileCheck> completion) {
      loop.execute(
          () -> {
            if (isOpen()) {
              completion.accept(compareFiles());
            }
          });
    }

    @SuppressWarnings("ReferenceEquality")
    private FileCheck compareFiles() {
      Map<String, FileCheck.Change> changes = new TreeMap<>();
      openFiles.forEach(
          (fileName, expected) -> {
            byte[] actual = files.get(fileName);
            if (actual == null) {
              changes.put(fileName, FileCheck.Change.MISSING);
            } else if (actual != expected) {
              changes.put(fileName, FileCheck.Change.REPLACED);
            } else if (!Objects.equals(stamps.get(fileName), checkedStamps.get(fileName))) {
              changes.put(fileName, FileCheck.Change.MODIFIED);
            }
          });
      checkedStamps = new TreeMap<>(stamps);
      return new FileCheck(changes, checkedStamps);
    }

    @Override
    public SortedMap<String, Long> listFiles() {
      SortedMap<String, Long> fileSizes = new TreeMap<>();
      files.forEach((fileName, content) -> fileSizes.put(fileName, (long) content.length));
      return fileSizes;
    }

    @Override
    public List<ReadFailure> readBlocking(List<Read> reads) {
      List<ReadFailure> failures = new ArrayList<>();
      for (Read read : reads) {
        try {
          readRange(read);
        } catch (IOException e) {
          failures.add(new ReadFailure(read, e));
        }
      }
      return failures;
    }

    private void readRange(Read read) throws IOException {
      readCount++;
      byte[] content = files.get(read.fileName());
      if (content == null || read.fileOffset() + read.length() > content.length) {
        throw new IOException("File is missing or truncated: fileName=" + read.fileName());
      }
      if (failingReadCount > 0) {
        failingReadCount--;
        throw new IOException("Injected transient read failure: fileName=" + read.fileName());
      }
      for (UnreadableRange range : unreadableRanges) {
        if (range.overlapsRange(read.fileName(), read.fileOffset(), read.length())) {
          throw new IOException("Injected read failure: " + range);
        }
      }
      System.arraycopy(
          content,
          (int) read.fileOffset(),
          read.destination(),
          read.destinationOffset(),
          read.length());
    }

    @Override
    public void createFileBlocking(String fileName, byte[] content) {
      putFile(fileName, content.clone());
    }

    @Override
    public void syncFileBlocking(String fileName) {
      undoWrites.removeIf(undo -> undo.fileName.equals(fileName));
    }

    @Override
    public void close() {
      if (isOpen()) {
        killProcess();
      }
    }

    private boolean isOpen() {
      return equals(openHandle);
    }

    private void submit(Operation operation, Completion completion) {
      if (isOpen()) {
        pendingOperations.add(operation);
        loop.schedule(
            random.nextLong(minLatencyNanos, maxLatencyNanos + 1) + reserveTransfer(operation),
            () -> finishOperation(operation, completion));
      }
    }

    /** Returns the time until the bytes of {@code operation} will have been transferred. */
    private long reserveTransfer(Operation operation) {
      if (bytesPerSecond == Long.MAX_VALUE || !(operation instanceof Write write)) {
        return 0;
      }
      long nowNanos = loop.getNanoTime();
      long delayNanos =
          Math.max(0, transferEndNanos - nowNanos)
              + write.bytes.length * 1_000_000_000L / bytesPerSecond;
      transferEndNanos = nowNanos + delayNanos;
      return delayNanos;
    }

    private void finishOperation(Operation operation, Completion completion) {
      if (stalledCompletions != null) {
        stalledCompletions.add(() -> loop.execute(() -> finishOperation(operation, completion)));
        return;
      }
      if (!pendingOperations.remove(operation)) {
        return;
      }
      try {
        operation.apply();
      } catch (IOException e) {
        completion.complete(e);
        return;
      }
      completion.complete(null);
    }
  }
}
