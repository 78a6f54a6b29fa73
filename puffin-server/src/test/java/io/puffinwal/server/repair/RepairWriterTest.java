package io.puffinwal.server.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Offers unlimited copies to a writer, in simulated time. */
class RepairWriterTest {
  private static final long WRITE_BYTES = 128 << 10;

  private final ManualLoop loop = new ManualLoop(new Random(1));
  private Duration syncLatency = Duration.ofMillis(1);
  private long writtenBytes;
  private long appendTaskCount;

  @Test
  void limitsBytesToTheConfiguredRate() {
    startWrites(createWriter(64 << 20));

    assertThat(measureBytesPerSecond()).isCloseTo(64 << 20, withinPercentage(2));
  }

  @Test
  void followsTheDiskWithoutARateLimit() {
    startWrites(createWriter(Long.MAX_VALUE));
    assertThat(measureBytesPerSecond()).isGreaterThan(1 << 30);

    syncLatency = Duration.ofMillis(50);
    assertThat(measureBytesPerSecond())
        .isCloseTo(20 * RepairWriter.MIN_WINDOW_BYTES, withinPercentage(5));

    syncLatency = Duration.ofMillis(1);
    assertThat(measureBytesPerSecond()).isGreaterThan(1 << 30);
  }

  @Test
  void slowsDownButContinuesWhileEventLoopIsSaturated() {
    startWrites(createWriter(Long.MAX_VALUE));
    syncLatency = Duration.ZERO;
    long[] writtenBytesAtEnd = {-1};

    runAppendTasks(() -> writtenBytesAtEnd[0] = writtenBytes);
    loop.runUntil(() -> writtenBytesAtEnd[0] >= 0);

    assertThat(writtenBytesAtEnd[0] / WRITE_BYTES).isBetween(1L, appendTaskCount / 8);
  }

  @Test
  void allowsNoBurstAfterIdlePeriod() {
    RepairWriter writer = createWriter(64 << 20);
    loop.runFor(Duration.ofMinutes(1));

    startWrites(writer);
    loop.runFor(Duration.ZERO);

    assertThat(writtenBytes).isEqualTo(WRITE_BYTES);
  }

  private RepairWriter createWriter(long bytesPerSecond) {
    return new RepairWriter(
        loop, bytesPerSecond, task -> loop.schedule(syncLatency.toNanos(), task), () -> false);
  }

  private void runAppendTasks(Runnable onFinished) {
    loop.executeInGroup(
        SchedulingGroup.APPEND,
        ++appendTaskCount < 10_000 ? () -> runAppendTasks(onFinished) : onFinished);
  }

  private void startWrites(RepairWriter writer) {
    writer.submitWrite(
        (int) WRITE_BYTES,
        () -> {
          writtenBytes += WRITE_BYTES;
          startWrites(writer);
        });
  }

  private long measureBytesPerSecond() {
    loop.runFor(Duration.ofSeconds(1));
    writtenBytes = 0;
    loop.runFor(Duration.ofSeconds(1));
    return writtenBytes;
  }
}
