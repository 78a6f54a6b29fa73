package io.puffinwal.server.process;

import io.puffinwal.server.lifecycle.KeptCopies;
import io.puffinwal.storage.disk.FileDisk;
import io.puffinwal.storage.disk.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps each copy in the subdirectory {@code kept-INCARNATION} of the data directory. */
final class KeptDirectories implements KeptCopies {
  private static final String NAME_PREFIX = "kept-";

  /** Becomes a kept directory by a rename, once it is complete. */
  private static final String PARTIAL_NAME = "partial-copy";

  private final Path dataDirectory;
  private final Executor loop;
  private final NavigableSet<Path> copies = new TreeSet<>();

  /** Lists the existing copies. Blocks. */
  KeptDirectories(Path dataDirectory, Executor loop) throws IOException {
    this.dataDirectory = dataDirectory.toAbsolutePath();
    this.loop = loop;
    listEntries(this.dataDirectory).stream()
        .filter(path -> path.getFileName().toString().startsWith(NAME_PREFIX))
        .forEach(copies::add);
  }

  @Override
  public void createCopy(long incarnation, Consumer<@Nullable IOException> onComplete) {
    Path copy = dataDirectory.resolve(NAME_PREFIX + incarnation);
    copies.add(copy);
    Thread.ofPlatform()
        .name("puffin-copy")
        .daemon()
        .start(
            () -> {
              try {
                if (!Files.isDirectory(copy)) {
                  copyFiles(copy);
                }
                FileDisk.syncDirectory(dataDirectory);
                loop.execute(() -> onComplete.accept(null));
              } catch (IOException e) {
                var failure =
                    new IOException(
                        "Cannot create %s: %s. Remove the cause, or copy the files of %s to another volume and then create that directory empty"
                            .formatted(copy, e, dataDirectory),
                        e);
                loop.execute(() -> onComplete.accept(failure));
              }
            });
  }

  /** Accesses the file system only if a copy has existed. */
  @Override
  public List<String> listPaths() {
    return copies.stream().filter(Files::isDirectory).map(Path::toString).toList();
  }

  private void copyFiles(Path copy) throws IOException {
    Path partialCopy =
        Files.createDirectories(dataDirectory.resolve(PARTIAL_NAME), OwnerOnlyFiles.DIRECTORY_MODE);
    for (Path file : listEntries(partialCopy)) {
      Files.delete(file);
    }
    // Closing any descriptor of the lock file would release the store's lock.
    List<Path> files =
        listEntries(dataDirectory).stream()
            .filter(path -> Files.isRegularFile(path) && !path.endsWith(FileDisk.LOCK_FILE))
            .toList();
    long requiredBytes = files.stream().mapToLong(file -> file.toFile().length()).sum();
    long usableBytes = Files.getFileStore(dataDirectory).getUsableSpace();
    if (usableBytes < requiredBytes) {
      throw new IOException(
          "The volume is too full: requiredBytes=%d usableBytes=%d"
              .formatted(requiredBytes, usableBytes));
    }
    for (Path file : files) {
      try (FileChannel channel =
          FileChannel.open(Files.copy(file, partialCopy.resolve(file.getFileName())))) {
        channel.force(true);
      }
    }
    FileDisk.syncDirectory(partialCopy);
    Files.move(partialCopy, copy, StandardCopyOption.ATOMIC_MOVE);
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    }
  }
}
