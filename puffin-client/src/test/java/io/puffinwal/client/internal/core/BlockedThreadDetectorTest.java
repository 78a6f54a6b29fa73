package io.puffinwal.client.internal.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class BlockedThreadDetectorTest {
  @Test
  void reportsTheStackOfAThreadThatJoinsAllOf() throws InterruptedException {
    CompletableFuture<Void> pending = new CompletableFuture<>();
    Thread thread = new Thread(() -> CompletableFuture.allOf(pending).join());
    List<Throwable> reports = new ArrayList<>();
    BlockedThreadDetector detector = new BlockedThreadDetector(thread, reports::add);

    thread.start();
    while (reports.isEmpty()) {
      detector.checkThread();
      Thread.onSpinWait();
    }
    pending.complete(null);
    thread.join();
    detector.checkThread();
    detector.checkThread();

    assertThat(reports).hasSize(1);
    assertThat(reports.get(0)).hasStackTraceContaining("CompletableFuture.join");
  }
}
