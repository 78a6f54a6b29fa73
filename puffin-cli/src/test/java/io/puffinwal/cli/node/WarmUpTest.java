package io.puffinwal.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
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

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stopsItsClientWhenCancelledWhileRunning() throws Exception {
    Set<Thread> initialThreads = findClientThreads();
    CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
    FutureTask<Long> warmUp =
        new FutureTask<>(() -> WarmUp.exerciseRequestPaths(Duration.ofHours(1), cancellation));
    Thread.ofPlatform().daemon().start(warmUp);
    while (!warmUp.isDone() && initialThreads.containsAll(findClientThreads())) {
      Thread.sleep(10);
    }

    cancellation.complete(true);

    warmUp.get();
    assertThat(findClientThreads())
        .noneMatch(thread -> !initialThreads.contains(thread) && isRunning(thread));
  }

  private static Set<Thread> findClientThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("puffin-client"))
        .collect(Collectors.toSet());
  }

  private static boolean isRunning(Thread thread) {
    try {
      return !thread.join(Duration.ofMinutes(1));
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
