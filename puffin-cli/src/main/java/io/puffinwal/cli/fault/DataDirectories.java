package io.puffinwal.cli.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Disk faults on the data directory of a node or a ZooKeeper server. */
public final class DataDirectories {
  private static final int MAX_OFFSET_DRAWS = 64;
  private static final int BLOCK_BYTES = 4096;

  /** The name prefix of a node's journal files. The file number follows it. */
  static final String JOURNAL_PREFIX = "journal-";

  private DataDirectories() {}

  /**
   * Deletes everything in {@code directory}, and keeps the directory. A running node may rename or
   * delete files meanwhile.
   */
  public static void deleteContents(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
          deleteContents(path);
        }
        try {
          Files.deleteIfExists(path);
        } catch (DirectoryNotEmptyException e) {
          // The running node has created its audit file again.
        }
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
    List<Path> files = listFiles(directory, "");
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

  /**
   * Flips a bit in the checksum of the journal's last batch, which then looks like a torn write. A
   * batch starts at a block boundary, with its checksum and its own offset in the journal.
   *
   * @return the file name and offset
   */
  static String flipBitInLastBatch(Path directory) throws IOException {
    for (Path path : listFiles(directory, JOURNAL_PREFIX).reversed()) {
      long fileNumber =
          Long.parseLong(path.getFileName().toString().substring(JOURNAL_PREFIX.length()));
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        byte[] header = new byte[2 * Long.BYTES];
        for (long offset = file.length() - BLOCK_BYTES; offset >= 0; offset -= BLOCK_BYTES) {
          file.seek(offset);
          file.readFully(header);
          if (ByteBuffer.wrap(header).getLong(Long.BYTES) == fileNumber * file.length() + offset) {
            file.seek(offset);
            file.write(header[0] ^ 1);
            return "%s offset=%d".formatted(path.getFileName(), offset);
          }
        }
      }
    }
    throw new IOException("The journal has no batch: directory=" + directory);
  }

  /** Returns the non-empty files whose names start with {@code namePrefix}, sorted by name. */
  static List<Path> listFiles(Path directory, String namePrefix) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(path -> path.getFileName().toString().startsWith(namePrefix))
          .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
          .sorted()
          .toList();
    }
  }

  /** Returns {@code directory} and its descendants, parents first. */
  private static List<Path> listPaths(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted(Comparator.naturalOrder()).toList();
    }
  }
}
