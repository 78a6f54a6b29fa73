package io.puffinwal.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ParallelReaderTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void propagatesUncheckedExceptionOfOneReadAndPerformsTheOthers(@TempDir Path directory)
      throws IOException {
    byte[] content = new byte[4096];
    Arrays.fill(content, (byte) 7);
    Files.write(directory.resolve("a"), content);
    Files.write(directory.resolve("b"), content);
    FileTable files = new FileTable(directory, Set.of("a", "b"), Set.of(StandardOpenOption.READ));
    ParallelReader reader = new ParallelReader(Runnable::run, files);
    byte[] destination = new byte[2];
    Disk.Read outOfBoundsRead = new Disk.Read("a", 0, 1, new byte[0], 0);

    try {
      assertThatThrownBy(
              () ->
                  reader.readRanges(
                      List.of(outOfBoundsRead, new Disk.Read("b", 0, 1, destination, 0))))
          .hasCauseInstanceOf(IndexOutOfBoundsException.class);
      assertThat(destination).containsExactly(7, 0);

      assertThat(reader.readRanges(List.of(new Disk.Read("a", 0, 1, destination, 1)))).isEmpty();
      assertThat(destination).containsExactly(7, 7);
    } finally {
      files.closeChannels();
    }
  }
}
