package io.puffinwal.storage.disk;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceAllocatorTest {
  private static final int FILE_BYTES = 1 << 20;

  /** A full XFS volume refuses every allocation, whether or not the file has holes. */
  private static final SpaceAllocator.Allocation FULL_XFS =
      (_, _) -> {
        throw new IOException("errno=28");
      };

  @TempDir Path directory;

  @Test
  void needsSpaceOnlyForAFileWithHoles() throws IOException {
    Path file = directory.resolve("free-0");
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.setLength(FILE_BYTES);
    }
    SpaceAllocator.allocateSpace(file, FILE_BYTES / 2);
    assertThatThrownBy(() -> SpaceAllocator.allocateHoles(file, FILE_BYTES, FULL_XFS))
        .hasMessage("errno=28");

    SpaceAllocator.allocateHoles(file, FILE_BYTES, SpaceAllocator::allocateSpace);

    assertThatCode(() -> SpaceAllocator.allocateHoles(file, FILE_BYTES, FULL_XFS))
        .doesNotThrowAnyException();
  }
}
