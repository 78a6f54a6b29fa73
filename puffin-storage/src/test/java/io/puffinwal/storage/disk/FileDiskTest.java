package io.puffinwal.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void reportsOnlyTheReadsThatFail() throws IOException {
    try (FileDisk disk = FileDisk.open(directory, Runnable::run)) {
      List<Disk.Read> reads = new ArrayList<>();
      for (String fileName : List.of("deleted", "truncated", "intact")) {
        disk.createFileBlocking(fileName, new byte[8192]);
        reads.add(new Disk.Read(fileName, 4096, 100, new byte[100], 0));
      }
      Files.delete(directory.resolve("deleted"));
      Files.write(directory.resolve("truncated"), new byte[4100]);

      assertThat(disk.readBlocking(reads))
          .extracting(failure -> failure.read().fileName())
          .containsExactly("deleted", "truncated");
    }
  }
}
