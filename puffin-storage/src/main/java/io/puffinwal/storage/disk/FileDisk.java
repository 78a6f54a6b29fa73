package io.puffinwal.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.AdaptiveByteBufAllocator;
import io.netty.buffer.ByteBufAllocator;
import io.puffinwal.protocol.message.Read;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A locked directory whose files are accessed on dedicated threads. Unless it is read-only, they
 * use O_DIRECT and O_DSYNC, so a read returns what the device holds.
 */
public final class FileDisk implements Disk {

  private static final int ZERO_FILL_BYTES = 1 << 20;

  /**
   * With the tasks' own threads, this bounds the device queue depth of reads, behind which a group
   * commit waits. See journal/repair.md.
   */
  private static final int READ_THREAD_COUNT = 6;

  /** The event loop releases these buffers, and a pooled arena's lock is held while it grows. */
  private static final ByteBufAllocator ALLOCATOR =
      new AdaptiveByteBufAllocator(/* preferDirect= */ true);

  public static final String LOCK_FILE = "lock";
  private static final String TEMPORARY_FILE = "temporary";
  private static final String PREALLOCATING_FILE = "preallocating";

  @FunctionalInterface
  private interface IoTask {
    void run() throws IOException;
  }

  private final Path directory;
  private final Executor loop;
  private final @Nullable FileChannel lockChannel;
  private final boolean isReadOnly;
  private final FileTable files;
  private final Map<String, Long> initialStamps;
  private final ExecutorService journalWriter = createThreads("journal", 1);
  private final ExecutorService maintenanceWriter = createThreads("archive", 1);
  private final ExecutorService fileManager = createThreads("files", 1);
  private final ExecutorService fileChecker = createThreads("check", 1);
  private final ExecutorService preallocator = createThreads("preallocate", 1);
  private final ExecutorService taskThreads = createThreads("task", TASK_THREAD_COUNT);
  private final ExecutorService readThreads = createThreads("read", READ_THREAD_COUNT);
  private final ExecutorService bufferAllocator = createThreads("buffers", 1);
  private final BufferPreallocator spareBuffers =
      new BufferPreallocator(task -> submit(bufferAllocator, task::run, _ -> {}));
  private final ByteBuffer zeros = DirectIo.allocateAlignedBuffer(ZERO_FILL_BYTES);
  private final WriteTimer journalTimer = new WriteTimer(System::nanoTime);

  private volatile boolean isClosed;

  private FileDisk(
      Path directory, Executor loop, @Nullable FileChannel lockChannel, boolean isReadOnly)
      throws IOException {
    files =
        new FileTable(
            directory,
            readFileSizes(directory).keySet(),
            isReadOnly ? Set.of(READ) : Set.of(READ, WRITE, DSYNC, DirectIo.OPTION));
    initialStamps = files.getStamps();
    this.isReadOnly = isReadOnly;
    this.directory = directory;
    this.loop = loop;
    this.lockChannel = lockChannel;
  }

  /** Locks the existing {@code directory}. Completions run on {@code loop}. */
  public static FileDisk open(Path directory, Executor loop) throws IOException {
    FileChannel lockChannel =
        FileChannel.open(
            directory.resolve(LOCK_FILE), Set.of(CREATE, WRITE), OwnerOnlyFiles.FILE_MODE);
    try {
      // This precedes the lock, which closing any descriptor of the file releases.
      DirectIo.requireSupport(directory.resolve(LOCK_FILE));
      lockDirectory(directory, lockChannel, false);
      syncDirectory(directory);
      return new FileDisk(directory, loop, lockChannel, false);
    } catch (IOException e) {
      lockChannel.close();
      throw e;
    }
  }

  /**
   * Opens {@code directory} for blocking reads, which need neither write access nor O_DIRECT. No
   * node can start on it meanwhile, unless it lacks the lock file.
   */
  public static FileDisk openReadOnly(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(LOCK_FILE))) {
      return openWithoutLock(directory);
    }
    FileChannel lockChannel = FileChannel.open(directory.resolve(LOCK_FILE), READ);
    try {
      lockDirectory(directory, lockChannel, true);
      return new FileDisk(directory, Runnable::run, lockChannel, true);
    } catch (IOException e) {
      lockChannel.close();
      throw e;
    }
  }

  /** Like {@link #openReadOnly}, but a node may be running or start, and change the files. */
  public static FileDisk openWithoutLock(Path directory) throws IOException {
    return new FileDisk(directory, Runnable::run, null, true);
  }

  private static void lockDirectory(Path directory, FileChannel lockChannel, boolean isShared)
      throws IOException {
    try {
      if (lockChannel.tryLock(0, Long.MAX_VALUE, isShared) == null) {
        throw new OverlappingFileLockException();
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(
          "Data directory is in use: path=%s. Stop the process that uses it.".formatted(directory),
          e);
    }
  }

  /** Makes the entries of {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private static ExecutorService createThreads(String name, int threadCount) {
    var threads =
        (ThreadPoolExecutor)
            Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().daemon().name("puffin-disk-" + name + "-", 0).factory());
    // Otherwise the event loop would start them, during the first replay.
    threads.prestartAllCoreThreads();
    return threads;
  }

  @Override
  public int getBlockBytes() {
    return DirectIo.BLOCK_BYTES;
  }

  @Override
  public WriteTimer.Timings getJournalTimings() {
    return journalTimer.getTimings();
  }

  @Override
  public ByteBuffer allocateBuffer(int sizeBytes) {
    return DirectIo.allocateAlignedBuffer(sizeBytes);
  }

  @Override
  public ByteBuffer allocatePage(int sizeBytes) {
    return spareBuffers.takeBuffer(sizeBytes);
  }

  @Override
  public boolean hasSparePage(int sizeBytes) {
    return spareBuffers.hasBuffer(sizeBytes);
  }

  @Override
  public void write(
      String fileName, long offset, ByteBuffer[] buffers, IoClass ioClass, Completion completion) {
    if (ioClass != IoClass.JOURNAL) {
      submit(maintenanceWriter, () -> files.writeFully(fileName, offset, buffers), completion);
      return;
    }

    submit(
        journalWriter,
        () -> {
          journalTimer.startWrite();
          files.writeFully(fileName, offset, buffers);
          journalTimer.finishWrite();
        },
        completion);
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return ALLOCATOR;
  }

  @Override
  public List<ReadFailure> readBlocking(List<Read> reads) {
    return new ParallelReader(readThreads, files).readRanges(reads);
  }

  @Override
  public Supplier<List<ReadFailure>> startReads(List<Read> reads) {
    return CompletableFuture.supplyAsync(() -> readBlocking(reads), taskThreads)::join;
  }

  @Override
  public <T> void runTask(Supplier<T> task, Consumer<T> completion) {
    runTask(taskThreads, task, completion);
  }

  private <T> void runTask(Executor executor, Supplier<T> task, Consumer<T> completion) {
    if (!isClosed) {
      CompletableFuture<T> result = CompletableFuture.supplyAsync(task, executor);
      var _ = result.whenComplete((_, _) -> runOnLoop(() -> completion.accept(result.join())));
    }
  }

  @Override
  public long getUsableBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public Map<String, Long> getInitialStamps() {
    return initialStamps;
  }

  @Override
  public void checkFiles(Consumer<FileCheck> completion) {
    runTask(fileChecker, files::checkFiles, completion);
  }

  @Override
  public void createFile(
      String fileName, long sizeBytes, boolean isPreallocated, Completion completion) {
    submit(
        isPreallocated ? preallocator : fileManager,
        () -> createAllocatedFile(fileName, sizeBytes, isPreallocated),
        completion);
  }

  @Override
  public void createFileBlocking(String fileName, byte[] content) throws IOException {
    OwnerOnlyFiles.writeFile(directory.resolve(TEMPORARY_FILE), content);
    moveFile(TEMPORARY_FILE, fileName);
  }

  private void createAllocatedFile(String fileName, long sizeBytes, boolean isZeroFilled)
      throws IOException {
    String temporaryName = isZeroFilled ? PREALLOCATING_FILE : TEMPORARY_FILE;
    Path path = directory.resolve(temporaryName);
    try (FileChannel channel = OwnerOnlyFiles.openEmptyFile(path, DirectIo.OPTION)) {
      SpaceAllocator.allocateSpace(path, sizeBytes);
      for (long offset = 0; isZeroFilled && offset < sizeBytes; ) {
        offset +=
            channel.write(zeros.clear().limit((int) Math.min(ZERO_FILL_BYTES, sizeBytes - offset)));
      }
      channel.force(true);
    } catch (IOException e) {
      Files.deleteIfExists(path);
      throw e;
    }
    moveFile(temporaryName, fileName);
  }

  @Override
  public void renameFile(String oldName, String newName, Completion completion) {
    submit(fileManager, () -> moveFile(oldName, newName), completion);
  }

  private void moveFile(String oldName, String newName) throws IOException {
    files.moveFile(oldName, newName);
    syncDirectory(directory);
  }

  @Override
  public void deleteFile(String fileName, Completion completion) {
    submit(fileManager, () -> deleteFileBlocking(fileName), completion);
  }

  @Override
  public void deleteFileBlocking(String fileName) throws IOException {
    files.deleteFile(fileName);
    syncDirectory(directory);
  }

  @Override
  public void allocateFileBlocking(String fileName) throws IOException {
    files.allocateSpace(fileName);
  }

  @Override
  public SortedMap<String, Long> listFiles() throws IOException {
    SortedMap<String, Long> fileSizes = readFileSizes(directory);
    fileSizes.remove(LOCK_FILE);
    return fileSizes;
  }

  private static SortedMap<String, Long> readFileSizes(Path directory) throws IOException {
    SortedMap<String, Long> fileSizes = new TreeMap<>();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        try {
          fileSizes.put(path.getFileName().toString(), Files.size(path));
        } catch (NoSuchFileException e) {
          // A running node may have deleted it since the listing. A dangling link is an error.
          if (Files.isSymbolicLink(path)) {
            throw e;
          }
        }
      }
    }

    fileSizes.remove(TEMPORARY_FILE);
    fileSizes.remove(PREALLOCATING_FILE);
    return fileSizes;
  }

  @Override
  public void syncFileBlocking(String fileName) throws IOException {
    if (!isReadOnly) {
      files.getChannel(fileName).force(false);
    }
  }

  /** Waits for the running system calls, so that no write follows the release of the lock. */
  @Override
  public void close() {
    isClosed = true;

    Stream.of(
            taskThreads,
            readThreads,
            journalWriter,
            maintenanceWriter,
            fileManager,
            fileChecker,
            preallocator,
            bufferAllocator)
        .forEach(ExecutorService::close);
    try (lockChannel) {
      files.closeChannels();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void submit(Executor executor, IoTask task, Completion completion) {
    if (!isClosed) {
      executor.execute(() -> runWrite(task, completion));
    }
  }

  private void runWrite(IoTask task, Completion completion) {
    if (isClosed) {
      return;
    }
    try {
      task.run();
    } catch (IOException | RuntimeException | Error e) {
      IOException failure =
          new IOException("Disk write failed: directory=%s cause=%s".formatted(directory, e), e);
      runOnLoop(() -> completion.complete(failure));
      return;
    }
    runOnLoop(() -> completion.complete(null));
  }

  private void runOnLoop(Runnable task) {
    if (!isClosed) {
      loop.execute(
          () -> {
            if (!isClosed) {
              task.run();
            }
          });
    }
  }
}
