package io.puffinwal.cli.zookeeper;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/** Shows, by durable writes of one byte, when a disk last worked. Thread-safe; never blocks. */
final class DiskProbe {
  private final Path file;
  private final AtomicBoolean isWriting = new AtomicBoolean();

  /** The start of the last completed write. Initially older than any caller's timeout. */
  private volatile long lastStartNanos = System.nanoTime() - Duration.ofDays(1).toNanos();

  DiskProbe(Path directory) {
    file = directory.resolve("disk-probe");
  }

  /** Starts a write unless one is pending, and returns the age of the last completed one. */
  long probeAgeMillis() {
    if (isWriting.compareAndSet(false, true)) {
      Thread.ofPlatform().name("disk-probe").daemon().start(this::writeFile);
    }
    return Duration.ofNanos(System.nanoTime() - lastStartNanos).toMillis();
  }

  private void writeFile() {
    long startNanos = System.nanoTime();
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.write(ByteBuffer.allocate(1));
      channel.force(/* metaData= */ false);
      lastStartNanos = startNanos;
    } catch (IOException e) {
      LoggerFactory.getLogger(DiskProbe.class).warn("Cannot write {}: {}", file, e.toString());
    } finally {
      isWriting.set(false);
    }
  }
}
