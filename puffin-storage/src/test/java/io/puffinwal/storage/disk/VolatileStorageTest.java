package io.puffinwal.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VolatileStorageTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "shm /srv/a\\040b tmpfs rw | type=tmpfs device=shm",
        "none /srv ramfs rw | type=ramfs device=none",
        "/dev/zram0 /srv ext4 rw | type=ext4 device=/dev/zram0",
        "/dev/ram1p2 /srv xfs rw | type=xfs device=/dev/ram1p2",
        "overlay /srv overlay rw,upperdir=/u,volatile | type=overlay option=volatile",
        "overlay / overlay rw,upperdir=/u,fsync=volatile | type=overlay option=fsync=volatile",
        "overlay /srv overlay rw,upperdir=/run/u | type=tmpfs device=run",
        "/dev/sdb /srv ext4 rw,nobarrier | type=ext4 option=nobarrier",
        "/dev/nvme0n1 /srv ext4 rw |",
        "/dev/mapper/program1 /srv xfs rw |",
        "overlay /srv overlay rw,upperdir=/volatile |",
        "overlay / overlay rw,upperdir=/var/lib/containers/u |",
        "shm /srv/a tmpfs rw |"
      })
  void recognizesVolatileMounts(String mountLine, @Nullable String expectedCause) {
    String mountTable = "/dev/sda / ext4 rw 0 0\nrun /run tmpfs rw 0 0\n" + mountLine + " 0 0\n";

    assertThat(VolatileStorage.findVolatileCause("/srv/a b/data", mountTable))
        .isEqualTo(expectedCause);
  }

  @Test
  void refusesAnAbsentDirectoryBelowALinkToTmpfs(@TempDir Path directory) throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("/dev/shm"));

    assertThatThrownBy(() -> VolatileStorage.requireDurable(link.resolve("absent/data")))
        .hasMessageContainingAll("type=tmpfs", "storage.allowVolatile");
    Files.delete(link);
  }
}
