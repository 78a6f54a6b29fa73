package io.puffinwal.storage.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FilePoolTest {
  private static final int FILE_BYTES = 1024;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ManualLoop loop = new ManualLoop(random);
  private final MemoryDisk disk = new MemoryDisk(random, 128);
  private final List<Throwable> failures = new ArrayList<>();
  private final FilePool pool =
      new FilePool(disk.open(loop), new FailureLatch(failures::add), FILE_BYTES, Map.of());

  @Test
  void keepsReleasedFileWhileEarlierFileOfThatNameIsDeleted() {
    pool.acquireFile("journal-1", false, () -> {});
    pool.acquireFile("journal-2", false, () -> {});
    runUntilIdle();
    pool.releaseFile("journal-1");
    runUntilIdle();
    pool.releaseFile("journal-2");
    runUntilIdle();
    pool.acquireFile("journal-1", false, () -> {});
    runUntilIdle();

    disk.setLatency(Duration.ofMillis(100), Duration.ofMillis(101));
    pool.deleteExcessFile(true);
    disk.setLatency(Duration.ofMillis(1), Duration.ofMillis(2));
    pool.releaseFile("journal-1");
    runUntilIdle();
    pool.acquireFile("journal-3", false, () -> {});
    runUntilIdle();

    assertThat(failures).isEmpty();
    assertThat(disk.listFiles()).containsExactly("journal-3");
    assertThat(pool.getAllocatedBytes()).isEqualTo(FILE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"free-journal-000000000054", "free-reserve-0", "free-0"})
  void reusesExistingFreeFileDuringRelease(String freeName) {
    Disk handle = disk.open(loop);
    Map<String, Long> fileSizes = new TreeMap<>();
    for (String fileName : List.of(freeName, "journal-000000000054")) {
      handle.createFile(fileName, FILE_BYTES, false, _ -> {});
      fileSizes.put(fileName, (long) FILE_BYTES);
    }
    runUntilIdle();
    var restartedPool =
        new FilePool(handle, new FailureLatch(failures::add), FILE_BYTES, fileSizes);

    disk.setLatency(Duration.ofMillis(1), Duration.ofMillis(2));
    restartedPool.releaseFile("journal-000000000054");
    disk.setLatency(Duration.ofMillis(100), Duration.ofMillis(101));
    restartedPool.acquireFile("journal-000000000106", false, () -> {});
    runUntilIdle();
    restartedPool.acquireFile("archive-000000000014", false, () -> {});
    runUntilIdle();

    assertThat(failures).isEmpty();
    assertThat(disk.listFiles())
        .containsExactlyInAnyOrder("journal-000000000106", "archive-000000000014");
  }

  private void runUntilIdle() {
    loop.runFor(Duration.ofSeconds(1));
  }
}
