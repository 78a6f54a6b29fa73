package io.puffinwal.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("slow")
class WarmUpTest {
  /** A node only logs a failed warm-up, so nothing else would reveal that it has broken. */
  @Test
  @Timeout(300)
  void commitsRecordsWithoutError() throws Exception {
    long recordCount = 0;
    for (int seconds = 2; recordCount < 10_000; seconds *= 2) {
      recordCount =
          WarmUp.exerciseRequestPaths(Duration.ofSeconds(seconds), new CompletableFuture<>());
    }

    assertThat(Thread.getAllStackTraces().keySet())
        .noneMatch(thread -> thread.getName().equals("puffin-warm-up") && isRunning(thread));
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void endsWhenCancelled() throws Exception {
    CompletableFuture<Boolean> cancellation = CompletableFuture.completedFuture(true);

    assertThat(WarmUp.exerciseRequestPaths(Duration.ofMinutes(2), cancellation)).isZero();
  }

  private static boolean isRunning(Thread thread) {
    try {
      return !thread.join(Duration.ofMinutes(1));
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
