package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class TimerStarvationTest {
  private static final Duration PERIOD = Duration.ofMillis(20);

  @Test
  void leavesAWholePeriodForOtherWorkAfterARunThatOutlastsIt() throws Exception {
    BlockingQueue<Long> timesNanos = new LinkedBlockingQueue<>();
    try (NettyRuntime runtime = NettyRuntime.start("loop", null, Throwable::printStackTrace)) {
      Runnable slowTask =
          () -> {
            timesNanos.add(System.nanoTime());
            LockSupport.parkNanos(2 * PERIOD.toNanos());
            timesNanos.add(System.nanoTime());
          };
      runtime.execute(() -> runtime.schedulePeriodically(PERIOD, slowTask));

      timesNanos.take();
      long firstEndNanos = timesNanos.take();
      assertThat(timesNanos.take() - firstEndNanos).isGreaterThanOrEqualTo(PERIOD.toNanos());
    }
  }
}
