package io.puffinwal.bench.load.floor;

import io.puffinwal.bench.load.result.Percentiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.SplittableRandom;

/** Times sequential O_DIRECT + O_DSYNC overwrites, the write pattern of a recycled journal file. */
public final class DiskProbe {
  public static final int ALIGNMENT_BYTES = 4096;
  public static final int MAX_WRITE_BYTES = 16 << 20;
  private static final int FILE_BYTES = 64 << 20;

  private DiskProbe() {}

  /** {@code writeBytes} is a multiple of the alignment, and at most {@link #MAX_WRITE_BYTES}. */
  public static Percentiles measureWrites(Path directory, int writeBytes, Duration duration)
      throws IOException {
    Path file = Files.createTempFile(directory, "puffin-floor-", ".tmp");
    try (var channel =
        FileChannel.open(
            file, StandardOpenOption.WRITE, StandardOpenOption.DSYNC, loadDirectOption())) {
      byte[] content = new byte[MAX_WRITE_BYTES];
      new SplittableRandom().nextBytes(content);
      ByteBuffer buffer =
          ByteBuffer.allocateDirect(MAX_WRITE_BYTES + ALIGNMENT_BYTES)
              .alignedSlice(ALIGNMENT_BYTES)
              .put(content);
      while (channel.position() < FILE_BYTES) {
        channel.write(buffer.clear());
      }
      int slotCount = FILE_BYTES / writeBytes;
      return OperationTimer.timeOperations(
          duration,
          ordinal ->
              channel.write(buffer.clear().limit(writeBytes), ordinal % slotCount * writeBytes));
    } finally {
      Files.delete(file);
    }
  }

  /** A reference in source code would cause a compiler warning that cannot be suppressed. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("This JDK has no direct I/O option", exception);
    }
  }
}
