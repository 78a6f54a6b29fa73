package io.puffinwal.server.audit;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.logging.ErrorManager;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.jspecify.annotations.Nullable;

/**
 * The files {@code NAME.0.jsonl}, the newest, to {@code NAME.7.jsonl}. Unlike the {@link
 * FileHandler} that rotates them, it throws if a write fails. Not thread-safe.
 */
class RotatingFile implements AutoCloseable {
  /** A file has room for one write of about this size beyond the point at which it rotates. */
  static final int BATCH_BYTES = 8 << 10;

  private static final int FILE_COUNT = 8;

  private final Path directory;
  private final String name;
  private final long capacityBytes;
  private @Nullable FileHandler handler;
  private @Nullable Exception failure;

  /** Identifies the file that {@link #handler} has open, whatever its path is now. */
  private @Nullable Object fileKey;

  RotatingFile(Path directory, String name, long capacityBytes) {
    this.directory = directory;
    this.name = name;
    this.capacityBytes = capacityBytes;
  }

  /** Writes {@code lines} durably. A retry after a failure may repeat some. */
  void appendLines(String lines) throws IOException {
    Path newestFile = directory.resolve(name + ".0.jsonl");
    if (handler == null || failure != null || !isOpenFile(newestFile)) {
      close();
      Files.createDirectories(directory);
      removePartialLine(newestFile);
      fileKey = readFileKey(newestFile);
      handler = openHandler();
      failure = null;
    }
    // Opened first, because the handler renames a file that the lines fill.
    try (FileChannel channel = FileChannel.open(newestFile, StandardOpenOption.WRITE)) {
      handler.publish(new LogRecord(Level.INFO, lines));
      channel.force(false);
    }
    if (failure != null) {
      throw new IOException(newestFile + ": " + failure.getMessage(), failure);
    }
    if (!isOpenFile(newestFile)) {
      close();
      // Unless the handler has rotated it, another process may have read it before this write.
      if (!isOpenFile(directory.resolve(name + ".1.jsonl"))) {
        throw new IOException(newestFile + " was replaced during a write");
      }
    }
  }

  private boolean isOpenFile(Path path) throws IOException {
    try {
      return readFileKey(path).equals(fileKey);
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private static Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  @Override
  public void close() {
    if (handler != null) {
      handler.close();
      handler = null;
    }
  }

  /** A full disk or a power loss leaves one, and the next line would continue it. */
  private static void removePartialLine(Path path) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      long endOffset = file.length();
      for (; endOffset > 0; endOffset--) {
        file.seek(endOffset - 1);
        if (file.read() == '\n') {
          break;
        }
      }
      file.setLength(endOffset);
    }
  }

  private FileHandler openHandler() throws IOException {
    String pattern = directory.resolve(name).toString().replace("%", "%%") + ".%g.jsonl";
    var opened =
        new FileHandler(pattern, capacityBytes / FILE_COUNT - BATCH_BYTES, FILE_COUNT, true);
    opened.setFormatter(
        new Formatter() {
          @Override
          public String format(LogRecord record) {
            return record.getMessage();
          }
        });
    opened.setErrorManager(
        new ErrorManager() {
          @Override
          public synchronized void error(String message, Exception cause, int code) {
            failure = cause;
          }
        });
    return opened;
  }
}
