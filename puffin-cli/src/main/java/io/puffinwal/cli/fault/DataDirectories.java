package io.puffinwal.cli.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Disk faults on a stopped node's data directory. They assume nothing about its format. */
public final class DataDirectories {
  private static final int MAX_OFFSET_DRAWS = 64;

  private DataDirectories() {}

  /** Deletes everything in {@code directory}, and keeps the directory. */
  public static void deleteContents(Path directory) throws IOException {
    for (Path path : listPaths(directory).reversed()) {
      if (!path.equals(directory)) {
        Files.delete(path);
      }
    }
  }

  /** Makes the contents of {@code destination} equal to those of {@code source}. */
  static void replaceContents(Path source, Path destination) throws IOException {
    Files.createDirectories(destination);
    deleteContents(destination);
    for (Path path : listPaths(source)) {
      if (!path.equals(source)) {
        Files.copy(path, destination.resolve(source.relativize(path)));
      }
    }
  }

  /**
   * Flips one bit. Every file is equally likely, so small metadata files are hit too. Nonzero bytes
   * are preferred, because preallocated space is zero.
   *
   * @return the file name, offset and bit
   */
  static String flipRandomBit(Path directory, RandomGenerator random) throws IOException {
    List<Path> files =
        listPaths(directory).stream()
            .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
            .toList();
    Path path = files.get(random.nextInt(files.size()));
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long offset = 0;
      int value = 0;
      for (int draw = 0; draw < MAX_OFFSET_DRAWS && value == 0; draw++) {
        offset = random.nextLong(Math.max(1, file.length() >> (draw / 4)));
        file.seek(offset);
        value = file.read();
      }
      int bit = random.nextInt(Byte.SIZE);
      file.seek(offset);
      file.write(value ^ (1 << bit));
      return "%s offset=%d bit=%d".formatted(directory.relativize(path), offset, bit);
    }
  }

  /** Returns {@code directory} and its descendants, parents first. */
  private static List<Path> listPaths(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted(Comparator.naturalOrder()).toList();
    }
  }
}
