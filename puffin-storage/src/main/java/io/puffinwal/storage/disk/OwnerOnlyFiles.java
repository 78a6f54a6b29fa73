package io.puffinwal.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps files with payloads from every user but their owner, whatever the umask is. */
public final class OwnerOnlyFiles {
  public static final FileAttribute<Set<PosixFilePermission>> FILE_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
  public static final FileAttribute<Set<PosixFilePermission>> DIRECTORY_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private OwnerOnlyFiles() {}

  /** Replaces the content of {@code file} durably, and creates the file if it is absent. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    try (FileChannel channel = openEmptyFile(file, StandardOpenOption.SYNC)) {
      Channels.newOutputStream(channel).write(content);
    }
  }

  static FileChannel openEmptyFile(Path file, OpenOption writeOption) throws IOException {
    return FileChannel.open(file, Set.of(CREATE, TRUNCATE_EXISTING, WRITE, writeOption), FILE_MODE);
  }

  /**
   * Removes the permissions of the group and of others from {@code directory} and its contents. It
   * follows no symbolic link inside, and skips what this user may not change, such as a mount point
   * or {@code lost+found} that belongs to root.
   */
  public static void restrictTree(Path directory) throws IOException {
    Files.walkFileTree(
        directory.toRealPath(),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes)
              throws IOException {
            return visitFile(path, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes)
              throws IOException {
            if (!attributes.isSymbolicLink()) {
              restrictIfPermitted(path);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException cause) {
            return FileVisitResult.CONTINUE;
          }
        });
  }

  /** Returns true if both {@code directory} and a file directly in it admit other users. */
  public static boolean hasExposedFile(Path directory) throws IOException {
    if (isOwnerOnly(directory)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path file : entries.filter(Files::isRegularFile).toList()) {
        if (!isOwnerOnly(file)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isOwnerOnly(Path path) throws IOException {
    try {
      return DIRECTORY_MODE.value().containsAll(Files.getPosixFilePermissions(path));
    } catch (NoSuchFileException e) {
      // A running node has deleted the file since it was listed.
      return true;
    }
  }

  private static void restrictIfPermitted(Path path) throws IOException {
    try {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
      if (permissions.retainAll(DIRECTORY_MODE.value())) {
        Files.setPosixFilePermissions(path, permissions);
      }
    } catch (FileSystemException e) {
      // Only the owner may change a mode. hasExposedFile reports whether that matters.
    }
  }
}
