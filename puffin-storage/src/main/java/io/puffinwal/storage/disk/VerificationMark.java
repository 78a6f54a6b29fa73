package io.puffinwal.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file whose modification time separates checked from unchecked changes: every file whose
 * inode last changed before it was written by the store or has been verified. The mark is never
 * synced, because an earlier one only causes more verification. Used by one thread at a time.
 */
public final class VerificationMark {
  static final String FILE_NAME = "verified";

  private static final Logger LOGGER = LoggerFactory.getLogger(VerificationMark.class);

  /** File times come from a kernel clock that lags by up to one tick. */
  private static final Duration MAX_CLOCK_LAG = Duration.ofMillis(50);

  private final Path directory;
  private Set<String> uncheckedFileNames;

  /** {@code fileNames} are the files that existed when the directory was opened. */
  VerificationMark(Path directory, Set<String> fileNames) {
    this.directory = directory;
    uncheckedFileNames = fileNames;
  }

  /** Gives a locked directory without a mark one at the earliest time of {@code fileNames}. */
  public static void createIfAbsent(Path directory, List<String> fileNames) {
    Path path = directory.resolve(FILE_NAME);
    if (Files.exists(path)) {
      return;
    }
    long epochMillis =
        fileNames.stream()
            .mapToLong(name -> directory.resolve(name).toFile().lastModified())
            .min()
            .orElseThrow();
    try {
      Path temporary = Files.write(directory.resolve(FileDisk.TEMPORARY_FILE), new byte[0]);
      Files.setLastModifiedTime(temporary, FileTime.fromMillis(epochMillis));
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOGGER.warn("Cannot create path={}, so all files are verified", path, e);
    }
  }

  /** See {@link Disk#findChangedFiles}. Blocks. */
  List<FileChange> findChangedFiles(FileTable files) {
    Instant checkTime = Instant.now().minus(MAX_CLOCK_LAG);
    List<FileChange> changes = new ArrayList<>(files.findChangedFiles());
    for (String fileName : uncheckedFileNames) {
      if (!precedesMark(fileName)) {
        changes.add(new FileChange(fileName, FileChange.Kind.UNVERIFIED));
      }
    }
    uncheckedFileNames = Set.of();
    if (changes.isEmpty()
        && !directory.resolve(FILE_NAME).toFile().setLastModified(checkTime.toEpochMilli())) {
      LOGGER.debug("Cannot advance the verification mark: directory={}", directory);
    }
    return changes;
  }

  /** Uses the inode's change time, which no program can set. */
  private boolean precedesMark(String fileName) {
    try {
      Instant markTime = Files.getLastModifiedTime(directory.resolve(FILE_NAME)).toInstant();
      var changeTime = (FileTime) Files.getAttribute(directory.resolve(fileName), "unix:ctime");
      // A mark in the future shows that the clock was set back, so it proves nothing.
      return changeTime.toInstant().isBefore(markTime) && markTime.isBefore(Instant.now());
    } catch (IOException e) {
      return false;
    }
  }
}
