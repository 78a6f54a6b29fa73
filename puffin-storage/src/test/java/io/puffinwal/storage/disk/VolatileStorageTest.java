package io.puffinwal.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VolatileStorageTest {
  @ParameterizedTest
  @CsvSource({
    "tmpfs,shm,true",
    "ramfs,none,true",
    "ext4,/dev/zram0,true",
    "xfs,/dev/ram1p2,true",
    "ext4,/dev/nvme0n1,false",
    "xfs,/dev/mapper/program1,false"
  })
  void recognizesMemoryByTypeOrDevice(String type, String device, boolean expected) {
    assertThat(VolatileStorage.isVolatile(type, device)).isEqualTo(expected);
  }

  @Test
  void refusesAnAbsentDirectoryBelowALinkToTmpfs(@TempDir Path directory) throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("/dev/shm"));

    assertThatThrownBy(() -> VolatileStorage.requireDurable(link.resolve("absent/data")))
        .hasMessageContainingAll("type=tmpfs", "storage.allowVolatile");
    Files.delete(link);
  }
}
