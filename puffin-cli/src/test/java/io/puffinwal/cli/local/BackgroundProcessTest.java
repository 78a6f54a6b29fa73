package io.puffinwal.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.console.Polling;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(120)
class BackgroundProcessTest {
  /** The kernel frees a process's memory before it closes its files, so the heap is pre-touched. */
  @Test
  void killThroughPidFileReturnsAfterFileLocksAreReleased(@TempDir Path directory)
      throws Exception {
    var child = new BackgroundProcess(directory, "holder");
    child.start(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xms512m",
            "-XX:+AlwaysPreTouch",
            "-cp",
            System.getProperty("java.class.path"),
            BackgroundProcessTest.class.getName(),
            directory.toString()),
        false);
    try (var lockFile = FileChannel.open(directory.resolve("lock"), CREATE, WRITE)) {
      Polling.waitUntil(
          () -> Files.exists(directory.resolve("locked")) || !child.isRunning(), Polling.UNBOUNDED);
      child.requireRunning();

      new BackgroundProcess(directory, "holder").kill();

      assertThat(lockFile.tryLock()).as("lock of the killed process").isNotNull();
    } finally {
      child.kill();
    }
  }

  public static void main(String[] arguments) throws Exception {
    try (var lockFile = FileChannel.open(Path.of(arguments[0], "lock"), CREATE, WRITE);
        var _ = lockFile.lock()) {
      Files.createFile(Path.of(arguments[0], "locked"));
      Thread.currentThread().join();
    }
  }
}
