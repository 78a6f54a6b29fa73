package io.puffinwal.storage.disk;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** What O_DIRECT requires of the JDK, the file system and the buffers. */
final class DirectIo {
  /** The alignment of file offsets, lengths and buffer addresses. */
  static final int BLOCK_BYTES = 4096;

  static final OpenOption OPTION = loadDirectOption();

  private DirectIo() {}

  /** Fails unless the file system of {@code file} allows direct I/O. Opens and closes the file. */
  static void requireSupport(Path file) throws IOException {
    try {
      FileChannel.open(file, READ, OPTION).close();
    } catch (IOException | UnsupportedOperationException e) {
      throw new IOException(
          "File system does not support O_DIRECT: path=%s cause=%s. Use ext4 or XFS."
              .formatted(file, e),
          e);
    }
    requireBlockSize(file, Files.getFileStore(file).getBlockSize());
  }

  /** The JDK refuses direct I/O that is not aligned to this size, which would look like damage. */
  static void requireBlockSize(Path path, long fileSystemBlockBytes) throws IOException {
    if (BLOCK_BYTES % fileSystemBlockBytes != 0) {
      throw new IOException(
          "File system block size is too large: path=%s blockBytes=%d limit=%d. Use ext4 or XFS."
              .formatted(path, fileSystemBlockBytes, BLOCK_BYTES));
    }
  }

  static ByteBuffer allocateAlignedBuffer(int sizeBytes) {
    return ByteBuffer.allocateDirect(sizeBytes + BLOCK_BYTES)
        .alignedSlice(BLOCK_BYTES)
        .slice(0, sizeBytes);
  }

  /** Naming the JDK class in source causes a compiler warning that cannot be suppressed. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Direct I/O needs the jdk.unsupported module", e);
    }
  }
}
