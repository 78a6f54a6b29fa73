package io.puffinwal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoopDelayMonitorTest {
  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private final LoopDelayMonitor monitor = new LoopDelayMonitor(loop);

  @BeforeEach
  void startMonitor() {
    monitor.start();
    loop.runFor(Duration.ofSeconds(10));
  }

  @Test
  void reportsRecurringStallsAndKeepsTheirPeak() {
    stallLoop(30, 70, 100);
    assertThat(monitor.getDelayMicros()).isBetween(15_000L, 30_000L);

    loop.runFor(Duration.ofSeconds(10));
    assertThat(monitor.getDelayMicros()).isZero();
    assertThat(monitor.getPeakDelayMicros()).isBetween(15_000L, 30_000L);

    loop.runFor(Duration.ofMinutes(4));
    assertThat(monitor.getPeakDelayMicros()).isLessThan(5000);
  }

  @Test
  void ignoresOneLongStallAndAShortBurst() {
    stallLoop(5000, 10_000, 1);
    stallLoop(30, 20, 20);
    loop.runFor(Duration.ofSeconds(10));

    assertThat(monitor.getPeakDelayMicros()).isZero();
  }

  private void stallLoop(long stallMillis, long runMillis, int stallCount) {
    for (int count = 0; count < stallCount; count++) {
      loop.stallFor(Duration.ofMillis(stallMillis));
      loop.runFor(Duration.ofMillis(runMillis));
    }
  }
}
