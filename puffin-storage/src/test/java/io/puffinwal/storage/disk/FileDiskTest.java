package io.puffinwal.storage.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @TempDir Path directory;

  /** Linux refuses O_DIRECT for a character device as it does on a file system without it. */
  @Test
  void refusesAFileSystemWithoutDirectIo() throws IOException {
    Files.createSymbolicLink(directory.resolve("lock"), Path.of("/dev/null"));

    assertThatThrownBy(() -> FileDisk.open(directory, Runnable::run))
        .hasMessageContaining("does not support O_DIRECT");
  }

  @Test
  void refusesBlocksAboveTheWriteAlignment() throws IOException {
    DirectIo.requireBlockSize(directory, 512);
    DirectIo.requireBlockSize(directory, 4096);

    assertThatThrownBy(() -> DirectIo.requireBlockSize(directory, 128 << 10))
        .hasMessageContaining("blockBytes=131072 limit=4096");
  }
}
